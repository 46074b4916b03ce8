# An attack on the merge of tables, and on cached values

A tester who wrote none of it tried decisions [620](../decisions/620-a-return-merges-its-tables.md), [640](../decisions/640-values-that-are-read-stay-cached.md), [650](../decisions/650-the-longest-wait-at-the-peak.md) and the disk of [610](../decisions/610-the-tail-under-collection.md). No write was lost, and no answer was wrong.

## What broke

[A return kept a table that RocksDB cannot open](../bugs/a-return-kept-a-table-that-rocksdb-cannot-open.md). It is fixed.

## What held

Three real nodes had 250,000 fixed keys and up to 60,000 changing ones, some of 16 KB, in 6 to 17 tables. One client overwrote, deleted, deleted ranges and leased throughout.
After each return, every node's changing rows, lookups and counts were compared with that client's record, and leased rows among the nodes. The fixed keys were compared at the end.
A wrong merge would mostly show as a copy of all tables, so those were counted too.

| Returns | Variant | Copies |
|---|---|---|
| 23 | This build, with 27 kills at either end | 0 |
| 37 | `5eeee02e` as donor, as receiver, and mixed at random with 25 kills | 0 |
| 29 | The first tables were written by `e78b4e9b` or `e089171` | 0 |
| 29 | A limit of 256 open files, or 25 to 60 MB of free disk | 0 |
| 19 | A flipped bit in a table, its slots or its values, or a table cut short | 5 |

- **Cold ranges on ext4.** Of 24,000 values in about 76 files, 60 had a flipped bit, and the page cache was emptied every 2 s. A lone node refused 239 ranges, each of which had such a value, and answered 2,102 rightly. One of three, which also had bad slots and a cut file, answered all 2,184 rightly.
- **Memory.** With 1.2 million keys of 242 bytes, ranges, overwrites and a return, no node passed 100 MiB. That was so under `--memory-limit 256MiB`, and in a cgroup of 400 MiB that the page cache filled.
- **Small resident states** passed `rows-through-{crashes,mends,returns}`, and the three cases that delete keys on a full disk.
- **By reading.** The merge orders runs as RocksDB's lookups do, which ingested tables keep too. It refuses every kind of record but puts and deletes. A blob that is both replaced and referred to spoils its file's sum, so that file is listed.
- **The changed disk** belongs to the benchmarks, and never loses power. The disks of the fault tests did not change.

The changed tests are as strict as before. Those of resident tables lost only the checks of the threshold that was removed.

## What was not tried

States beyond a few hundred MB, power cuts during a return, a node whose own memory was near its limit, and the second client thread of a small machine.
