# The outside check at `9d264dfd`

This repeats [the check at `0cb1d87d`](outside-check-0cb1d87.md) after the fixes that followed it. Somebody who wrote none of the code ran every case once, with new seeds, and changed none.
**No recorded run lost an acknowledged write beyond a relaxed cluster's `possible_loss`, or gave a wrong answer. No node panicked, and no new bug was found.** One case's set-up did not work. The verdict on its cause is model-labelled.

    OLD_BINARY=build-of-e089171 testing/outside/run --binary build --known-issues --jobs 10

The 387 cases took 18 minutes, and the runner exited with 2. The 32 cores also ran the other tests, at load averages of up to 190. No time or rate here says anything about speed.

| Result | Cases | What it means |
|---|---|---|
| 385 passed | `witness-without-log` was set up twice | 37 runs of the recorder judged 591,026 writes, 419,777 reads, 3.7 million events and 65 backups, under 799 faults. The slowest healing took 11 s |
| Failed as expected | `sole-voter-restored` | [A known issue](../../docs/known-issues.md) |
| Error | `relaxed-moved-holder`, seed 70950 | Its power cut took nothing from one of two nodes, so it judged nothing |

Relaxed runs lost 324 writes, all within `possible_loss`. 860 answers could not be judged. `record-full-rate` offered 40,013 writes/s through its faults, and 18,652 were acknowledged.
With `6aff338` in `OLD_BINARY`, all 13 cases that use it passed.

The seven cases that had failed or ended in an error at `0cb1d87d` passed. One of them, `leader-cuts-only-copies-passing-eio`, had been [replaced](tests-that-were-wrong.md#a-trim-that-was-taken-for-a-cut), and this time it met a trim.

## The set-up that did not work

`relaxed-moved-holder` needs sales that only C holds. So it kills A and B after half a second of sales, and cuts their power. Here A's log ended at 419, and both B's and C's at 459.
The case's control stopped it there, before it had moved C's directory or restarted a node.

A relaxed log starts an fsync within 100 ms. B's probably fell between the last sale and the kill, which is legal. Nodes do not log their fsyncs, so this is inferred from what B kept.

The unchanged case then ran twice by itself, with seeds 54423 and 70950. Both set-ups worked, and every sale stood. The seed does not decide when a node syncs, and the error above stands.

**It can happen again.** The case calls `control` where `premise` would have the runner set it up anew. `relaxed-last-holder-read-error` has the same line.

## Not checked

The list of promises was not extended. Newer cases close some of [the gaps at `0cb1d87d`](outside-check-0cb1d87.md#not-checked). None checks that reads are shed apart from writes, election calls other than `Campaign`, the audit log, users through a rescue, or a removed member's GOAWAY.
`bulk-deletes-pass-memory-limit-full-caches` took 91 s with no older build beside it, so whether it has become slower remains open.
