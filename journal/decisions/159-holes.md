# 159. Scans jump over what large deletes have emptied

## The problem

A ledger that deletes its oldest voyages lists the others from the start of their prefix. That scan stepped over every tombstone and every row beneath it, of which there are 30,000 more each second.
In a large state RocksDB would keep millions in its upper levels.

## The options

| Option | Why it lost, or won |
|---|---|
| RocksDB's collector that marks tables with many deletions | It would also mark those with the collector's deletions of blob tombstones, and so cost the main job. Not built |
| A compaction after each delete | Each would pull in all of level 0. Not built |
| A range tombstone after the sweep | Returns and rescues would have to learn of it. Not built |
| **Remember the emptied spans in memory, jump over them, and compact 32 at a time** | Applying pays one binary search for each put, and nothing while there is no hole |

## The figures

`tidemark-perf scenario retention --seconds 16`: five nodes on tmpfs and 20 cores, with `harbor` at 40,000 writes/s and 30,000 more keys put in each second. Each row is one run.
The host took so much time from the cores that the writes' latencies say little, and in the first pair the sender was late.

| Case | Stolen, s | Writes, p50 / p99 ms | A delete of 30,000, ms | First page with its count, in each half, ms |
|---|---:|---|---:|---|
| Nothing is deleted | 95 | 7.4 / 33 | | 13, 22 |
| Deleting, with holes | 62 | 5.8 / 22 | 31 | 22, 41 |
| Deleting, without holes or [160](160-long-keys.md) | 9 | 2.4 / 10 | 23 | 20, 155 |
| Deleting, with holes, and profiled for 3 s | 28 | 4.3 / 14 | 34 | 18, 40 |
| Nothing is deleted, for 8 s | 77 | 12 / 31 | | 18, 22 |
| Deleting, with holes, likewise | 101 | 13 / 39 | 1,470 | 15, 60 |
| Nothing is deleted, likewise | 82 | 12 / 32 | | 19, 21 |

Most of what is left of a page is the count's pass over the memtables, which is bounded by their size.
So the page misses its 10 ms, and neither the main job's budget nor level space has been shown: over so few seconds the state still grew by 7 to 26%.

In the last three runs the host took a third of all cores. Why the deletes were so slow there is not known. By arithmetic the sweep, with four batches under way, fell behind at such latencies.
It has since been given four for each open clear, up to sixteen, which was not timed.
