# 502. Misses wait in line, and what is still slow at 2 TB

## Why the lone node had become slower

It went from 3.3 / 8.3 ms at `cdb79592` to 8.6 / 24. The suspects were the second pool for misses, and a generated state that compacts from its first second.
Both were switched off in turn, in one build and on one state. Each cell is one run of 8 s at 25,000 writes/s on 15 cores, with RocksDB's lookups and under 0.3 s stolen. It has p50 / p99 in ms, and the node's cores.

| | With the second pool | Each worker waits for its own reads |
|---|---|---|
| Compacting | 2.08 / 6.9, 6.4 | 2.14 / 9.4, 6.4 |
| Not compacting | 1.40 / 5.8, 5.9 | 1.40 / 5.6, 5.9 |

**It was the compaction, and the second pool does no harm.** A real node compacts, so the earlier figure had flattered it. The bed had to compute every block that a compaction read, on cores that were nearly full already.
With [resident tables](500-resident-tables.md) and the change below, the first cell became 1.18 / 5.0 on 5.5 cores, on the same bed.

## One thread takes the misses

The first pass starts the reads of a batch's misses, and handed each batch to a thread of its own. That thread was woken, slept until the reads had ended, and was woken again, with cold caches each time.
But those reads end about in the order in which they began. So a batch now waits in line, and gets its own thread only after 0.4 ms. The driver looks at the line in each round, so a read that hangs holds up no other batch.

| µs for each write, at 40,000/s on 150 million keys with 2.5 GiB of memory | A thread for each batch | In line |
|---|---|---|
| The first pass | 17.7 | 18.3 |
| The second pass | 20.5 | 13.1 |
| A write's p50 / p99, ms, and the time stolen | 1.36 / 6.3, 0.1 s | 1.59 / 6.6, 3.1 s |

A write of a new key now takes about 14 µs, and a miss about 47. Reclaiming pages in the full cgroup was 1 µs of each write. The two runs do not show whether the line costs latency.
**A write can still wait for another's read:** for the slowest of its own batch, and for 0.4 ms behind earlier ones.

| Not built | Why |
|---|---|
| io_uring, with one pass | It would save the second search and the hand-over, about 8 µs a write or a third of a core. Docker forbids it by default, so both ways would stay. On FUSE it blocks a kernel thread for each read, so the bed could not show its gain |
| Direct reads | 4 µs less for each read. But resident tables have no other cache of rows than the kernel's |
| Two reads for a cold value | Nothing was found beyond the six designs of [decision 451](451-a-cold-value.md). No write of `steady` waits for a slot. **That target is still missed** |

## Where the time now goes

These runs are from a 32-core AMD VM that ran nothing else, at 40,000 writes/s on a lone node. The bed [stored its rows](501-a-bed-that-stores-its-rows.md), but still had only one polling thread.
Each is one run, with at most 0.7 s stolen in a minute.

| | p50 / p99, ms | The node's cores |
|---|---|---|
| 2 TB before, on the computing bed ([the earlier runs](../runs/where-the-time-goes.md)) | 8.6 / 24 | 13 |
| 2 TB with RocksDB's lookups and a thread for each batch, for 10 s | 3.06 / 6.4 | 11.5 |
| 2 TB, not compacting, for 10 s | 2.25 / 5.2 | 7.6 |
| 2 TB with 30 s of history, the first minute, in which the bed fell behind | 6.5 / 569 | 7.3 |
| The same run's second minute | 2.7 / 7.8 | 9.2 |
| 12 million keys, for 10 s | 2.10 / 5.3 | 7.3 |

**The budget is still missed, but so it is on the small state.** Most of the gain in latency is the bed's. The node's gain is 2 to 4 cores. The one run of five nodes fell into the bed's fault, and refused a third of its writes.

On 15 cores of a Xeon VM, with 150 million keys in 2.5 GiB so that nearly every old row misses, three runs of 14 s took 1.03 / 3.5, 1.16 / 4.5 and 0.99 / 4.1.
In the first, a write near the p99 spent 0.9 ms before its ordering, and 1.3 ms in the log.
At 2 TB on the computing bed, which fills those 15 cores, 90 s took 5.5 / 18 with a late sender. The node took 6.1 cores and 2,972 MiB, and its lookups 37 µs a write.

What remains to do:

- **Compaction takes 0.7 to 1.8 cores on every node,** and reads and writes about 100 MB/s. It was not changed.
- A read of an old value sleeps three times, and takes about 115 µs of CPU time. An eighth of that opens files, since these machines allow too few descriptors to keep them open.
- A lone node's client threads take 2.3 to 2.9 cores, which is more than its lookups now.
