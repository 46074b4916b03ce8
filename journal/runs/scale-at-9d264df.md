# What was known about scale at `9d264df`

Tidemark is designed for 2 TB a node. We have run servers on 2 TB of *sparse* values, which take no disk, with up to 350 million real
rows. The largest state of real values was 10 GB. This page says what was measured, what was scaled and what is only estimated.
**Only the first section was measured with the present design.** The other runs acknowledged a write after one fsync and not two, applied to RocksDB's own memtables, and
paced background work at a fixed rate. [The README](../../README.md#results) has the present latencies, with a small state.

## What grows with the state

These states have real rows and files over sparse values of 11 KB. A real 2 TB has as many blob files, and 1.2 billion rows. Five nodes read their old rows from one virtual disk, and wrote to memory.
`scripts/measure-scale` repeats the runs and draws the plot. The last two columns are extrapolated in proportion to the files, or for a return to the rows.

| Cost | 20 GB | 200 GB | 2 TB | A real 2 TB | A real 10 TB |
|---|---|---|---|---|---|
| Rows, millions | 1.8 | 18 | 180 | 1,200 | 6,000 |
| Blob files | 558 | 3,974 | 39,734 | 40,000 | 200,000 |
| Opening with warm caches, ms | 27 | 108 | 459 | 460 | 2,300 |
| Voting and serving after a start with cold tables, s | | | 0.5 and 0.75 | The same | 2.5 and 3.8 |
| A snapshot of one entry, ms | 16 | 19 | 29 to 72 | The same | 150 to 360 |
| A checkpoint, ms | 22 | 18 | 36 to 68 | The same | 180 to 340 |
| The start of a transfer or a backup, ms | 20 | 22 | 45 to 64 | The same | 230 to 320 |
| The longest that applying waits for one of those, ms | 0.7 | 0.8 | 7.9 | The same | 40, which would be a miss |
| The pause after the leader is killed, with [another mechanism](../decisions/156-a-killed-leader-with-full-caches.md), ms | 15 | 17 | 10 to 21 | Not known | Not known |
| The leader's memory after 6 s of load, MiB | 374 | 607 | 827 | Within the limit | Not known |
| A node's open files | 1,249 | 2,175 | 2,258 | About 2,900 | At most about 4,300 |
| A return that has missed 60 MB, s | | | 11 | About 70 | About 360 |

**The budget has not been shown to hold with old keys and cold caches.** At 40,000 writes/s every request was served and no answer was wrong, but the p99 was 16, 58, and 19 to 55 ms.
The host stole 17 to 45 s of the cores' time from each of those runs, and the load's sender was late. The best such run, with 118 million rows, had 9 ms, and one with 1.2 million had 2.5 ms.

![Each cost against the size of the state, on a busy host](sparse-state.svg)

## A node with 2 TB

The scenario [`sparse-state`](../../docs/benchmarks.md#measuring-it-yourself) generates a state whose rows, indexes, checksums and 40,000 blob files are real, and whose old
values are zeroes. A real ledger of 2 TB has 1.2 billion rows. Our disks held 220 or 350 million, so the values were made longer. Every generated blob
file is full, whereas years of overwrites can leave up to four times as many.
[The journal](sparse-state.md) has every size from 2 GB up. No answer was wrong.

| At 2 TB | Target | Measured | Does it grow with the state? |
|---|---|---|---|
| Voting after a cold start | 1 s | 0.5 s on eleven cores, and 0.7 to 0.9 s on eight | Yes, by about 15 ms for each 1,000 blob files |
| Serving after a cold start | 5 s | 0.8 to 1.3 s | Yes, likewise. A slow disk adds to it, as the table below says |
| Peak memory | 2 GiB | 1.0 GiB | Until the block cache is full, and then by about 1 KB for each blob file |
| The longest stall that a client saw, with snapshots, the scrub and the collector running | 10 ms | 17 to 24 ms at 12,000 writes/s, and 32 ms at 40,000. That is a miss | We cannot tell. With 2 and 20 GB it was 5 to 47 ms |
| The p99 of writes when no old row is cached, at 2,000 writes/s | 5 ms | 2.8 ms, beside 1.1 ms for a bare fsync | Hardly |
| The p99 at 40,000 writes/s, on new and hot keys | 5 ms | 8.8 ms at best, beside 2.3 ms for a bare fsync. That is a miss | Hardly, at 12,000 writes/s |
| The same with 30% of writes and half of reads on old keys | 5 ms | 10.4 ms at best, beside 2.6 ms. That is a miss | Yes, until no old row is cached |

The latencies are those of a cluster of one, which stands for a node with a disk of its own. The machines were noisy, and at 40,000 writes/s the load generator was
itself late. So **the budget has not been shown to hold at 2 TB**, although every write in the last runs was served. Reading a sparse value costs the disk nothing, and no run lasted more than a few minutes.

![Each cost against the size of the state, on an 8-core VM](plots/sparse-state.svg)

## Real values, up to 10 GB

The [large scenarios](../../docs/benchmarks.md#measuring-it-yourself) ran five strict nodes and the load on one 32-core VM with one disk, at 40,000
writes/s. No answer was wrong.
[The journal](scale-summary.md) has each run, with its commit and its plot.

- **Restart meets its target of 30 s.** A node with 50 GB of log, a torn tail and a cold cache acknowledged writes after 0.2 s.
- **The memory limit holds,** at 2 GiB and at 512 MiB, under overload and with a frozen follower.
- **Trimming meets the budget, except in its worst second.** While 60 million entries were trimmed, the p99 was 4.3 ms. The p99
  of the worst second was 100 ms against a target of 25 ms, and those stalls are unexplained.
- **Catching up by log met the 5 ms target in two runs of four.**
- **Catching up by a transfer works under full load, but misses the target.** In the latest run, the p99 [was 10.9 ms](../decisions/065-catch-up-by-value.md#measurements)
  while one follower caught up and another was rebuilt. Under overwrites of cold keys it was 187 ms, and about as high with no transfer running.
- **A state twelve times larger than RAM is served, but misses the target,** with a p99 of 10 ms. At seven times it was met.
  The largest of those states was 6 GB. A state of 10 GB had a p99 of 97 ms, with an earlier storage format.
  A later build served 40,000 writes/s at twelve times, on a machine that was [too busy to judge its latency](sparse-state.md#a-state-twelve-times-the-memory).

On a scale model with 3.4 GB of values, garbage collection kept up with 40,000 overwrites/s, both uniform and skewed. Garbage
levelled off at 0.40 of the live values, where the bound is a third, and the number of files levelled off too. The excess is the
collector's [debt](../../docs/design.md#a-value-is-written-once) and the garbage since the last snapshot, neither of which grows with the state.
[The journal](../decisions/062-collection-debt.md) has those runs, and what collection costs in latency.

## Why they miss

In those runs, five logs write 360 MB/s to one virtual disk, which serves one request at a time. After about 25 GB, that disk
at times takes no more than 480 MB/s. A transfer adds its reads and writes to the same queue. While the disk is fast, that adds
2 or 3 ms to the p99. When it is slow, writes back up and some are refused.

[The scheduler](../../docs/design.md#background-work) slows a transfer when the log's fsyncs suffer, which makes the transfer last longer. Its gain has been measured [only with a small state](batches-hops-and-the-scheduler-alone.md).
A fixed rate gained [between nothing](five-machines.md#replacing-a-follower-paced-and-not) and [270 ms](../decisions/065-catch-up-by-value.md#measurements) at p99.

## Sizing a 2 TB node

At 1.7 KB a write, 40,000 writes/s are 68 MB/s, and 2 TB are 1.2 billion keys. A figure that is *scaled* was measured with 350 million keys of 26 bytes, and
multiplied. One that is *estimated* is arithmetic from smaller runs. They are a starting point for a trial, and not a promise.

| Resource | Figure | Reason |
|---|---|---|
| Disk | 2.8 TB, plus the log | Garbage adds a third. Scaled: the rows took 28 bytes each, or 34 GB, before each got a hash of 8 bytes, and the indexes of the blob files 24 bytes a value, or 39 GB. |
| Memory | 8 GiB, of which 2 GiB as `--memory-limit` | Scaled: filters and indexes take 1.7 GB, and should stay in the page cache. We ran 350 million keys in 4 GiB. More memory caches more rows, and 40 GiB would hold them all. |
| Cores | 8 or more | Measured: a lone node that served all clients took 4.8 cores at 40,000 writes/s, and 6.4 on old keys. |
| Reads | 30,000 IOPS, and 70,000 at worst | Estimated: an old row takes one read, and its value two more. The first figure has 30% of writes and half of reads on old keys, and the second has all. |
| Reads after a start | 1.7 GB | Scaled: a node reads every table's filter and index when it starts. That takes about a second at 2 GB/s, but over ten at 150 MiB/s, and requests that need those tables wait. |
| Writes | 6,000 IOPS and 1,200 fsyncs a second | Estimated: this is a fifth of what five nodes asked of one disk. |
| Write bandwidth | 250 MB/s | Measured at 2 TB, with garbage at its bound: 150 MB/s, and 205 MB/s on old keys. Both include the log and the collector. |
| Read bandwidth | 300 MB/s | Estimated: the collector reads what it writes and what it frees, which is up to 200 MB/s. Each read of an old key adds 4 KiB. |
| One pass of the scrub | 12 hours, at 65 MB/s | By default its rate follows the size of the state. It is slower if the log's fsyncs suffer. |
| Replacing a node | 2 to 5 hours | Estimated: 2 TB of live values take 2.7 hours at 200 MiB/s, or 1.1 hours at the 500 MB/s of [a small rebuild without load](../decisions/130-the-rate-of-a-copy.md), and the writes of those hours add up to half as much again. The node keeps only the log of the last minutes. On busy machines, transfers of one file at a time reached only [34 to 157 MB/s](fault-checks.md#on-separate-machines). |
| A node that was away for longer than the log | The live values and rows that it missed, and one to six minutes | Scaled: it reads its `.slots` files, and both ends read the rows of [the tables that compaction has replaced](../../docs/design.md#catching-up) meanwhile. The disk needs room for what it missed, and for the log of that time. |
