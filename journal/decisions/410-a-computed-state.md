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
