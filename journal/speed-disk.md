# The main job's tail is the disk

**The problem.** At `5518475`, with the h2 front and mimalloc, `harbor` at 40,000/s had a p99 of 11 to
25 ms against a floor under 2.5.

**How we knew where.** The stage histograms put 2.7 of the 3.7 ms mean in `append`. Then we took the
disk away in steps, on a quiet 32-core VM. Each line is two runs of 5 s, in ms.

| | Disk MB/s | p50 | p99 |
|---|---|---|---|
| As it was | 1,064, 1,184 | 6.97, 3.84 | 24.3, 11.5 |
| No pre-writing of segments | 853, 863 | 5.92, 3.77 | 15.4, 11.4 |
| Direct log writes | 1,148, 1,171 | 6.43, 4.05 | 26.5, 15.0 |
| The state in memory | 699, 709 | 4.32, 3.28 | 9.9, 5.5 |
| That, and recycled segments | 361, 374 | 3.95, 3.04 | 8.8, 7.4 |
| Relaxed: no flush to wait for | 1,144, 1,119 | 2.46, 2.13 | 4.9, 3.5 |

The first run of each of the first five lines was on a busy host. A block trace then showed that this
disk serves one request at a time, in order. Five logs keep it busy by themselves, since each flushes
again as soon as it can, and whatever else is written stands in the same queue.

## What was in the queue

**Discards.** The file system is mounted with `discard`, and deleting one of RocksDB's files stopped
the disk for 10 to 12 ms. RocksDB paces its deletions by the file, and its C interface does not reach
the setting that would cut them up. So the janitor holds a second link to each file, and shaves it away
in 512 KiB pieces once RocksDB has let go (`c427189`). On the next machine, p99 went from 14.5 to 9.4
ms and p99.9 from 48 to 12 (one run each).

**Bursts.** Five nodes apply the same entries, so they fill their memtables at the same moment, and
wrote 1 GB/s between them for a third of the time. Runs of 20 s, with recycled segments:

| The state's writes | p50 | p99 | p99.9 |
|---|---|---|---|
| At most 384 MiB/s, in 128 KiB pieces | 3.77 | 13.6 | 16.6 |
| At most 128 MiB/s, 64 KiB pieces | 2.59 | 7.2 | 13.8 |
| Self-tuning from 100 MiB/s, 128 KiB pieces | 2.78 | 12.7 | 86 |
| Self-tuning from 100 MiB/s, 64 KiB pieces | 2.75 | 7.3 | 12.3 |

A fixed 128 MiB/s is as good, but would cap `harbor` near 47,000/s, and lower as the state grows. We
kept the self-tuning limit, resting at 128 (`5daedbb`).

**A wrong guess.** We first gave the self-tuning limit the old 384 as its ceiling, expecting it to
start there. It falls to a twentieth whenever it is idle, and climbs 5% in 100 ms: the cluster served
half the load. The number to choose is the floor.
