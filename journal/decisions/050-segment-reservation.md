# 50. Reserving segments, and seven designs for a cheaper fsync

## The problem

Segments should be of fixed size and preallocated, and at peak the server's were not. The state
[keeps most of them](019-ledger-write-once.md), so few are recycled, and a new file grew with its entries. An fsync of a
growing file takes three trips to the disk. The disk added 1.45 ms to a write, where it adds 0.5 ms to the floor.

## What we measured

Five nodes on one 32-core AMD EPYC VM, with one virtio disk and ext4, ran `tidemark-perf scenario harbor --seconds 3` at
40,000 writes/s. Each cell is p50 / p99 in ms. The two halves of the table alternated, and the order within each rotated.
The floor was 0.87 to 1.06 / 1.36 to 1.98. No answer was wrong, and the sender was never late. Commit `84fcb83` has all
the designs, chosen by the environment variable `TIDEMARK_RIVAL`, and `c93a1ac` removed them.

| Design | Run 1 | Run 2 | Run 3 | Disk bytes a write |
|---|---|---|---|---|
| `growing`: as it was | 4.16 / 12.99 | 3.68 / 6.82 | 3.52 / 5.05 | 9,900 |
| **Reserved with `fallocate`** | 3.65 / 5.02 | 3.77 / 8.45 | 3.87 / 6.59 | 9,800 |
| `prewritten`: the allocator fills each segment with zeroes | 3.28 / 5.28 | 3.57 / 6.37 | 3.36 / 5.34 | 18,800 |
| `ahead`: the writer converts extents 512 KiB ahead of itself | 3.26 / 5.50 | 3.77 / 6.88 | 3.31 / 8.26 | 41,000 to 45,000 |
| `recycled`: the state copies its values, and segments are reused | 3.89 / 7.93 | 5.66 / 14.53 | 3.74 / 10.69 | 17,800 |
| | | | | |
| **Reserved with `fallocate`** | 3.33 / 4.77 | 3.42 / 5.82 | 3.38 / 4.80 | 9,900 |
| `direct`: `O_DIRECT` writes, then `fdatasync` | 3.68 / 8.45 | 3.58 / 8.45 | 3.52 / 7.97 | 9,800 |
| `dsync`: `O_DIRECT` and `O_DSYNC`, without any ack mark | 3.71 / 13.31 | 3.20 / 9.02 | 3.23 / 10.69 | 9,200 |
| `paced`: at most one fsync in 0.9 ms | 3.46 / 5.12 | 3.34 / 4.93 | 3.47 / 5.09 | 9,700 |
| `lazy-mark`: the ack mark waits 10 ms for a batch, or 0.5 ms if it is urgent | 3.42 / 5.86 | 3.36 / 5.21 | 3.52 / 5.63 | 9,800 |

`recycled` retained 128 MiB of log and warmed up for 6 s, so that recycling had begun. The others retained 5 s of log and
warmed up for 2 s. `dsync` is not safe, and stands for the most that such writes could gain.

## Why reserving alone won

**No design closed the gap to the floor.** Reserving is required, and cannot be told from a growing file. The same code
gave medians of 3.33 to 3.87 ms, which is wider than most of the differences in the table.

- Pre-writing lowered the median by 0.2 to 0.5 ms beside the reserved runs of its own half, and not at all beside those of
  the other half. It doubles the bytes, and this disk [does not keep that up](019-ledger-write-once.md) for a minute.
  Runs of 3 s flatter it. The server still pre-writes while its log grows by less than 32 MiB/s.
- Converting ahead wrote over four times the bytes, where we had expected twice. We did not find out why.
- Direct writes raised p99 to 8 ms and more. They leave nothing in the page cache, so the state presumably reads each
  segment back from the same disk when it verifies it. We did not test that.
- Fewer fsyncs changed nothing that we could measure.

We had expected the inode's trip to be most of the gap. But the designs that avoid it gained half a millisecond at best.
`FALLOC_FL_WRITE_ZEROES` would give written extents without the bytes, but this disk does not offer it, so it was not built.

## What reserving needed

- **A file's length no longer says how much of it was written.** The log asks for the first hole instead.
- **A nearly full disk still gets growing files.** A reservation that took the last free space would leave none for the
  snapshot that lets the log be truncated.
- **A segment that is sealed early must give its space back.** A suffix truncation did that on the writer's path, in one
  call, and freeing a whole segment [stalls this disk for about 12 ms](004-log-background.md). The allocator now frees
  2 MiB every 10 ms. We have not timed a suffix truncation since.
- **A busy log no longer leaves a new segment for a recycled one**, since each such switch would waste a reservation.
