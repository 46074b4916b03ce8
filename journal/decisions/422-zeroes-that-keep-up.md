# 422. The zeroes keep up with a surge

## The problem

On fast disks, a cluster that was offered 130,000 writes/s took 6 ms to make an entry durable, against 0.8 ms at 40,000/s. An fsync takes one trip only in a segment that has been filled with zeroes
([decision 91](091-one-trip-for-each-fsync.md)). Beside 215 MB/s of entries, the allocator's thread wrote about 130 MB/s, on a disk of 2 GB/s.

It wrote one piece of 128 KiB at a time, and then paused for as long as that piece would take at 1 GiB/s. Pieces grew only if they took under 0.3 ms. So the disk's latency set the rate.
The zeroes then lost three laps, took the disk for saturated, and rested for up to 64 s. 100,000 writes/s are 175 MB/s, and a threefold burst is 210.

## What was built

- The time that a piece takes counts towards its pause.
- Zeroes that lose a lap double their pieces, up to 512 KiB, unless one already takes 1.5 ms. The lap counts as lost only if they cannot. Pieces shrink again once the zeroes are ahead,
  because large ones made the tail on network volumes worse ([decision 169](169-what-a-slow-fsync-waits-for.md)).

Several pieces in flight would need more threads, and were not tried.

## What it gains

Five nodes on fast disks shared 15 cores, which cannot serve 100,000 writes/s there. So fewer and larger writes brought the same bytes: 8.5% of them had 64 KB. Both changes were switched together, by [a patch](421-switches.patch).
Each cell is one run of 3 s, and the sender was late in three of the four.

| Load | Segments that were full when they were needed | p50 / p99, ms |
|---|---|---|
| 220 MB/s | 35% → 86% | 3.6 / 11.5 → 3.8 / 10.8 |
| 75 MB/s, with threefold bursts | 95% → 99% | 1.4 / 9.2 → 1.4 / 7.5 |

An earlier pair of 5 s at 220 MB/s, on a busier machine, took 8.4 / 33 and 8.6 / 45.

On a quiet machine, with this and the cheaper appends, 100,000 writes/s later went from 10.5 / 39, 9.7 / 20 and 10.2 / 18 to 6.0 / 11, 6.9 / 14 and 6.3 / 12. Up to 5 s were stolen from the former, and 3.5 s from the latter.

**The runs in the table fill more segments, but show no gain in latency.** At these low rates the scenario uses segments of a few MiB, in which a lap hardly ends, so the pause is probably what gained here.
Larger pieces are shown only by the policy's model of a disk. Network volumes, capped disks and one shared disk were not timed.
