# Sorting the expected failures

All verdicts are model-labelled.

`make test` ran two of the 29 outside cases that were expected to fail. Any failure counted as the expected one, even a node's panic beside it, and one of the two could also pass.

- Each case now has words that its failure must match. A panic or a difference between rows replaces any other failure.
- The 22 cases of `lists/open` and `lists/exceptions` ran six times each on 49a78895, at load averages of 50 to 130 on 32 cores. No set-up failed, and each round of eight jobs took 102 s. Building the library's host adds about a minute once.
- One of those 132 runs passed by luck: `late-campaign-replaces-the-retrys-value`. So a case counts as fixed only after six runs without its failure. A failure is never repeated.

These stay in `lists/timing`. No Rust test showed any of them when they were sorted.

| Case | Why CI does not run it |
|---|---|
| `second-mend-takes-the-older-database`, `cancelled-retry-stays-in-the-election` | Each needs a race, and passed in its first run |
| `full-disks-unseat-a-waiter` | It failed six times of six, but its set-up must keep a lease of 2 s alive |
| `heavy-renewals-on-taken-disks`, `backlog-takes-the-room-for-a-vote` | Their set-ups race with the node for the last free bytes |
| `starved-nodes-let-writes-time-out`, `probes-outlast-one-long-write` | They judge a rate |
