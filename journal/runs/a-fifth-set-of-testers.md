# A fifth set of testers

All verdicts are model-labelled. The testers wrote none of the code. The first three had 40 to 60 minutes each, mostly at a load of 150 to 400 on 32 cores. [The fourth set](a-fourth-set-of-testers.md) has its own file.

| Tester of | Fixed | Open | What held |
|---|---|---|---|
| The core, at 2294f2fb | [A corrupt short value](../bugs/a-leader-sent-a-corrupt-short-value.md), and [two gaps of a relaxed witness](../bugs/a-relaxed-witness-erased-the-only-copy.md#two-gaps-of-that-fix) | | 23 recorded runs and soaks, and 42,000 answers under its own checker. No sound node set its data aside in 54 blackouts, 63 recoveries and restores, and 225 transfers |
| Stock clients, at 2294f2fb | Two regressions: [expired logins](../bugs/renewals-ended-with-their-token.md) and [the proxy's probes](../bugs/the-proxys-probes-stop.md). [A silent watch in Node](../bugs/nodes-watches-fell-silent-beside-a-revoked-one.md) | [A shared proxy](../bugs/a-shared-proxy-outlasts-a-revocation.md), and [logins behind it](../bugs/old-passwords-block-logins-at-the-proxy.md) | 33,406 writes, 712 watches and 8,050 holds of locks, through 40 faults |
| The tools, at 2294f2fb | | [An early build's restored cluster](../bugs/an-early-builds-restored-cluster-is-refused.md), and version 0.1's rescue of a new backup | The disks and backups of all six earlier builds. The upgrade from version 0.1, back and on |
| The fixes of the API | A role's deletion ignored its deadline | Node's lease when users return | 3,660 raced campaigns, and 18 other calls with an expired token |
| The fixes of the store | [A trim that did not wait](../bugs/a-start-trimmed-the-last-copy-of-a-value.md), and [values behind a bad record](../bugs/a-recovery-gave-up-values-behind-a-bad-record.md) | The same loss on a tight disk | 23,426 writes through 39 cut logs and 52 kills |
| The fixes of those finds | An interrupted repair hid the log's rest | | 56 of 58 kills, and held trims on small disks |
| The adapters' fixes | | [A repeated acceptance](../bugs/a-repeated-acceptance-hid-a-rival.md), and [a move beside a voter in doubt](../bugs/the-adapters-believed-the-original-of-a-move.md) | 4,068 writes under openraft, and 278 histories under raft-rs |

Every tester found something. The last-copy paths of a sole node and the adapters gave a new find each time that they were tried, so they probably have more.

## The last check

The last change to the product is 7517a244.

| Check | Result |
|---|---|
| `make outside`, on 38f928ea, just before that change | 889 passed, 57 failed as expected, three were skipped, and **one failed** |
| The 38 cases near that change, after it | 33 passed, and five failed as expected |
| `record-rolling-upgrade`, `finish-while-one-goes-back` and `go-back-after-a-recovery`, from the real e78b4e9b | Passed |
| `make faults-large SEED=20`, strict, at 40,000 writes/s | No violation in 6.7 million writes |
| `make fleet SEED=20` | No violation in 200 clusters, with 7,118 faults |
| 12,000 new seeds of the simulator, from 10,000,700,000 | None failed |
| `make test` | Every step passed after that change, but **not in one run**. Two runs each met a test that fails by chance. One of those is mended, and the other is listed below |
| `make faults-peak` | **Not run.** It last passed on 49a78895 |

The failed case is `tools-members-relaxed`, with the seed 514417356. A rebooted sole voter waited for two removed members that its settings still named, as the manual says that it does. Another removed node ran at one of their addresses, and the case took that for the awaited member. We read that from its log, and have not changed the case.

## What the fixes cost

The method is [the same](a-second-set-of-testers.md#what-the-fixes-cost). No run had a wrong answer or an election. Each cell has the p99 of writes, in ms.

| Commit | `harbor` | `whole-job`, first part | `whole-job`, second part |
|---|---|---|---|
| e78b4e9b | 1.88, 1.75, 1.90 | 3.18, 3.01, 3.41 | 6.72, 3.85, 4.25 |
| 2294f2fb | 1.79, 3.82, 2.14 | 3.29, 3.36, 3.20 | 4.35, 5.21, 3.90 |
| e78b4e9b, in a second call | 3.23, 1.98, 1.85 | 4.16, 3.12, 3.54 | 12.29, 4.22, 4.01 |
| c51d7bf1 | 1.81, 2.29, 3.12 | 3.39, 3.42, 4.03 | 5.09, 5.12, 4.58 |

**The second part missed 5 ms in two of the three runs of c51d7bf1,** and in one of three of e78b4e9b beside it. Its median rose from 4.22 to 5.09 ms, which three runs cannot tell from chance. ac511677 changed the path of reads, and was not timed alone.
Three runs waited 7 to 16 s for cores: the second of 2294f2fb, the third of c51d7bf1, and the first of e78b4e9b in the second call.

## What has not been checked

- Nobody attacked 7517a244. The testers only read 3bdd4b09 and e8408f1f.
- The new rules on forks, records and the adapters' gate are not in the model.
- The three open losses that these testers found had no attempt at a fix, for lack of time. Their files say what might work.
- The weaker tests are in [their list](tests-that-were-wrong.md).

## Tests that can still fail by chance

| Test | When |
|---|---|
| `a_successor_that_is_just_as_distant_stays` | Once, beside `make outside`. Its delay leaves 150 ms of the election timeout, and the leader lost its majority |
| `every_promise_is_kept_while_segments_are_shared_collected_and_used_again` | At a load over 200, a follower does not catch up in time |
| Four end-to-end tests, and one flood | At a load over 150, they miss their limits |
| `the_same_holds_behind_gates` | One of 1,616 histories met a known livelock. The twelve that `make test` runs passed 50 times |

## Leads

- `has_donor_all_rows` trusts a comparison from before its donor went back to version 0.1.
- The rescue of a version 11 backup without a readable membership may give a version 10 seed.
- With slow disks, removing the leader gave other clients `UNKNOWN` after repeated split votes.
- A node once exited with 1 at SIGTERM during a slow-disk fault. That was not repeated.
- The recheck of an emptied log skips tables, and any recheck ends after 1 GiB.
- A cut-off node's higher `raft_term` may make Patroni 5 reject healthy nodes.
- 5e786ad8 may refuse a delete that would free room. Eight set-ups did not show that.
