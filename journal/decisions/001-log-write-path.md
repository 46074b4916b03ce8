# 1. The write path: buffered or direct, and whether to linger

All figures are time to durable in µs, three runs, at `12e03b9`.

## Linger

`harbor` sizes at 40,000 entries/s, on a bare pre-written file.

| | p50 | p99 | flushes per entry |
|---|---|---|---|
| None | 248, 184, 190 | 433, 328, 354 | 0.15 to 0.20 |
| 100 µs | 292, 255, 332 | 496, 458, 582 | 0.09 to 0.11 |

Lingering saves two flushes in five, and adds most of its length to every entry. A slower disk makes
larger batches by itself, so there is no timer.

## Buffered or direct

We expected direct writes to win, and on a bare file they are level. In the log they lose.

| | buffered | direct |
|---|---|---|
| Bare file, `harbor`, p99 | 433, 328, 354 | 362, 325, 412 |
| Log, 200 B, p50 | 223, 233, 306 | 290, 320, 414 |
| Log, `harbor`, p50 | 290, 239, 335 | 361, 348, 326 |
| Log, 64 KB flat out, MB/s | 2,798, 2,743, 2,451 | 1,735, 1,800, 1,215 |
| Log, 64 KB at 10,000/s, p99 | 5,785, 6,126, 7,393 | 844, 1,048, 1,043 |

A direct write waits for the disk, so the entries, the mark and the flush take three round trips
instead of two, and nothing is encoded meanwhile. Buffered writes also leave the tail in the cache for
readers, and the relaxed tier needs them anyway. So there is one path: `c3eff82` removed the other.

The last row is what buffering cost at first. Most of it was eviction: see
[log-background.md](004-log-background.md). With that fixed it is 989, 1,324, 1,019, still 1.6 to 1.9 times a bare
file. We have not found where the rest goes. The bare file stays in the page cache and has no
checksums, while the log allocates every page that it writes.

## Who flushes

In the strict tier the writer's thread flushes, since a hand-off would be added to every batch. With
256 KiB queued it hands the flush to a second thread and writes the next batch beside it. That is how
the log passes the bare loop flat out (2,576, 2,595, 2,088 MB/s) although it computes checksums too.
