# The outside check at `363cf647` and `61fcce9c`

No random run lost an acknowledged write beyond a relaxed cluster's `possible_loss`, or gave a wrong answer. **Cases that were written from reading the code did:** they found four causes
of lost writes. Two are fixed at `61fcce9c`, one in part, and one is open. The cluster also often waits for an operator where the saved list says that it heals unaided.

The *first build* is `363cf647` with the fix `21666362`. The *second* is `61fcce9c`. Every node was a process of its own. The 32 cores also ran other tests, at a load average of 30 to 80.

| Build | What ran | Result | What was checked |
|---|---|---|---|
| First | `lists/record`, without `record-peak` and `record-full-rate`, and one more run as a control | 31 passed | 753,750 writes, 418,532 reads, 4,051,694 watch events and 47 backups, under 682 faults, with 29 rollbacks. 108 relaxed writes were lost within `possible_loss`. 418 answers could not be judged. |
| First | Every other case in `testing/outside`, which are those of the known bugs | 141 passed, 1 failed | `far-elections-160` failed, and again when it was repeated. It is now a known issue. |
| First | A second recorder, `core-fuzz-*` | 28 passed | 156,409 answers and 61,733 writes, under 2,740 faults in 449 episodes. **30 episodes ended only with `recover --adopt`.** |
| First | `core-rolling-*` | 3 passed | 356 restarts, reboots, wipes and moves, each as soon as the node before was ready. No write waited for over 0.2 s. |
| Second | Part of `lists/record`, and three more runs of the case that failed | 15 passed, 2 failed | 444,711 writes, 223,813 reads, 1,477,396 watch events and 28 backups, under 436 faults, with 31 rollbacks. 56 relaxed writes were lost within `possible_loss`. 127 answers could not be judged. |
| Second | `core-fuzz-*` | 6 passed | 23,182 answers and 9,144 writes, under 549 faults in 89 episodes. **11 episodes ended only with `recover --adopt`.** |
| Second | `core-plain-promises` | 1 passed | One direct check each of B3, B10, B11, D37, D40, D45, D51, D72, D73, D75, D91 and D92 |

The second recorder has its own clients and checker, and judges puts, swaps and both kinds of read. In each episode one disk goes wrong, or two among five or more voters. It is rolled back (whole, or only its log or its state),
emptied, moved, replaced by another member's, or damaged. Meanwhile members are added, promoted and removed, and nodes are killed, paused, cut off and lose power. In all but the first six runs a reboot also changes the boot id and
resets the clock. Each run must also notice a planted loss. It adopts the sound disks if the status still advises that after 15 s, and counts that apart, so **a pass does not mean that D17 held.**

**The rig was milder than usual in one way: no file system was frozen.** So `hang_disk` was left out, drives did not hang just before a power cut, and snapshots were taken of paused, synced processes. Hangs through `shim.c` stayed.

The second recorder and the `core-` cases are not in the repository, apart from those that a bug's file names without that prefix.

## The failures

Each `core-` case passes with its trigger left out. The numbers are failed runs of all runs.

| Cases | What happens | First build | Second build |
|---|---|---|---|
| `core-rollback-beside-file-backup`, `-exposed-rollback` | Of three nodes, one is rolled back, and another is known to be an old copy. A slot is sold twice, and no loss is reported. | 4 of 4 | Both pass: the cluster waits. |
| `core-back-on-old-host-hung-witness` | **One** disk returns, rolled back, to a machine whose runtime directory still vouches for it. The witness's log had hung. A slot is sold twice. | 2 of 2 | The set-up no longer works, because the node is rightly not confirmed. |
| `core-back-on-old-host-snapshot`, `-moved`, `-same-machine` | The same, but the witness was down, and the moved disk was adopted. The last needs only two paths on one machine. | 6 of 6 | **3 of 3** |
| `core-relaxed-moved-holder`, `-one-of-three` | A relaxed minority loses power, and a moved directory has the only copies. They are made void, and reported. | 5 of 5 | Nothing is made void. The cluster waits and names that directory, which these cases do not expect: one failed and one was void. |
| `core-restored-vm-long-absence`, `-adopted` | A machine is restored to five minutes earlier, and meets a member that has been down for a week, or since before an adoption. A slot is sold twice. Time namespaces and a restart stand in for the hypervisor. | 4 of 4 | **2 of 2** |
| `core-three-stuck-leader-moved`, `-snapshot-of-earlier-id`, `-segment-deleted` | After a power cut, one bad or moved disk of three stops the cluster until `recover --adopt`. Each was watched once for 125 s. | 6 of 6 | **3 of 3** |
| `record-rollback-3-strict` | All three lose power, and a witness exposes one rolled-back disk. They wait for `recover --adopt`, and the run ends unjudged. This is the cost of the first row's fix. | Both runs passed, one with seed 610812 | **2 of 4:** both runs of seed 610812 |
| `core-many-elections` | A node that has missed the log and 1,100 elections halts, as the README says. With 900 it catches up. | 1 of 1 | Not run |

Later commits were not run. `e7d94e9f` is meant to fix `-same-machine`. It and `20630433` list the other losses that remain under "What no system could promise".

Two attacks failed. `core-three-stuck-tail-truncated` served. In `core-relaxed-rollback-beside-tail` the cluster rightly waited, twice.
Six runs were void through mistakes in new cases: two gave too small a segment size, and four looked for an entry in the wrong segment.

## The promises

The numbers are those of [the saved list](promises-before-version-0.1.md). A verdict is for the first build unless it names the second.

| Promise | Verdict | Evidence |
|---|---|---|
| B1, B2, B4, B5, B8, B13 | Held | Both recorders. The losses above all need an old or moved disk. |
| B3 | Held | `core-plain-promises` |
| B6, B7 | Held | The recorder's comparison of the logs, and `record-votes-*` |
| B9 | **Broken on both,** for a missing last segment and a reboot | `core-three-stuck-segment-deleted`. Every other damaged tail healed, some only after an adoption. |
| B10, B11 | Held in part | Sizes of segments, and terms and stalls during one transfer of 100 MB. Fsyncs were not counted. |
| B12, B16, B18 | Not judged | They need a large state or many machines. |
| B14, B15, D4 | **Broken on both** | `core-back-on-old-host-*`, `core-restored-vm-*`; on the first also `core-rollback-beside-*` |
| B17 | Not judged | The README says that it is missed. |
| D1 | **Broken** on the first | `core-relaxed-moved-*`. It held in every random run. |
| D2 | Held | Both recorders |
| D3 | **Broken on both,** by design | In `record-rollback-5-strict`, three rebooted nodes of five wait. It was given up for B14 and B15. |
| D5 | **Broken** on the first | `core-rollback-beside-*` |
| D6, D17 | **Broken on both** | `core-three-stuck-*`, `core-many-elections`, `far-elections-160`, on the second build `record-rollback-3-strict`, and the second recorder's adoptions, each of which followed a bad or moved disk together with a reboot |
| D7, D8, D10, D13, D15 | Held | Both recorders, `fork-erases-*`, `witness-*`, and the cases of repair and transfer |
| D9, D14, D18 | Held in part | Only as far as the cases of known bugs go. No random run had an unexpected exit. |
| D11, D12 | Held here | The cases of repair. The README's known issue of a copy that nothing vouches for was not run. |
| D16, D64, D65 | Held in part | `hung-leader-*`, `hung-donor`, `ready-while-*`, `record-delayed-*`. No whole disk hung. |
| D19 | Held in part | `record-go-*`, `etcdctl-by-url` |
| D20 to D23, D25, D27, D31 to D34 | Held | The recorder, `etcd-differential`, `etcd-serial-order*` |
| D24, D29 | Held in part | `record-overload-*`, `shedding-*`, `overload-*`. The README's starved cluster was not run. |
| D26, D30, D35 | Held in part | The cases of known bugs. The README's limit of 1 KiB for a key is not in the saved list. |
| D28, D36 | Not judged | Bystanders' latency was not measured. |
| D37 | Held in part | `Status` without a majority, but not `alarm list` |
| D38, D41 | Held | The cases of `init`, `stop-doubles-write`, `core-rolling-*` |
| D39, D40 | Held in part | Not every refusal was tried. |
| D42 | Held for restarts. **Broken for upgrades,** by the README's word | `core-rolling-*`. All members must be upgraded together, which was not run. |
| D43 | Not judged | No earlier build was run. |
| D44, D45, D46 | Held | The second recorder, `core-plain-promises`, `outsider-*`. The README's removed member that lies, and its two faults during a promotion, were not staged. |
| D47 | **Broken on both** | `core-three-stuck-leader-moved`, `core-relaxed-moved-holder` |
| D48, D55, D57, D58 | Held | The recorder's backups, and the cases of recovery and rehearsal |
| D49 to D53, D56 | Held in part | The cases of known bugs, and `core-plain-promises` |
| D54, D59, D62 | Not judged | |
| D60, D61, D63 | Held in part | `record-tight-*`, `collector-*`. The README's full follower was not run. |
| D66 | Held | Both recorders split the two disks for three seeds in ten. |
| D67, D68, D70 | Held in part | The cases of security |
| D69, D71 | Not judged | |
| D72, D73, D75 | Held in part | `core-plain-promises`: one directory and backup, one setting, one state |
| D74, D76 | Held in part | `ready-while-*`, `core-rolling-*`, `rot-at-start-uncounted` |
| D77, D78 | Not judged | |
| D79 to D90 | Not judged | They are about the library, which was met only through the server. |
| D91, D92 | Held | `core-plain-promises`. Writes resumed 0.28 to 0.31 s after the leader was paused. |
| D93 to D95 | Not judged | |

The Rust suites, their expected failures, the simulator and `make faults` were not part of this check. Nor were the bugs that other checks found at these commits, so "held" speaks only of the runs above.

## The seeds

First build: `etcd-differential` 3715197236, `etcd-serial-order-relaxed` 3243454298, `etcd-serial-order-whole-log` 870767407, `etcd-serial-order` 2977018527, `record-moves` 870491, `record-1-strict` 762870, `record-3-strict` 130229, `record-5-strict` 737009, `record-busy-strict` 70964, `record-costly-strict` 32715, `record-overload-strict` 688228, `record-tight-strict` 927644, `record-1-relaxed` 550525, `record-3-relaxed` 489585, `record-5-relaxed` 683264, `record-busy-relaxed` 311441, `record-costly-relaxed` 632919, `record-overload-relaxed` 750087, `record-tight-relaxed` 421068, `record-rollback-3-strict` 912636, `record-rollback-5-strict` 197903, `record-rollback-5-relaxed` 93354, `record-votes-5-strict` 892896, `record-votes-3-relaxed` 518551, `record-go-3` 116180, `record-go-5` 183512, `record-delayed-5-strict` 254310, `record-delayed-3-relaxed` 474910, `record-minority` 428268, `record-rollback-3-strict` 610812, `core-fuzz-3-strict` 615559, `core-fuzz-5-relaxed` 159511, `core-fuzz-3-relaxed` 796675, `core-fuzz-3-strict` 309167, `core-fuzz-5-relaxed` 418653, `core-fuzz-5-strict` 443551, `core-fuzz-3-relaxed` 694117, `core-fuzz-3-strict` 899626, `core-fuzz-5-relaxed` 504488, `core-fuzz-5-strict` 926918, `core-fuzz-3-relaxed` 510676, `core-fuzz-3-strict` 11424, `core-fuzz-5-relaxed` 222227, `core-fuzz-5-strict` 46580, `core-fuzz-3-relaxed` 377918, `core-fuzz-3-strict` 868385, `core-fuzz-5-strict` 599063, `core-fuzz-5-relaxed` 824537, `core-fuzz-3-strict` 468949, `core-fuzz-3-relaxed` 394601, `core-fuzz-5-strict` 299790, `core-fuzz-5-relaxed` 973891, `core-fuzz-3-strict` 937911, `core-fuzz-3-relaxed` 280387, `core-fuzz-5-strict` 962452, `core-fuzz-5-relaxed` 806558, `core-fuzz-3-strict` 412812, `core-fuzz-3-relaxed` 53095.

Second build: `record-3-strict` 121521, `record-3-relaxed` 880454, `record-5-strict` 103687, `record-5-relaxed` 607229, `record-rollback-3-strict` 610812, `record-rollback-5-strict` 499854, `record-rollback-5-relaxed` 902589, `record-votes-5-strict` 933946, `record-votes-3-relaxed` 158130, `record-delayed-5-strict` 632415, `record-delayed-3-relaxed` 269335, `record-minority` 774742, `record-go-5` 248316, `record-tight-strict` 129053, `record-rollback-3-strict` 951900, `record-rollback-3-strict` 101063, `record-rollback-3-strict` 610812, `core-fuzz-3-relaxed` 400590, `core-fuzz-3-strict` 189123, `core-fuzz-5-relaxed` 75757, `core-fuzz-5-strict` 476051, `core-fuzz-3-strict` 758529, `core-fuzz-3-relaxed` 618913.
