# 410. 2 TB is tested on a state that is computed when it is read

## The problem

The sparse states of [decision 66](066-testing-two-terabytes.md) flattered the store. Their values were holes, which no disk ever read. Five nodes shared their files by hard links, and so one page cache.
They had at most 350 million rows, and runs of seconds. A prototype without those faults showed a lone node refusing 19% of its writes from the 109th second on.

## Options

| | Verdict |
|---|---|
| Sparse states with all 1.2 billion rows | About 60 GB for each copy, and still no read of a value |
| A stand-in for `Disk` inside the node | RocksDB does not read through it, and the node would not be the one that ships |
| **Compute the old files in a FUSE server, with a mount for each node** | The node is unchanged, and each mount has its own page cache, which is charged to that node's cgroup |

RocksDB writes each table once. Every data block is then built again from its first key, compared byte for byte, and punched out. So a change of the tables' options stops the generator instead of misleading a run.
Rows, slots and tombstones come from the store's own encoders. Only RocksDB's block format is repeated, in `testing/perf/src/computed/table.rs`.

## What differs from the prototype

| | The prototype | Now | Why |
|---|---|---|---|
| Garbage | Every file 75% live | From 55% to 100% live | Under even overwrites, a file's live share decays from 1 to the share `u` at which it is rewritten, and its age is uniform. The mean `(1 - u) / -ln u` is 0.75 at `u` = 0.546. So the collector copies 1.2 bytes for each byte that it frees, and not 3 |
| The size | Grew by 26,000 keys a second | Level | The load deletes as many old keys as it sells slots |
| Which values die | Those of evenly chosen keys | The same, and those of the deleted keys | Keys are deleted in the order of their numbers, so that the checker needs one counter. Their values are scattered over all files. In the log's order they would empty whole files, which cost nothing to collect |
| The hash in a name | A permutation of 32 bits | Of as many bits as the count needs | Listing a block then takes the same time at any size, so the small state in CI runs the same code |
| Reads and the log | Never on one device | Reads of old files take their turn at the device's bandwidth | `--disk-half-duplex` lets them delay an fsync |
| Switches in the server | Read from variables | None | The graft writes `COMPARED`, as a node that has compared its rows would |

The deletes count among the writes, and 30% of all writes still put old keys. So claims, deletes and hot keys share the other 70% as 40 : 36 : 30.
Only the lower half of the old keys is ever deleted, and only the upper half is put, so that no put races a delete. Once that half is gone, as in a long run on 12 million keys, the oldest slots are deleted instead.

## What went with the sparse states

Their scenario also timed pages with a count, and how long a checkpoint holds up applying. [Their run log](../runs/sparse-state.md) has those figures. `steady` times only a cold start and a return.

## The first runs

These are of `208904f2`, on a 32-core VM that ran nothing else. The lone node had `--history-retention 30s --memory-limit 4GiB`. A failed write counts as 2 s, so every p99 is 2 s.

| Run | Minute | Median, ms | Read p99, ms | Failed/s | Debt, MB | Cores | Wrote, MB/s | Old reads/s: tables, slots, values | Stolen, ms |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 1 | 4.0 | 342 | 597 | 1,234 | 11.7 | 170 | 25,793, 5,074, 5,761 | 2,720 |
| | 2 | 47.6 | 8.8 | 4,195 | 1,425 | 12.3 | 197 | 24,549, 5,682, 7,121 | 1,290 |
| | 3 | 163.8 | 9.0 | 4,488 | 1,427 | 12.3 | 194 | 24,046, 5,748, 7,157 | 890 |
| 2 | 1 | 3.8 | 363 | 597 | 1,242 | 11.7 | 167 | 25,857, 5,080, 5,720 | 1,460 |
| | 2 | 11.6 | 7.7 | 5,405 | 1,484 | 12.5 | 194 | 23,689, 5,541, 7,013 | 1,150 |
| | 3 | 88.1 | 9.5 | 5,047 | 1,458 | 12.6 | 208 | 24,321, 5,719, 7,123 | 1,620 |
| 3 | 1 | 3.7 | 354 | 561 | 1,158 | 11.6 | 170 | 25,897, 5,060, 5,732 | 1,050 |
| | 2 | 17.0 | 8.3 | 3,917 | 1,475 | 12.3 | 200 | 24,475, 5,620, 7,112 | 470 |
| | 3 | 190.5 | 9.9 | 4,366 | 1,446 | 12.7 | 221 | 25,567, 5,792, 7,196 | 320 |

The prototype's guess was that a natural spread of garbage would let the present collector keep up. It does not, once the load also deletes: the debt reaches its limit about 30 s after the history has filled.
The deletes also double the reads of rows, from 13,500 a second.

Five nodes ran for 20 s. Their medians were 39.4, 16.4 and 13.2 ms, and 124,584, 85,983 and 77,272 of about 803,000 writes failed. They used only 13.8 cores, so the machine's 32 were not the limit.
The first run's sender was late.

The main job on an empty store ran in turn with `5eeee02e`, for 8 s on fast disks. The new rules and the hash in each entry cost nothing that shows.

| p50 / p99, ms | Run 1 | Run 2 | Run 3 | CPU for a write, µs |
|---|---|---|---|---|
| `5eeee02e` | 2.04 / 3.49 | 2.10 / 3.44 | 2.11 / 3.92 | 377 to 378 |
| `208904f2` | 1.94 / 2.88 | 2.02 / 3.06 | 2.69 / 6.91, with 12.8 s stolen and a late sender | 374 to 377 |
| PostgreSQL | 4.22 / 21.89 | 4.13 / 8.83 | 4.38 / 8.96 | 228 to 286 |

## What the bed still lacks

- The load begins at its full rate on empty caches. That is probably why 35,000 writes fail in the first minute, and it may explain many of the five nodes' failures. `--unjudged-minutes` leaves such minutes out of the p99, but not out of the refusals. `--load '--warm-up 30'` leaves them out of both.
- A cluster of version 11 loses the state's counts in the graft, so an earlier program would begin by counting all rows. That was not run.
- Nothing is pinned to cores.

## What went wrong

The first generator found each block's end from the length with which a compressed block begins. RocksDB stores a block plain if compression gains under an eighth, and such a block stopped it after ten minutes. It now repeats RocksDB's rule for ending a block.
