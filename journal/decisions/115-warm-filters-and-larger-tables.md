# 115. Every node keeps its filters cached, and tables grow with the state

## The problem

Only a leader looks up the keys of writes. A new one had no filter or index in any cache, and a node with cold caches had a p99 of 540 ms at 2 TB. There the filters take 1.5 GB, four times
the block cache. And 10 TB has about 5,000 tables of 64 MiB, of which 2,048 stay open.

## The options

| For the caches | Why it lost, or won |
|---|---|
| Followers look up every key that they apply | It would cost more than applying now does. Not built |
| They look up one key in 16 | It warms just what the load needs, but takes minutes, in reads of 4 KiB, and does nothing for a start. Not built |
| Pin the filters in the block cache | They do not fit |
| **Read the end of each table, at a start and every five minutes** | Filters and indexes lie there together, so it is one sequential read a table. It is bounded by `--memory-limit`, upper levels first |

If the page cache has no room for them, that reads up to 2 GiB in vain every five minutes, which is 7 MB/s.

| For the open tables | Why it lost, or won |
|---|---|
| Keep more open | Each holds memory that no budget counts, and a descriptor |
| Larger tables at each lower level | Every state would need more free space for a compaction |
| **Double their size whenever they could fill half of the open ones** | Nothing changes up to 2 TB. 10 TB has tables of 512 MiB. Old tables grow only as they are compacted |

## The figures

**Neither gain has been measured.** Tests show only that the ends of the tables are read, and that the tables grow. The case `latency` of `sparse-state` would show the former, and should decide whether it stays.

With ten million keys, on a busy machine, applying waited at most 1.7 ms for a snapshot and 0.9 ms for a checkpoint. It no longer [takes RocksDB's mutex for each batch](113-memtables-of-our-own.md), and a checkpoint
[no longer stops deletions](129-a-return-fetches-changed-rows.md). The 43 ms that it waited at 2 TB have not been measured again.
