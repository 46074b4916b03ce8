# The outside check at `6554a3b3` and `aaf51c1a`

No random run lost an acknowledged write beyond a relaxed cluster's `possible_loss`, or gave a wrong answer. **Cases written from reading the code did.** Two are new, and both need a staging cluster that was
made from adopted copies of production: [a member that it adds](../bugs/a-staging-cluster-gave-production-its-members.md), and [one of its volumes](../bugs/a-staging-cluster-gave-production-its-members.md). The known bugs that still show are counted as broken below.

The *first build* is `6554a3b3` and the *second* is `aaf51c1a`. Later commits were not run. Each node was a process of its own. Cases that are called `core-*` were an earlier tester's, and are not in the repository. The load average was 35 to 95, so no speed was judged.

| Build | What ran | Result | What was checked |
|---|---|---|---|
| 15 first, 2 second | The recorder, `record-*` | 17 passed | 426,740 writes, 228,723 reads, 2,127,622 watch events and 32 backups, under 453 faults and 26 rollbacks. 74 relaxed writes were lost within `possible_loss`. 193 answers could not be judged. |
| First | `record-can-fail`, `etcd-differential`, `etcd-serial-order`, `core-plain-promises` | 4 passed | The checker named all 41 planted violations. |
| 4 first, 2 second | A second recorder, which is not in the repository, with members added under any free name at any free address | 5 passed, 1 void | 34,907 answers and 13,763 writes under 519 faults. **8 episodes ended only with `recover --adopt`.** In the void run the case started two nodes under one name, and the second never joined. Its record was not checked. |
| Second | Careless copies of disks, with a checker of its own | 2 passed | 87,193 writes and 7,095 reads of all keys, while one disk was replaced 178 times by a copy of a running node, or had an old copy laid over it, whole or in part. |
| Second | The cases of fixed bugs in `consensus`, `old_disks`, `moved_disks`, `only_copies`, `log` and `members` | 81 passed | Seven were repeated, because the tester's folder at first lacked `tidemark-log-salvage`. |
| First | `lists/open` | 6 failed, 2 passed | `bulk-deletes-pass-memory-limit-busy` and `witness-with-empty-log-later-terms` passed. The latter passed on the second build too. |
| Second | `core-rolling-5-strict`, `core-three-stuck-leader-moved`, `-segment-deleted` | 1 passed, 2 failed | 116 rolling steps. The other two wait for `--adopt`, as the README says. |
| Both | `cases/staging.py` | See the finds | Each passes disarmed. |

## The promises

"Held" speaks only of these runs. *Newcomer* and *volume* are the two new finds.

| Promise | Verdict | Evidence |
|---|---|---|
| B1 | **Broken, new** | Newcomer. Held in every random run. |
| B2 | Held | Both recorders. The staging cases were run only in strict mode. |
| B3 | Held | `core-plain-promises` |
| B4, B5 | **Broken, new** | Newcomer and volume: a read shows 20 of 70 sales, or a slot is sold twice. Held in every random run. |
| B6 | **Broken, new,** by inference | In newcomer, two majorities commit different writes after one log. The logs were not compared there. Held in the recorder's comparison. |
| B7 | Held | `record-votes-*` |
| B8 | **Broken, new** | Newcomer: two of five serve. `record-minority` held. |
| B9 | **Broken, known** | `core-three-stuck-segment-deleted`. Other damaged tails healed. |
| B10, B11 | Held in part | `core-plain-promises`, `throttled-catch-up`. Fsyncs were not counted. |
| B12, B16, B17, B18 | Not judged | |
| B13 | **Broken, new** | Newcomer: stops and starts are production's only faults. |
| B14, B15 | **Broken, new and known** | Volume, newcomer; `back-on-old-host-moved`, `-snapshot` |
| D1, D2 | Held | Both recorders, `relaxed-*` |
| D3 | **Broken, by design** | `record-rollback-5-strict` requires three rebooted nodes of five to wait. |
| D4 | **Broken, known** | `back-on-old-host-*` |
| D5 | Held | `rollback-beside-*`, `torn-*`, `cut-on-damaged-word-*` |
| D6 | **Broken, new and known** | Volume; `staging-takes-empty-disk`; `wipe-after-all-others-moved`, `core-three-stuck-*`, and the 8 adoptions. The careless copies held. |
| D7 | **Broken, new** | `staging-volume-1` answers from the wrong disk. Held elsewhere. |
| D8 | **Broken, known** | `stateless-witness-in-repeated-term-halts`. `fork-erases-*` and `witness-*` held. |
| D9 | Held in part | `leader-cuts-only-copies-*`, `fork-erases-*`. The recipe was not followed. |
| D10, D13, D15 | Held | Both recorders, the careless copies |
| D11 | Held in part | The careless copies, `cut-on-damaged-word-*`. The cases of repair were not run. |
| D12, D14 | Not judged | |
| D16 | **Broken, known** | `full-disk-last-stretch`. `hung-leader-*`, `leader-read-hangs-*` and the other `full-disk-*` held. |
| D17 | **Broken, new and known** | Newcomer, volume, [absentee](../bugs/a-halt-outlasted-a-members-move.md); `far-elections-160`, `core-three-stuck-*` |
| D18 | Held in part | No unexpected exit in a random run |
| D19 | Held in part | `record-go-5`. Not every method was called. |
| D20 to D23, D25, D27, D31 to D34 | Held | The recorder, `etcd-differential`, `etcd-serial-order`; apart from the staging cases |
| D24, D29 | Held in part | The recorder, `record-overload-strict`. The README's starved cluster was not run. |
| D26, D28, D36 | Not judged | |
| D30 | Held here | The recorder's peaks. The known `bulk-deletes-pass-memory-limit-busy` did not show in one run. |
| D35 | Held in part | `record-minority` |
| D37 | Held in part | `Status` without a majority; not `alarm list` |
| D38, D39, D40 | Held in part | `init-beside-live-cluster`, `core-plain-promises`. Not every refusal was tried. |
| D41 | Held | The recorder, `core-rolling-5-strict` |
| D42 | Held for restarts | `core-rolling-5-strict`. The README rules out rolling upgrades, which were not run. |
| D43 | Not judged | |
| D44 | **Broken, new** | Newcomer and volume add and remove members that no operator of production asked for. The second recorder and the cases in `members` held. The README's faults during a promotion were not staged. |
| D45 | Held | `core-plain-promises`, `remove-beside-full-disk` |
| D46 | Held in part | The second recorder, `removed-returns-after-move`. The README's removed member that lies was not staged. |
| D47 | **Broken, known** | `core-three-stuck-leader-moved` |
| D48 | Held | The recorder's backups |
| D49, D50, D54 | Not judged | |
| D51, D52, D53, D55, D56, D57 | Held in part | `core-plain-promises`, and the cases of recovery in `consensus` and `old_disks` |
| D58 | **Broken, new** (low) | Absentee. The three earlier cases of rehearsals held. |
| D59, D60, D61, D63 | Held in part | `record-tight-strict`. The README's full follower was not run. |
| D62 | Not judged | |
| D64, D65 | Held in part | `hung-leader-*`, `record-delayed-5-strict` |
| D66 | Held in part | The recorders split the disks for some seeds. Which ones was not counted. |
| D67 to D71 | Not judged | |
| D72 to D75 | Held in part | `core-plain-promises`, `core-rolling-5-strict` |
| D76 to D90 | Not judged | The library was met only through the server. |
| D91, D92 | Held | `core-plain-promises`. Writes resumed after 0.29 to 0.30 s. |
| D93 to D95 | Not judged | |

Known issues that have only a Rust test were not run. Nor were `record-1-*`, `-busy-*`, `-peak`, `-full-rate` and `-moves`.

## The seeds

First build: `record-5-strict` 22416, `-3-relaxed` 272050, `-rollback-5-strict` 577001, `-rollback-3-strict` 599157, `-3-strict` 365408, `-5-relaxed` 137464, `-votes-5-strict` 172343, `-votes-3-relaxed` 5205, `-rollback-5-relaxed` 9789,
`-minority` 212622, `-go-5` 298325, `-delayed-5-strict` 532509, `-tight-strict` 377276, `-overload-strict` 158648, `-costly-strict` 637466; `fuzz-3-strict` 870390, `-3-relaxed` 587712, `-5-strict` 716527, `-5-relaxed` 567984.

Second build: `record-5-strict` 743376, `-rollback-3-strict` 905800; `fuzz-5-strict` 87903 (void), `-3-relaxed` 264856; `copies-strict` 847571, `-relaxed` 849022.
