# The outside check at `95b33721` and `d7dc19b5`

No random run lost an acknowledged write beyond a relaxed cluster's `possible_loss`, gave a wrong answer, or applied a refused write. **One simulator seed failed, and one case could not be judged.**
We trace both to the tests, and neither is mended. The cases of the open bugs still fail, and two of those lose writes.

The *first build* is `95b33721`. The *second* is `d7dc19b5`, which appeared during the check, and changes when a node may fetch a state. Each command ran once on each build, with new seeds.
The 32 cores also ran other tests, at a load average of 16 to 88. The first build's runs of overloads and peak rates came last, at 4 to 20. No time or rate here says anything about speed.

| Build | What ran | Result | What was checked |
|---|---|---|---|
| First | All 224 cases of `make outside`, in four batches | 220 passed, and 4 failed as expected. | The recorder's 27 runs judged 883,430 writes, 501,852 reads, 4.2 million watch events and 47 backups, under 740 faults, with 23 rollbacks. 681 relaxed writes were lost within `possible_loss`. 329 answers fell in a gap of the watches, and could not be judged. The slowest healing took 24 s. |
| First | `make faults SEED=61135000` | All 16 runs kept every promise. | 6.5 million writes, 4.2 million reads and 6.7 million watch events, under 2,212 faults. 131 relaxed writes were lost above the tidemark. The slowest healing took 15 s. |
| First | `tidemark-sim --seed 811350000 --seeds 20000` | **Seed 811356905 failed.** | 180 million steps. 62 runs were cut short because a majority's states had diverged, and 11 were left out for unwitnessed rollbacks. |
| First | Seven direct checks, which are not in the repository | All passed, one after two mistakes in it were mended. | See "Direct checks". |
| Second | 226 of the 230 cases | 218 passed, and 6 failed as expected. `full-disk-last-stretch`, an open bug that depends on timing, did not show. **One gave `ERROR`.** | The recorder's 23 runs judged 808,145 writes, 430,151 reads, 4.3 million watch events and 43 backups, under 675 faults, with 22 rollbacks. 468 relaxed writes were lost within `possible_loss`. 175 answers could not be judged. |
| Second | `make faults SEED=61203000` | All 16 runs kept every promise. | 5.6 million writes, 3.4 million reads and 5.8 million watch events, under 2,200 faults. 76 relaxed writes were lost above the tidemark. The slowest healing took 6 s. |
| Second | `tidemark-sim --seed 812000000 --seeds 20000` | No seed failed. | 179 million steps. 49 runs were cut short, and 12 were left out, for the same reasons. |

`record-full-rate` offered 39,980 writes/s under faults, of which 23,870 were acknowledged. `record-can-fail` named all 41 planted violations.

**Not run on the second build:** `record-peak`, `record-full-rate`, the two `record-overload-*` cases and the direct checks. **Not run on either:** `make fleet`, `make faults-peak`, the restart behind 50 GB of log,
and the Rust suites. We wrote no new attacks on the latest fixes. **Later commits were not run,** and `6554a3b3` changes the replica again.

## The failures

| What failed | How | Cause |
|---|---|---|
| Simulator seed 811356905, on both builds | "The cluster has not healed" | **The check.** The only voter's volume is unmounted when the faults end, and is never mounted again, so the cluster must wait. That node says to check its mount, or else to follow "After a disaster". Its caller, a removed learner that is being added again, never hears it, and says `NoMajority`. `calls_for_operator` accepts such a wait only if the caller says `Removed`. |
| `stateless-witness-in-repeated-term`, which is new in the second build | `ERROR`: "another leader or term than the case needs" | **The set-up.** It needs an election to end in term 3, and the election ended in term 4, probably after a split vote. We ran the case four more times to measure that: one more gave `ERROR`, and three kept their sales. Those do not replace the first run. |
| `leader-cuts-only-copies-*` and `cut-on-damaged-word-*`, on the second build | Seven times `ERROR` | **Our mistake.** We had copied the program away from `tidemark-log-salvage`, which those cases call. With it they passed, and are counted so above. |

The open case `witness-in-repeated-term-halts` shares that set-up. If it goes wrong there, `make test` lists the case as not run, and `make test REQUIRE_FUSE=1` fails.

Two statuses misled, in runs that passed or rightly waited. In that seed, the learner says to start or reconnect a node that is up. In `throttled-catch-up`, on both builds, a follower that is catching up
at a low `--background-rate` says to look for members whose logs hang.

These cases failed as expected. [The list of known issues](../../docs/known-issues.md) describes each.

| Cases | What happens | Builds |
|---|---|---|
| `back-on-old-host-moved`, `back-on-old-host-snapshot` | **Acknowledged sales are missing, or a slot is sold twice.** | Both |
| `wipe-after-all-others-moved` | An empty disk does not rejoin. | Both |
| `far-elections-160` | No write succeeds in 60 s. | Both |
| `witness-in-repeated-term-halts` | A contradicted node keeps its data, but does not halt. | New in the second |
| `bulk-deletes-pass-memory-limit-busy` | A node takes 257 MiB, with a limit of 256 MiB. | New in the second |

## Direct checks

These cover promises that no case judges. Each used real processes.

| Promise | What was done, and what happened |
|---|---|
| D43 | `e089171` wrote three directories and a backup, with 50 sales, 20 MB of large values and 5,000 small keys. After a clean stop, this build served and verified the directories, and restored the backup. |
| D54 | `restore` was killed at eight random moments, five of them before its end. Each of those five could be repeated, and all eight nodes served every row. |
| D37, D59, D60 | With one disk of three nearly full, puts succeeded and one alarm was listed. With all three, puts were refused while reads and deletes were served. All resumed when room returned. |
| D69 | A new certificate between members applied in 2.0 s, a bad key was flagged, and the authority was replaced. None of 2,792 puts failed. The first try left out the peer protocol's preface, and the second took a metric's help text for its value. |
| D71 | With idle connections flooding all three ports of a leader, 20 probes and 20 new clients were served, and a member rejoined. |
| D36 | Twenty watchers stopped reading during 300 MB of writes. The slowest put took 0.06 s. |
| B3, B10, B11, D37, D40, D45, D51, D72, D73, D75, D91, D92 | `core-plain-promises`, as in [the last check](outside-check-363cf64.md). Writes resumed 0.28 to 0.30 s after the leader was paused. |

## The promises

The numbers are those of [the saved list](promises-before-version-0.1.md). "Held" speaks only of the runs above.

| Verdict | Promises | Evidence |
|---|---|---|
| Held | B1, B2, B4 to B9, B13, D1, D2, D21 to D23, D25, D27, D31 to D34, D66 | The recorder and the fault runner. The lost writes above need a disk that returns to a machine from which it was moved. |
| Held | D5, D7, D10, D13, D15, D38, D41, D48, D52, D55, D58 | The same, and the cases of known bugs |
| Held | B3, D37, D45, D59, D71, D91, D92 | The direct checks |
| Held in part | B10, B11, D36, D40, D43, D51, D54, D69, D72, D73, D75 | One direct check each. We counted no fsyncs and no watcher's memory, and tried no unknown format, no killed `recover` and no SIGHUP. |
| Held in part | D9, D14, D18, D26, D35, D39, D50, D53, D56, D61, D63 to D65, D67, D70, D74, D76 | Only as far as the scenarios and the cases of known bugs go |
| Held in part | D19, D20 | `record-go-*`, `etcdctl-by-url`, and four comparisons with etcd on each build. Only a subset of the API is served, and a key may have at most 1 KiB. |
| Held in part | B16 | `make faults`, on one machine |
| **Broken here** | B14, B15, D4 | `back-on-old-host-moved`, `back-on-old-host-snapshot` |
| **Broken here** | D6, D17 | `wipe-after-all-others-moved`, `far-elections-160`. Also by design: after a power cut, the recorder needed `recover --adopt` four times on the first build, and three times on the second. |
| **Broken here** | D8, D30 | `witness-in-repeated-term-halts`, `bulk-deletes-pass-memory-limit-busy` |
| **Given up** for B14 and B15 | D3 | Three rebooted nodes of five wait for a fourth, or for `recover --adopt`. |
| Held here, but **broken by the README's word** | D11, D12, D49 (a last copy that has only a CRC), D16, D60 (a full follower), D24, D29 (a starved node), D42 (all members must be upgraded together), D44 (a fault in a promotion), D46, D68 (a removed member that lies), D47 (a moved directory has a relaxed cluster's last writes), D57 (a successor that cannot be reached) | See its known issues, its costs, and [what no system could promise](../../docs/guarantees.md#what-nothing-can-detect). The last also limits B4 to B6, B13 and D10. |
| Not judged | B12, B17, B18, D93 to D95 | They need a large state or a quiet machine. The README says that B17 is missed. |
| Not judged | D28, D62, D77, D78 | No run timed a bystander of a greedy client, followed those steps, or ran the unit or the demo. |
| Not judged | D79 to D90 | They are about the library, which was met only through the server. |

## The seeds

First build: `etcd-differential` 1333553563, `etcd-serial-order-whole-log` 2699941464, `etcd-serial-order-relaxed` 790546564, `etcd-serial-order` 4235560358, `record-moves` 36158, `record-1-strict` 891522, `record-3-strict` 394754, `record-5-strict` 139664, `record-busy-strict` 904242, `record-costly-strict` 187092, `record-tight-strict` 493217, `record-1-relaxed` 333833, `record-3-relaxed` 617272, `record-5-relaxed` 828400, `record-busy-relaxed` 131906, `record-costly-relaxed` 597829, `record-tight-relaxed` 258038, `record-go-3` 779489, `record-go-5` 381630, `record-delayed-5-strict` 72360, `record-delayed-3-relaxed` 700420, `record-minority` 374280, `record-rollback-3-strict` 7611, `record-rollback-5-strict` 383022, `record-rollback-5-relaxed` 674953, `record-votes-5-strict` 489989, `record-votes-3-relaxed` 552774, `record-overload-strict` 641920, `record-overload-relaxed` 204152, `record-peak` 752169, `record-full-rate` 185531.

Second build: `etcd-differential` 2255364517, `etcd-serial-order-whole-log` 1671338565, `etcd-serial-order-relaxed` 592211913, `etcd-serial-order` 1670353395, `record-moves` 507760, `record-1-strict` 271179, `record-3-strict` 624065, `record-5-strict` 830277, `record-busy-strict` 7676, `record-costly-strict` 544421, `record-tight-strict` 491444, `record-1-relaxed` 55413, `record-3-relaxed` 318411, `record-5-relaxed` 904165, `record-busy-relaxed` 784110, `record-costly-relaxed` 308783, `record-tight-relaxed` 686939, `record-go-3` 927864, `record-go-5` 261042, `record-delayed-5-strict` 818367, `record-delayed-3-relaxed` 46217, `record-minority` 388156, `record-rollback-3-strict` 760286, `record-rollback-5-strict` 52144, `record-rollback-5-relaxed` 20399, `record-votes-5-strict` 912083, `record-votes-3-relaxed` 96397.

## At `6554a3b`

That commit changed the replica after the runs above. Another tester ran four recorder cases on it, once each, and all passed: `record-3-strict` (seed 156649), `record-5-strict` (888054), `record-rollback-5-strict` (359544) and `record-moves` (637429).
252 rounds of faults during elections, some after an upgrade or a recovery, gave no false halt and lost no write. A case that was aimed at the change [did lose writes](../bugs/a-witness-with-an-empty-log-appends-before-it-compares.md), which breaks D8, B14 and B15.
