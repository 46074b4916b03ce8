# 18. The main job's tail is the disk

**Superseded by [decision 19](019-ledger-write-once.md):** its tuning of RocksDB's blob files no longer applies.

This page ends at `e3d8678`. [Writing each value once](019-ledger-write-once.md) replaced the blob files, and
[the next page](020-speed-tail.md) found that much of the tail was not the disk after all.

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

## Longer runs

Twenty seconds had flattered us. Over 30 s, a large compaction lets the self-tuning limit climb, and
p99 was 28 ms. Runs of 24 s after 6 s of warming up, one each:

| | p50 | p99 | p99.9 |
|---|---|---|---|
| `5daedbb` | 2.85 | 28.2 | 52 |
| Merge 8 level-0 files, not 4 | 3.15 | 45.3 | 206 |
| That, and rewrite the oldest 10% of blob files, not 25% | 2.67 | 7.0 | 39 |
| That, and a random memtable size on each node (`a3a73fd`) | 2.50 | 6.7 | 12 |
| That, with a fixed 150 MiB/s | 2.22 | 5.2 | 8.8 |
| That, with a fixed 120 MiB/s | 2.42 | 7.2 | 11 |

The last three are level, so we kept the one with no ceiling. Collecting fewer blobs costs space, which
we have not measured. In shorter runs, direct I/O for flushes and compaction was worse (p99 11.1 against
4.2), and so was making the log wait 0.9 ms between flushes (5.6).

## After half a minute, the machine gives out

The `main` scenario at `a3a73fd` [collapsed](../runs/speed-main-a3a73fd.svg) 28 s in, before its follower had
returned: 9% of writes were refused over 129 s, and the catch-up took 93 s. No answer was wrong, and
nobody called an election. We wrong_last_copies the scrub, which starts at 30 s. Turning it off changed nothing.
There were two causes, and both show without Tidemark.

1. **Memory that this VM has never touched is ten times slower.** Mapping 2 GB at a time ran at 3,500
   MB/s for 14 GB, and then at 294. Five states had filled that much page cache. The janitor now evicts
   all but the newest blob files (`a782d35`), which are most of the bytes and seldom read. The log
   writer's CPU no longer jumps from 20% to 70%. It costs 20 to 50 MB/s of reads between the five nodes.
2. **The disk is fast only for its first 16 GB or so of new data.** `dd` with direct I/O, 2 GB at a
   time, in MB/s: 1484, 1507, 1419, 1399, 1428, 1061, 1252, 1441, 720, 684, 552, 309, 442, 434, 338, 427.
   Five nodes at 40,000/s write about 1,000 MB/s, and could not write under 680 with no compaction at
   all. With the first cause gone, the collapse comes at 33 s (with the default 4 GiB of log retained, so
   no segment had yet been recycled).

So on this machine **the main job cannot be sustained with five nodes on one disk**, and its budget has
not been shown to hold anywhere. A node with a disk of its own needs about 200 MB/s. Writing each value
once, by letting the state point into the log, would halve that, and is the design to try next.

## Space against writes

Lazier blob collection keeps overwritten values for about 80 flushes where it kept them for 16, by
arithmetic. That would break the promise that a node with 16 MiB of log needs only a few hundred MB. So
a node that retains under 256 MiB keeps the earlier settings (`e3d8678`), and stayed near 150 MB in all
over 48 s. The figures above were taken before that, some with less retained.

The losing rows on this page were single settings changed in a scratch build, and have no commits.
