# The outside check at `1a1f2cff`

No random run lost an acknowledged write beyond a relaxed cluster's `possible_loss`, gave a wrong answer, or applied a refused write. **`make faults` failed on a new bug:** in a recovered cluster, one flipped bit
can keep a node from starting. **Three simulator seeds failed,** one on a known bug and two, as we judge, through their checks. We mended none of these. The cases of the open bugs still fail, and two of those sell a slot twice.

Each command ran once, with new seeds, side by side on 20 cores. The machine's 32 cores also ran other work, at a load average of up to 82. No time or rate here says anything about speed.

| What ran | Result | What was checked |
|---|---|---|
| All 263 cases of `make outside`, in four batches | 251 passed, and 11 failed as expected. `full-disk-last-stretch`, an open bug that depends on timing, did not show. | The recorder's 27 runs judged 727,158 writes, 399,083 reads, 4.0 million watch events and 50 backups, under 695 faults, with 23 rollbacks. 277 relaxed writes were lost within `possible_loss`. 458 answers could not be judged. The slowest healing took 27 s. |
| The two commands of `make faults SEED=61424000` | 15 runs kept every promise. **In one, a node exited.** | 7.8 million writes, 5.0 million reads and 8.2 million watch events, under 2,171 faults of 48 scenarios. 389 relaxed writes were lost above the tidemark. The slowest healing took 35 s. |
| `tidemark-sim --seed 814240000 --seeds 30000` | **Three seeds failed.** | 268 million steps. 87 runs were cut short because a majority's states had diverged, and 15 were left out for unwitnessed rollbacks. |
| Ten direct checks, which are not in the repository | All passed. | See "Direct checks". |

`record-full-rate` offered 39,995 writes/s under faults, of which 33,313 were acknowledged. `record-can-fail` named all 41 planted violations.

**Not run:** `make fleet`, `make faults-peak`, the restart behind 50 GB of log, and the Rust suites, so none of the known issues that have only a Rust test. **Later commits were not run,** and they change the replica, the store and `recover`.

## The new bug: a flipped bit keeps a node from starting

Seed 61424001 played `old-majority-wakes`, which recovers the cluster, and then `tables-rot-everywhere`. One node exited at its next start, saying that its state "has to be rebuilt from the log or a peer". It rebuilt nothing.

These steps repeat it on three nodes, in both modes:

1. Recover the cluster with `recover --accept-loss` and `init --from-seed`, and stop a follower.
2. Flip a bit in the first block of its second-oldest table, which is small.
3. Start it. Each of three starts exits with status 1.

The node started without the flip, with a flip in any of its three other tables, and with each flip that we tried in a cluster that had never been recovered.

We read the cause from the code, and tried no fix. `open_view` reads the membership while a corrupt state can still be replaced, but not the record of a seed's first lost revision.
`DataDirectory::accept` looks that record up later, when an error ends the process. Only a state that comes from a seed has a table with that key. No write is lost, and the other nodes serve.

## The other failures

| Simulator seed | How it failed | Cause |
|---|---|---|
| 814257754 | "The cluster has not healed" | **The system,** by [a known bug](../bugs/a-new-node-calls-only-removed-members.md). An empty node calls only a member that has been removed, and its seat stays vacant. |
| 814248160 | "The cluster has not healed" | **The check.** After a relaxed power cut, only the leader has acknowledged entry 5, and its entries 4 and 5 are corrupt. It rightly waits, and names `recover`. But it names entry 4, which the others can read, and `calls_for_operator` accepts the wait only if no voter can read the named entry. |
| 814257304 | "n1 takes part, and every majority knows it is old" | **The check,** which is stricter than the rule. n1 of a relaxed pair is rolled back to index 60. Its witness had saved index 63, in a reported loss of 61 to 63, so `testimony` lowers that to 60. The check compares the saved 63. n1 was unconfirmed and in doubt, and the other voter had the longer log. The run ends there, so it does not show what would have followed. |

In seed 814248160 the leader also keeps logging that it is "replacing that part" of its log, although it replaces nothing.

These cases failed as expected. [The list of known issues](../../docs/known-issues.md) describes each.

| Cases | What happens |
|---|---|
| `back-on-old-host-moved`, `back-on-old-host-snapshot` | **A slot is sold twice.** |
| `staging-volume-down-3`, `staging-volume-down-5`, `staging-volume-live-3-idle` | One wrong volume leaves the cluster without a majority, even once the right one is back. |
| `staging-of-one` | A cluster of one stops serving when its copy calls it. |
| `wipe-after-all-others-moved`, `proxies-empty-disk` | An empty disk does not rejoin. |
| `far-elections-160` | No write succeeds in 60 s. |
| `several-nodes-in-one-target`, `url-with-a-slash` | A stock client's calls fail. |

## What the records cover

The recorder's clients sent puts, deletes, ranges and nested transactions, serializable reads, and watches with progress reports. Its nodes were killed, paused, cut off, power-cut, rolled back, wiped and removed.
Their disks hung, filled, rotted and failed their fsyncs. The fault runner added moved directories, lying disks, lost votes, recoveries and old majorities that return.

Some faults behind known bugs are in no random run on real processes. Only their own cases have staging clusters, proxies, members that move under their names, an original that returns to its old machine, and removed members that lie.
No run here restored a real process with its memory, or used the adapters.

## Direct checks

These cover promises that no case judges. Each used real processes.

| Promise | What was done, and what happened |
|---|---|
| D43 | **This build opens the directories of `e089171`, and restores its backups.** That build wrote three clusters: three strict nodes, five relaxed ones, and five strict ones that were killed instead of stopped. Each had 50 sales, 20 MB of large values and 5,000 small keys. This build served and verified every directory, and restored each backup. The clusters of five also had trimmed logs, overwrites and deletes, and 5,229 rows were compared with their revisions. |
| D54 | `restore` was killed six times before its end, and so was `recover`. Each could be repeated, and the node then served every row. |
| D37, D59, D60 | With one disk of three nearly full, puts succeeded and one alarm was listed. With all three, puts were refused while reads and deletes were served. All resumed when room returned. |
| D69 | A new certificate between members applied in 2.0 s, a bad key was flagged, and the authority was replaced. None of 2,745 puts failed. |
| D71 | With idle connections flooding all three ports of a leader, 20 probes and 20 new clients were served, and a member rejoined. |
| D36 | Twenty watchers stopped reading during 300 MB of writes. The slowest put took 0.04 s. |
| B3, B10, B11, D37, D40, D45, D51, D72, D73, D75, D91, D92 | `core-plain-promises`, as in [an earlier check](outside-check-363cf64.md). Writes resumed 0.28 to 0.30 s after the leader was paused. |

## The promises

The numbers are those of [the saved list](promises-before-version-0.1.md). "Held" speaks only of the runs above. A promise that a known issue breaks counts as broken.

| Verdict | Promises | Evidence |
|---|---|---|
| **Broken, new** | D13, D18 | The flipped bit above. A corrupt state is not rebuilt, and a node exits although it could go on. |
| **Broken, new and known** | D17 | The same; `wipe-after-all-others-moved`, `proxies-empty-disk`, `far-elections-160` and the four staging cases. Also by design: the recorder needed `recover --adopt` four times. |
| **Broken, known** | B1, B4, B5, B14, B15, D4 | `back-on-old-host-*` sell an acknowledged slot again. They need a disk that returns to a machine from which it was moved. These promises held in every random run. |
| **Broken, known** | D6, D47 | `wipe-after-all-others-moved`, `proxies-empty-disk`, `staging-volume-*`. By the README's word, a relaxed cluster also waits if only a moved directory has its last writes. |
| **Broken, known** | D19 | `several-nodes-in-one-target`, `url-with-a-slash`. `record-go-*` and `etcdctl-by-url` held. |
| **Broken, known** | D44 | Simulator seed 814257754. In `staging-volume-down-3`, two members are told that they were removed. |
| **Given up** for B14 and B15 | D3 | Three rebooted nodes of five wait for a fourth, or for `recover --adopt`. |
| Held here, but **broken by the README's word** | B9 (a bad entry in every last segment), D11, D12, D49 (a last copy that has only a CRC), D16, D60 (a full follower), D24, D29 (a starved node), D42 (all members must be upgraded together), D46, D68 (a removed member that lies), D53 (a foreign, damaged state), D57 (a successor that cannot be reached) | See its known issues, its costs, and [what no system could promise](../../docs/guarantees.md#what-nothing-can-detect). |
| Held here, but limited by what no system could promise | B6, B13, D8, D10 | The recorder, the fault runner, `fork-erases-*` and `witness-*` |
| Held | B2, B7, B8, D1, D2, D21 to D23, D25, D27, D31 to D34, D66 | The recorder and the fault runner |
| Held | D5, D7, D15, D38, D41, D48, D52, D55, D58 | The same, and the cases of known bugs. The staging cases do not follow the documented rehearsal. |
| Held | D30 | The recorder's peak was 50% of `--memory-limit`, and that of `bulk-deletes-*` was 223 MiB of 256. The README lists an exception for a seed with lost values. |
| Held | B3, D37, D45, D59, D71, D91, D92 | The direct checks |
| Held in part | B10, B11, D36, D40, D43, D51, D54, D69, D72, D73, D75 | The direct checks. We counted no fsyncs and no watcher's memory, and tried no unknown format and no SIGHUP. |
| Held in part | D9, D14, D26, D35, D39, D50, D56, D61, D63 to D65, D67, D70, D74, D76 | Only as far as the scenarios and the cases of known bugs go |
| Held in part | D20 | Four comparisons with etcd found no difference. A key may have at most 1 KiB. |
| Held in part | B16 | `make faults`, on one machine |
| Not judged | B12, B17, B18, D93 to D95 | They need a large state or a quiet machine. The README says that B17 is missed. |
| Not judged | D28, D62, D77, D78 | No run timed a bystander of a greedy client, followed those steps, or ran the unit or the demo. |
| Not judged | D79 to D90 | They are about the library, which was met only through the server. The README lists an open bug of the adapters. |

This build also has bugs that others found, and that no run here met. Later commits fix them: [a damaged slot among equal values](../bugs/a-lost-list-cost-a-sound-blob-file.md) (D12),
[one more lost value after a million](../bugs/a-seed-with-too-many-lost-values-could-not-be-copied.md) (D12), [a foreign state in `recover`](../bugs/recover-took-a-state-for-another-clusters.md) (D53, in part),
[a slow node that stops the cluster](../bugs/a-backlog-looked-like-a-hung-disk.md) (D64), and [a witness that is ignored](../bugs/a-staging-cluster-gave-production-its-members.md) (D8).

## The seeds

`etcd-differential` 1314397960, `etcd-serial-order-whole-log` 693023323, `etcd-serial-order-relaxed` 695415385, `etcd-serial-order` 3570030027, `record-moves` 459581, `record-1-strict` 352667, `record-3-strict` 662337, `record-5-strict` 467297, `record-busy-strict` 822126, `record-costly-strict` 370986, `record-tight-strict` 594642, `record-1-relaxed` 310983, `record-3-relaxed` 884682, `record-5-relaxed` 207796, `record-busy-relaxed` 90723, `record-costly-relaxed` 855614, `record-tight-relaxed` 231576, `record-go-3` 282433, `record-go-5` 747753, `record-delayed-5-strict` 305531, `record-delayed-3-relaxed` 611329, `record-minority` 979378, `record-rollback-3-strict` 571263, `record-rollback-5-strict` 664562, `record-rollback-5-relaxed` 220226, `record-votes-5-strict` 818895, `record-votes-3-relaxed` 430481, `record-overload-strict` 51088, `record-overload-relaxed` 65307, `record-peak` 296723, `record-full-rate` 107798.
