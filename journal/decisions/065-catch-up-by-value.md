# 65. A state is transferred by value

## The problem

A node that fell behind the log copied the files of a peer's checkpoint. Blob files differ between nodes, so that meant the whole state,
whatever the node had missed. [Decision 46](046-catch-up-at-scale.md) measured the consequences in scale models, and
[decision 54](054-a-full-node-keeps-its-state.md) added the last.

- A day away, or one flipped bit in a table, cost 2 TB.
- A change of donor started over, so the replica had rules for how long to wait for a silent one.
- The donor kept the checkpoint's files for hours, and the receiver kept the log for as long: about 1.5 TB at Harborline's rate.
- A transfer from a tight disk under overwrites did not end.
- The receiver needed room for two states, and otherwise waited for an operator.

## The design

[The ledger's page](../../docs/design.md#catching-up) describes it. It rests on one invariant: *before a state is staged, each value that its
donor lists for those very rows has been found in a linked file, with the same id, length and checksum.* The hours of copying before that
only fill a cache. So they need no rule about which donor gave what, or about what was collected meanwhile.

These choices were compared by reasoning. Only the chosen ones were built.

| The question | Chosen | Not chosen |
|---|---|---|
| Which come first, the rows or the values? | The values | With the rows first, a node could apply at once and fetch values as a repair, and nothing would be pinned. But it would hold a state with terabytes missing, which readiness, promotion, `recover` and backups must all know about. An operator who replaced one disk after another would lose data. A backup has no log to follow, and would need a second mechanism |
| How does the receiver know what it has? | It compares its slots with the donor's list | Decision 46 argued that old values need no comparing, and found the garbage by a scan of the rows. That needs a set of all live ids, which does not fit in memory, and it trusts the old files blindly |
| What becomes of old values that are garbage by now? | They get tombstones in the new tables | Rewriting their files during the transfer would keep the donor's pin for hours |
| What carries it? | Requests that can be repeated, six at a time | A stream needs rules for resuming. Requests let one piece of code serve transfers, backups and tests without sockets |
| How does a tight disk heal? | It drops the values that committed entries have replaced, and keeps its rows and all else | Discarding the old state once its files are linked is simpler, but is the deletion that decision 54 removed. Punching holes frees little, since most values are smaller than a block |
| What bounds the receiver's log? | It drops what the donor's snapshot covers, as far as a skip would be safe | Taking no entries during the copy would leave the cluster a voter short for hours |

**Pruning has a cost that we accept.** If every donor is destroyed between the pruning and the installation, the old state is no longer a whole
copy of any revision: the keys that were overwritten or deleted since cannot be read. No design avoids that on a disk without room for both
versions. So a node prunes only when the next file would take from its reserve, only if the new state can fit at all, and only after it has read
the donor's tables. That last rule costs a second copy of the tables' bytes.

**A checksum cannot tell two histories apart** ([decision 53](053-a-crc-is-not-an-identity.md)), so values are kept only within one cluster. There an id
names one value, in relaxed mode too, since a lost index is never given to another write. The mirror is named after the node's disk id, which
changes when a disk leaves its history, and a backup compares cluster ids.

## How it was tested

Somebody who did not write it wrote `crates/store/src/tests/transfer/`. It has a story for each cost and each fault, and a model in which four real
stores take turns to fall behind and to fetch a state, under random faults. The model runs 24 seeds, and `TRANSFER_SEEDS=500` runs more.
Reading the code and running those tests found six faults.

| The fault | Found by |
|---|---|
| A node that left its cluster kept `damaged/`, and its next fetch took values from there. **With values that end in their own CRC, it installed wrong ones** | Reading, then a story |
| Pruning held every old file until its last, so it freed nothing while it ran | Reading, then three stories |
| The donors' turns began again with each file, so the first donor gave more than its share | A story |
| A donor checked a suspect table against the state that had replaced it, and failed that sound state | The model |
| A snapshot that was asked for while every memtable was full failed the state. This was older than the transfer | The model |
| A fetch could leave less room than pruning needs to rewrite one file, and then never went on | The model, in 2 of 500 seeds |

We then put 30 bugs into the code by hand, one at a time. The tests caught 28. One more needed a new story, and the last changes nothing.

| The bug | Stories that fail | The model's 24 seeds | Other tests |
|---|---|---|---|
| A kept value's length and checksum are not compared | 1 | | |
| A file is kept although it lacks a live value | 2 | | |
| A file is kept although it is short | 1, added for it | Fail | |
| A fetched file is not compared with the checkpoint's list | 1 | | |
| A kept file's entries may overlap the next file's | 1, added for it | | |
| Garbage in kept files gets no tombstones | 2 | Fail | |
| Garbage in kept files is not counted | 3 | Fail | |
| The record of lost values is not carried over | 1 | | |
| The mirror's list is not saved | 3 | | |
| The plan's history is ignored | 1 | | |
| `damaged/` is not used | 1 | | |
| A donor's value is not verified | 1 | Fail | |
| A further donor is believed when it has collected a value | 1 | | |
| The checkpoint's position is not checked | 1 | | |
| The first step goes on although it does not gain on the writes | 1 | | |
| A checkpoint pins no values | 2 | | |
| A donor lists values although it has collected beyond the horizon | 1 | Fail | |
| A donor leaves out the values that were replaced after the horizon | 1 | Fail | |
| Pruning drops a live value | 3 | Fail | |
| Pruning is not recorded at all | 3 | Fail | |
| Pruning writes no `PRUNED` file | 1 | Fail | The power cuts |
| Pruning deletes a file before it has saved the list | 1 | | The power cuts |
| A pruned state is a donor | 1 | Fail | |
| A node prunes although it has room | At least 1 | Fail | |
| A node prunes before it has read the donor's tables | 1 | | |
| A node prunes for a state that can never fit | 1 | | |
| The new `MANIFEST` and `CURRENT` are not synced | Not run | Not run | The power cuts |
| The directory is not synced after `PRUNED` is written | Not run | Not run | **None.** Saving the list syncs it again before anything depends on it |
| A backup uses a base from another cluster | Not run | Not run | `by_value.rs` |
| A node drops no log while it fetches | Not run | Not run | `by_value.rs` |

The simulator has the mutant `FollowFetchTooFar`, which drops more log than is safe. Nothing checks a donor's list against its rows, so a donor
that leaves a live value out of its list would make a receiver lack that value, or prune it.

## Measurements

These are single runs of five nodes that share one disk, at `34989172` on a 32-core AMD VM unless they say otherwise. No answer was wrong. Latencies are
the p50 / p99 in ms of the writes that were answered.

| The scenario | What was sent | Time | Latency meanwhile |
|---|---|---|---|
| `return`: a node with 2 GB of values was away for 15 s of 40,000 writes/s | 796 MB, for 727 MB of live values that it missed and 97 MB of tables and slots. Beyond those, that is 0.96 times what it missed, since lists are smaller than `.slots` files | 5.2 s | The load had stopped |
| `catch-up` at 40,000 writes/s: one follower returns by log, and later by transfer while another starts on an empty disk | | 16 s for both transfers | 3.6 / 10.9, **a miss** |
| The same without the throttle | | 16 s | 4.3 / 285 |
| `transfer` at 40,000 writes/s over 2 GB of cold keys: the receiver crashes, and its first donor dies for good | 3.6 GB, or 0.91 times the size of the state. The receiver's log never exceeded 374 MB | 34 s | 9.9 / 187, **a miss**, and 0.1% of writes refused |
| Three disks that are 85% full, and half of the values overwritten. This is the test in `by_value.rs` | 285.6 MB for 285.2 MB missed | | |
| A return to 500 GB of sparse values with 80 million rows, at 10,000 writes/s on a very busy machine | 3.3 GB, nearly all of it tables and lists | 41 s | Not usable |
| The same with 2 TB and 300 million rows, on a machine that also ran the test suite | 11.5 GB | 98 s | 1.7 / 25 |
| The same at 40,000 writes/s, on the quiet VM | The run ended with an error after 120 s, whose text we did not keep. A full disk is our guess, which [smaller runs](../runs/return-to-a-sparse-state.md) support | | 5.2 / 375 |

The latency under `transfer` is not the transfer's alone. The load of `return` is the same, and had 32 / 207 with no transfer running. Five nodes that
overwrite cold keys, and so all collect garbage, probably need more than that one disk gives. We did not confirm that.

## What it removed

The streaming protocol and its choice of files, resumption within a file, checkpoints that outlive a restart, the counting of pinned bytes, the
donor in the identity with the rules for awaiting it, two inputs of the core, and the backup's own copying with its limit of 180,000 files.

## What is left

- Tables are copied whole, so a state of short values gains nothing, and needs room for two sets of tables.
- If the list of blob files is corrupt, no value is kept.
- Making a checkpoint pauses RocksDB's deletions, which holds up applying on the donor for about 30 ms at 2 TB, once for each try.
- Tombstones that come with the tables, for values that the receiver never had, stay until a file that covers them is rewritten.

**Later.** Pruning [was removed](../bugs/pruning-spoiled-the-last-copy.md). A node without room keeps its whole state.
