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

[The ledger's page](../../docs/ledger.md#state-transfer) describes it. It rests on one invariant: *before a state is staged, each value that its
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

## What it removed

The streaming protocol and its choice of files, resumption within a file, checkpoints that outlive a restart, the counting of pinned bytes, the
donor in the identity with the rules for awaiting it, two inputs of the core, and the backup's own copying with its limit of 180,000 files.

## What is left

- Tables are copied whole, so a state of short values gains nothing, and needs room for two sets of tables.
- If the list of blob files is corrupt, no value is kept.
- Making a checkpoint pauses RocksDB's deletions, which holds up applying on the donor for about 30 ms at 2 TB, once for each try.
- Tombstones that come with the tables, for values that the receiver never had, stay until a file that covers them is rewritten.
