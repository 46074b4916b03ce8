# The outside check at `8f9fc7a3`

This repeats [the check at `1a1f2cff`](outside-check-1a1f2cf.md), after fixes to the replica, the store and `recover`. **It found no new bug.** No random run lost an acknowledged write beyond a relaxed cluster's `possible_loss`,
gave a wrong answer, or applied a refused write. **The 13 cases of open bugs all still fail,** so those promises are still broken. Two of the cases lose acknowledged sales.

Each command ran once, with new seeds, side by side on 18 cores. The machine's 32 cores also ran other work, and we saw a load average of 95. No time or rate here says anything about speed.

| What ran | Result | What was checked |
|---|---|---|
| All 274 cases of `make outside`, in three batches | 261 passed, and 13 failed as expected. None was skipped or set up twice. | The recorder's 27 runs judged 785,643 writes, 391,210 reads, 3.5 million watch events and 53 backups, under 676 faults, with 22 rollbacks. 295 relaxed writes were lost within `possible_loss`. 464 answers could not be judged. The slowest healing took 19 s. |
| The two commands of `make faults SEED=71451000` | All 16 runs kept every promise. | 6.4 million writes, 4.1 million reads and 6.8 million watch events, under 2,201 faults of 48 scenarios. 39 relaxed writes were lost above the tidemark. The slowest healing took 47 s. |
| Eleven direct checks, which are not in the repository | All passed. | See "Direct checks". |

`record-full-rate` offered 39,992 writes/s under faults, of which 18,061 were acknowledged. `record-can-fail` named all 41 planted violations.

[The bug that the last check found](../bugs/a-bad-table-of-a-recovery-kept-a-node-down.md) did not show. Its nine cases, `recovered-flipped-table-*`, passed. So did one run of the fault runner's seed 61424001, which had met it.

**Not run:** the simulator, `make fleet`, `make faults-peak`, the restart behind 50 GB of log, and the Rust suites, so none of the known issues that have only a Rust test.

## The open bugs

These cases failed as expected. The README describes each, among its [known issues](../../docs/known-issues.md), its costs, or [what no system could promise](../../docs/guarantees.md#what-nothing-can-detect).

| Cases | What happened |
|---|---|
| `back-on-old-host-moved`, `back-on-old-host-snapshot` | **A node showed 20 of 40 acknowledged sales,** so the other slots could be sold again. The node that held them halted when it returned, and kept its data. |
| `staging-volume-down-3`, `staging-volume-down-5`, `staging-volume-live-3-idle` | One wrong volume left the cluster without a majority, even once the right one was back. |
| `staging-of-one` | A cluster of one stopped serving when its copy called it. |
| `sole-voter-restored` | A sole voter that had been restored from an older copy did not serve after a reboot, beside removed members that still ran. `recover --adopt` did not help. |
| `full-disk-last-stretch` | A nearly full node used up its room while another member was down for 12 s. After a later reboot, the two nodes with room waited for it. |
| `wipe-after-all-others-moved`, `proxies-empty-disk` | An empty disk did not rejoin. |
| `far-elections-160` | No write succeeded in 60 s. |
| `several-nodes-in-one-target`, `url-with-a-slash` | A stock client's calls failed. |

## What the records cover

The recorder's clients sent puts, deletes, ranges and nested transactions, serializable reads, and watches with progress reports. Its nodes were killed, paused, cut off, power-cut, rolled back, wiped and removed.
Their disks hung, filled, rotted and failed their fsyncs. The fault runner added moved directories, lying disks, unreadable sectors, corrupt tables on every node, recoveries and old majorities that return.

Some faults behind known bugs are in no random run on real processes. Only their own cases have staging clusters, proxies, members that move under their names, an original that returns to its old machine, and removed members that lie.
No run here restored a real process with its memory, or used the adapters. None aimed at the latest fixes for [a misplaced slot](../bugs/a-lost-list-cost-a-sound-blob-file.md),
[over a million lost values](../bugs/a-seed-with-too-many-lost-values-could-not-be-copied.md) or [a foreign state in `recover`](../bugs/recover-took-a-state-for-another-clusters.md), which have Rust tests.

## Direct checks

These cover promises that no case judges. Each used real processes.

| Promise | What was done, and what happened |
|---|---|
| D43 | **This build opens the directories of `e089171`, and restores its backups.** That build wrote three clusters: three strict nodes, five relaxed ones, and five strict ones that were killed instead of stopped. Each had 50 sales, 20 MB of large values and 5,000 small keys. This build served and verified every directory, and restored each backup. The clusters of five also had trimmed logs, overwrites and deletes, and 5,229 rows were compared with their revisions. |
| D43, D55 | This build served a directory that `e089171` had restored from a backup, and reported the same `possible_loss`. |
| D54 | `restore` was killed five times before its end, and so was `recover`. Each could be repeated, and the node then served every row. |
| D37, D59, D60 | With one disk of three nearly full, puts succeeded and one alarm was listed. With all three, puts were refused while reads and deletes were served. All resumed when room returned. |
| D69 | A new certificate between members applied in 1.0 s, a bad key was flagged, and the authority was replaced. None of 2,614 puts failed. |
| D71 | With idle connections flooding all three ports of a leader, 20 probes and 20 new clients were served, and a member rejoined. |
| D36 | Twenty watchers stopped reading during 300 MB of writes. The slowest put took 0.07 s. |
| B3, B10, B11, D37, D40, D45, D51, D72, D73, D75, D91, D92 | `core-plain-promises`, as in [an earlier check](outside-check-363cf64.md). Writes resumed 0.28 to 0.30 s after the leader was paused. |

## The promises

The numbers are those of [the saved list](promises-before-version-0.1.md). "Held" speaks only of the runs above. A promise that a known issue breaks counts as broken.

| Verdict | Promises | Evidence |
|---|---|---|
| **Broken, known** | B1, B4, B5, B14, B15, D4 | `back-on-old-host-moved` and `back-on-old-host-snapshot`. They need a disk that returns to a machine from which it was moved. These promises held in every random run. |
| **Broken, known** | D6, D47 | `wipe-after-all-others-moved`, `proxies-empty-disk`, `sole-voter-restored` and the three failing `staging-volume-*`. By the README's word, a relaxed cluster also waits if only a moved directory has its last writes. |
| **Broken, known** | D17 | The cases of the row above, `staging-of-one` and `far-elections-160`. Also by design: the recorder needed `recover --adopt` three times. |
| **Broken, known** | D16 | `full-disk-last-stretch`: two sound nodes of three wait for a full one. |
| **Broken, known** | D19 | `several-nodes-in-one-target`, `url-with-a-slash`. `record-go-*` and `etcdctl-by-url` held. |
| **Broken, known** | D44 | In `staging-volume-down-3` and `staging-volume-live-3-idle`, two members are told that they are not members. By the README's word, a new node that names only removed members never joins. |
| **Broken, known** | D46 | In `sole-voter-restored`, a removed member is believed. By the README's word, so is one that lies. |
| **Given up** for B14 and B15 | D3 | Three rebooted nodes of five wait for a fourth, or for `recover --adopt`. |
| Held here, but **broken by the README's word** | B9 (a bad entry in every last segment), D11, D12, D49 (a last copy that has only a CRC), D13 (a corrupt table on every node), D24, D29 (a starved node), D42 (all members must be upgraded together), D53 (a foreign, damaged state), D57 (a successor that cannot be reached), D60 (a full follower), D64, D74 (a backlog that looks like a hung disk), D68 (a removed member that lies) | See its known issues, its costs, and what no system could promise. |
| Held here, but limited by what no system could promise | B6, B13, D8, D10 | The recorder, the fault runner, `fork-erases-*` and `witness-*` |
| Held | B2, B7, B8, D1, D2, D21 to D23, D25, D27, D31 to D34, D66 | The recorder and the fault runner |
| Held | D5, D7, D15, D18, D38, D41, D48, D52, D55, D58 | The same, and the cases of known bugs. The staging cases that fail do not follow the documented rehearsal. |
| Held | D30 | The recorder's peak was 51% of `--memory-limit`, and that of `bulk-deletes-*` was 232 MiB of 256. The README lists an exception for a seed with lost values. |
| Held | B3, D37, D45, D59, D71, D91, D92 | The direct checks |
| Held in part | B10, B11, D36, D40, D43, D51, D54, D69, D72, D73, D75 | The direct checks. We counted no fsyncs and no watcher's memory, and tried no unknown format and no SIGHUP. |
| Held in part | D9, D14, D26, D35, D39, D50, D56, D61, D63, D65, D67, D70, D76 | Only as far as the scenarios and the cases of known bugs go |
| Held in part | D20 | Four comparisons with etcd found no difference. A key may have at most 1 KiB. |
| Held in part | B16 | `make faults`, on one machine |
| Not judged | B12, B17, B18, D93 to D95 | They need a large state or a quiet machine. The README says that B17 is missed. |
| Not judged | D28, D62, D77, D78 | No run timed a bystander of a greedy client, followed those steps, or ran the unit or the demo. |
| Not judged | D79 to D90 | They are about the library, which was met only through the server. The README lists an open bug of the adapters. |

## The seeds

`etcd-differential` 3728541336, `etcd-serial-order-whole-log` 1869837276, `etcd-serial-order-relaxed` 3104363392, `etcd-serial-order` 1243914528, `record-moves` 929314, `record-1-strict` 857015, `record-3-strict` 345111, `record-5-strict` 264165, `record-busy-strict` 517644, `record-costly-strict` 320789, `record-tight-strict` 964925, `record-1-relaxed` 50640, `record-3-relaxed` 31675, `record-5-relaxed` 661707, `record-busy-relaxed` 623186, `record-costly-relaxed` 349275, `record-tight-relaxed` 571116, `record-go-3` 538370, `record-go-5` 847070, `record-delayed-5-strict` 978799, `record-delayed-3-relaxed` 342368, `record-minority` 70589, `record-rollback-3-strict` 524788, `record-rollback-5-strict` 81771, `record-rollback-5-relaxed` 540757, `record-votes-5-strict` 701680, `record-votes-3-relaxed` 672135, `record-peak` 804007, `record-overload-strict` 190147, `record-overload-relaxed` 825008, `record-full-rate` 120380.
