# An attack on collection, on reads that do not wait, and on restores

A tester who had not written them read and ran [the collector's rounds](../decisions/450-collecting-in-rounds.md), `without_waiting` and the new filters, and [restores as a fetch](../decisions/470-objects-lie-behind-the-disk.md).
No write was lost, and no answer was wrong. The machine was crowded, so no time here is a benchmark. The new cases are in `testing/outside/cases/collection.py`.

## What held

| Attack | Result |
|---|---|
| Three nodes with 1 s of history and segments of 2 MiB overwrite 50 MB at 25 MB/s. Kills and power cuts on ext4, flipped blob files, and disks with 1 to 60 MB free | Two runs, 5.7 GB and 37 faults. Every value was right on every node. |
| The same load, with backups in a chain and bases in an archive, each restored and read | All were right. |
| A chain of twelve backups under that load. Every second base had a blob file flipped, cut or deleted | All were right, and stayed between 67 and 86 MB. |
| 256 MiB, 256 descriptors, an archive, and no direct I/O | A peak of 88 MiB. A lone node with a million keys, overloaded, took 178 MiB. |
| 128 descriptors, used up by connections or lowered under a running collector | Nodes reopened their state, and went on by themselves. A node needs about 90 for itself. |
| 450,000 sold slots, a block cache of a few MiB, and the page cache emptied 20 times a second | 34,000 claims of sold slots lost, and 8,000 reads and as many counts were right. |
| Each file of a backup flipped, zeroed, cut, deleted, grown or swapped | 103 restores were refused. Seven had only garbage or an end damaged, and were right. |
| A restore with 64 descriptors, and onto disks that are too small | It works, or says that it lacks room and succeeds once there is some. |

**A read that gives up cannot pass for an absent key.** In RocksDB 11.12, a lookup or an iterator that lacks a table, an index or a block ends with an error, and a filter that is missing lets the key through. Each such error passes `fail_read`, which counts it as a miss, and the result is then discarded.
RocksDB's `MultiGet` differs: it turns a table that is not open into a success. The store does not use it, and must not do so on the block cache's tier.

## What broke

- [A restore outgrew the node's memory](../bugs/a-restore-outgrew-the-nodes-memory.md).
- [A restore blamed a checksum for any fault](../bugs/a-restore-blamed-a-checksum-for-any-fault.md).
- [A disk without a size got no base](../bugs/a-disk-without-a-size-got-no-base.md).

`mixed-walk` failed with the seed 1024401999, and **the case was wrong**. It let the old `verify` check a seed that the new `recover` had made, although [the manual](../../docs/operating.md#upgrading) says that there is no way back from that.
It now requires that the old `verify` refuses such a seed only for its version, and changes nothing, and then runs the new program's command. It draws the same numbers as before.

## What is slower

- **A restore of short values** took 1.58 s against 0.97 s, and 4.3 s of CPU against 1.8 s. The profile is flat: no function has over 8%. Each value is listed twice, looked up and hashed, and each list reads its whole file of slots. Nothing was changed.
- **A node of 256 MiB with a million cold keys** on tmpfs took a tenth more CPU than before at 3,000 writes/s. Overloaded, it served 3,700 a second against 5,700. That is one pair of runs. tmpfs never reads without waiting, so each miss is tried twice there, but we did not show that this is the cause.

## What was not tried

- States beyond 1.5 GB. So the limit on debt never rose, the block cache never grew, and no more than some hundred blob files were open.
- A file system that opens a file for direct I/O and then refuses the reads or writes.
- A read that must not wait, of a table that is not open, except by chance after a restart.
- A real object store, and the rescue's search for lost values, which was only read.
- `make stored-fuzz` under libFuzzer. Its checks ran on a million random mutations of a real listing.
