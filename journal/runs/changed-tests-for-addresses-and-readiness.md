# Changed tests for addresses and readiness

[Binding an id to its address](../decisions/071-an-id-is-bound-to-its-address.md), [the five minutes](../decisions/072-a-runtime-directory-gives-a-lease.md), readiness by lag and forwarding by a new disk changed some tests.
A reviewer who wrote none of them compared each change with its diff, as of d197d7fe. The verdicts are model-labelled. The outside cases were run, and the other tests were only read.

## Weaker than before

| Test | What was lost | What was done |
|---|---|---|
| `back-on-old-host-moved`, `-snapshot` | They start B instead of waiting, so B is a witness, and their end would pass without a lease. `back-on-old-host-later` checks the lease alone | Both were run once through the real wait, without B. The first write came after 301.1 s, and no sale was forgotten. Their last step then failed: all three were up, but B counted as rebooted and C as an old copy, so the cluster waited for the operator. That is the rule's price. No saved case runs for that long |
| D7 in `PROMISES.md`, and the simulator's `check_right_to_answer` | A new disk may now answer, as intended. The new check compares only the revision with that of a peer's reply to the same call | The simulator's other checks still judge the answer. `record-new-disks-*` judged 17,451 answers of disks without a seat, under faults, and none was wrong |
| The mutant `SkipVerification` | Its scenario catches it, but 10,000 random seeds no longer do. Nobody has found out why | Nothing. The random runs may have lost some reach |

## Set-ups that are now refused

| Test | Verdict |
|---|---|
| The cases that call `serving_copies`: most of `staging-*`, `clone-*`, `copy-of-new-member-sells-twice` | Each ends in the refusal. The five minutes alone would keep most of those copies from serving, and any refusal of `--adopt` was accepted. It must now name the address. These cases now repeat nearly one check, and their later steps never run |
| `a_fork_is_not_believed_while_a_member_that_it_copies_is_down` | It ends in the refusal, with its words. Its count of five members can no longer fail, since the fork removes nobody |

The refusal does not cover copies that give their originals' addresses as their own and listen elsewhere. We ran the whole old cases that way, through the five minutes:

| Case | 6aff338 | d197d7fe |
|---|---|---|
| `staging-volume-1`, `-live-1`, `-down-1` | Passed | Passed |
| `staging-newcomer-sells-twice` | Sold a slot twice | Passed |
| `staging-volume-3`, `-down-5` | Production stopped | Production stopped: its members gave up their ids |

## As strict, or stricter

| Tests | Verdict |
|---|---|
| `witness-knows-of-a-move`, `-promoted` | The requirement is the same, and the witness now has a new id, which is harder. The recorded move that they were written for is gone |
| The simulator's two tests of staging's newcomer, and two unit tests of moves | Deleted with their rule. The liar's test has the same script without the move, sends its lie twice, and has a mutant |
| `an_original_that_returns_to_its_old_machine_*` | Stricter. It waits out the lease, by both commands, and has two mutants. It clears the checker's record of that disk's votes, which the original really lacks. Its deleted twin was the easier case |
| The simulated operator | Odd seeds now vouch, so half as many adopt. The request's own connection was added after a seed had failed, but is true to the server: the command is a process of its own, and an end-to-end test runs it beside 2,000 waiting writes |
| `the_operator_vouches_for_one_start_in_the_same_boot` | The assertions are the same. A new test requires the wait on another host, to the second |
| `every_disk_replaced` | It waits for the seat that a write used to imply, up to one poll later. No limit or seed has changed |
| `a_node_stops_cleanly_although_its_disk_is_very_slow` | Only moved into a helper |
| The load generator's retry | It is sound: h2 gives that error only to streams after the GOAWAY's last, and tests cover both sides. It counts fewer failures, so compare two servers only with one generator |
| The benchmark `rolling-restart` | Stricter: 2 s down, no rest between nodes, 100 ms for 300, and no failure. It has not been met at 40,000 writes/s |

## Neighbouring cases, on real processes

| What was tried | Result |
|---|---|
| `kept_ids.py`: spellings, listeners, new IP addresses, the upgrade from 6aff338 and e089171, long stops in both modes, and `tidemark vouch` | Every id and sale was kept, but [`tidemark dev` lost its cluster on other ports](../bugs/dev-on-other-ports-lost-its-cluster.md). That is fixed |
| `record-rolling-restart-3`, `needed-voter-is-not-throttled`, `go-client-beside-an-unadmitted-disk` | They pass, and fail at 6aff338, where a node was ready 23,971 entries behind |
| SIGTERM with open streams of renewals, watches or health, a half-sent put, or a silent connection | The node ended cleanly within 1.1 s |
| A follower that is paused while 46,000 entries commit | Its first `/readyz` after waking gave 200, and all later ones 503. Left alone |
| A member starts at a new address without being added there | It waits, but says that no majority answers, and not that it has moved. Back at its own address it rejoins under a new id. Left alone |

## The whole outside check

At d197d7fe, beside other work: 331 `PASS`, 3 `FAIL`, 3 `XFAIL`, 1 `SKIP` and 10 `ERROR`. The failures were `dev-on-other-ports`, [`nearly-full-node-fetches`](../bugs/history-in-a-damaged-state-blocked-its-replacement.md),
and `watchers-of-other-keys`, which is open. Seven errors came from copying the binary without `tidemark-log-salvage`, two from a wrong flag in a new case, and one from Node's client, which `run` now installs. All ten passed once that was mended.
