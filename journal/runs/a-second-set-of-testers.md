# A second set of testers

All verdicts are model-labelled. The testers wrote none of the code, and shared one busy machine. [The first set](testers-after-version-0.1.md) has its own file.

| Tester of | Found | What held |
|---|---|---|
| The core, at f88404cb | Removing stopped members left one copy. A leader that got no large packets kept its seat | 18 recorded runs, with 490,000 writes and 513 faults. 1.1 million keys were exact after 27 transfers |
| Stock clients, at f88404cb | A stale `Campaign` overwrote the winner. Two faults through etcd's proxy, and one on full disks | 20,018 answers and 4.3 million events |
| The library and the runbook, at f88404cb | Four losses under raft-rs. Too small a `possible_loss`. Two faults of the salvage | 1,636 salvages, and about 80 procedures |
| The fixes of rows, spans and rights | Five gaps, two of which sold a slot again | 24 restarts beside version 0.1, and 140 tokens |
| The bounded round, and the adapter's fixes | Four more ways past the adapter's gate, one of them undetectable | 318,360 calls over 228 terms |
| The fixes of leases and locks | **A count killed every node.** Three faults of campaigns, and two smaller ones | 19,000 reads and 490,000 events |
| The clients' memory | Three regressions for watchers that read | 921,730 events |
| Roles, long calls and past reads | A rule for missing spans was lost in a merge. Probes stalled short writes | 2,400 checks of rights |
| Logs that grow without a leader | **A recovery lost sales,** and some logs never healed | 146 changes to version 0.1 and back |
| Full disks | Two ways to stop deletes, and a value that was called lost | 17 power cuts |
| Late fixes of rescues | **A recovery gave a lock two holders,** and undid revocations. A second mend stays stuck | 6,468 counts, and 9 rounds of mends |

## Fixes that were undone or left out

Each was worse than its bug, or not understood: [logs that grow without a leader](../decisions/250-a-log-grows-without-a-leader.md), [the commit in the ack mark](../decisions/251-the-commit-in-the-ack-mark.md),
[the reprieve of leases](../decisions/265-a-recovery-reprieves-leases.md), [the floor of a full disk](../decisions/275-a-floor-for-catching-up.md), and [setting an unread copy aside](../bugs/a-read-error-made-a-value-lost.md).

Three regressions stay, because the old bugs were worse: `probes-outlast-one-long-write`, `cancelled-retry-stays-in-the-election`, and the wait behind many paused watchers.

## Changed tests

| Test | Its reader's verdict |
|---|---|
| `all_rows_are_the_donors` | It now catches the bug of version 0.1 in 30 of 30 runs. But no seed has only a few differing rows any more, so **some should get the old shape back** |
| `a_campaign_publishes_its_own_value_…` | **Weaker.** Its replacement never lets the old value land late. That is the open `late-campaign-replaces-the-retrys-value` |
| The tests of clears, and two of leases that end in steps | They now run at cluster version 11, so **less covers version 10** |
| `runbook-awaits-a-comparison-for-ever`, `leader-is-told-of-a-difference`, and the test of urgent memory | They were weaker, and were repaired. Nobody has read the repairs of the last two |

## What has not been checked

- The two new safety rules, on removing a stopped voter and on an exposed disk, are in the simulator but not in the model. The adapter's rules have no model. 2,100 of its random histories passed, but those roll no disk back.
- No tester has seen the fixes that answered the testers, except the count beside a large lease. Nor has one seen b8373592, bf3d6582, 13f12f38, d6a10710, 95db5d90 or e3763a3a.
- `--memory-limit` was shown only by peak resident memory, and not under a cgroup. At 256 MiB the peak was 242.
- Many open bugs have no test, or only a case that `make test` does not run.

## The outside check

The cases of `make outside` ran on f118a4bb, in two parts, beside `make test`. It **failed**: 684 passed, 27 failed as expected, one that may fail did not, one had not ended when they were counted, and these eleven remained.

| Case | What happened |
|---|---|
| `tools-damage`, `tools-damage-started` | **Open.** With the seeds 583029926 and 309700481, `recover` refused the consent that its preview had asked for. In the one that was read, an earlier run had been interrupted, and it also wanted `--after`. That probably came with dd4b2cf7 |
| `tools-members`, `tools-members-relaxed` | With the seeds 453420874 and 480655278, a rebooted sole voter waited for nodes that its settings named. That looks like the cost of [decision 200](../decisions/200-evidence-makes-a-node-wait.md), and was not traced |
| `record-minority` | Three deadlines were late, with the seed 568514. It failed so in the last check too, and passed then on a quiet machine |
| `etcd-differential` | etcd 3.4 itself panicked, and it died in a second run too |
| `last-copy-aside-is-recovered` | It needs a fix that was undone, and was removed with that |
| `record-all-features-full-rate`, `many-keys-through-faults`, `witness-without-log-trimmed`, `backlog-takes-the-room-for-a-vote` | Their set-ups failed, so they gave no verdict |

`record-rolling-upgrade`, `finish-while-one-goes-back` and `go-back-after-a-recovery` passed from the real e78b4e9b.

## What the fixes cost

`tidemark-perf scenario harbor` and `whole-job` ran with `--seconds 20` at 40,000 writes/s, on tmpfs and 32 quiet cores, for the two commits in turn. No run had a wrong answer or an election. Each cell has the p99 of writes, in ms.

| Commit | `harbor` | `whole-job`, first part | `whole-job`, second part |
|---|---|---|---|
| e78b4e9b | 2.06, 1.77, 1.73 | 3.38, 2.83, 3.07 | 6.56, 3.55, 4.22 |
| f118a4bb | 2.10, 1.70, 2.05 | 3.50, 2.80, 3.28 | 4.25, 4.13, 3.98 |

## Leads

- **A possible loss.** A sole voter is rolled back to when its log held a promotion that it did not know as committed. `sole_voter::awaited` then accepts the other's membership. The model in the patch of decision 250 found that. One seed of a scenario in the simulator lost nothing, which does not refute it.
- Four buffers have no bound in bytes: memtables that a costly write keeps, counts of very long keys, the list of lost values, and members' inbound messages.
- An alarmed follower does not check the keys of a `LeaseRevoke` that it passes on to version 0.1.
- `Observe` and long ranges may not handle the new error for a history that is on a member which is down.
- Of two holders that expose a rolled-back majority, only the first records the other history.
- Under injected errors, a node three times said that its directory was in use by another process.
- A raw `backup --local` of a node without a state ran at 650 KiB/s.
- Returned batches are queued in reverse, so a write can be overtaken by hundreds.
- At election timeouts of 6 and 10 s, leases ended up to 1.65 s late.
