# 62. The collector is paced by its debt

## The problem

The collector paused for 1 ms after each 128 KiB that it read or wrote. A large state may hold garbage up to a third of its live
values. With uniform overwrites at that bound, freeing 68 MB/s means reading about 160 MB/s and writing 90 MB/s, and the pauses allowed
less than half of that. So garbage grew to twice its bound, where the pauses stopped altogether. Nothing slowed the clients if even that
was too slow.

`examples/overwrites.rs` in the store reproduces this on a scale model: 3.4 GB of values, held to a third, with files and snapshots of a
quarter of their default size.

## Options

| | Verdict |
|---|---|
| Shorter fixed pauses | They suit one rate on one disk. Not built |
| No pauses | Built and timed below. Its p99 was no different from that of the winner. But after a large delete it would copy at the disk's full speed for hours, and faster than files are deleted. We did not time that case |
| Pace and back-pressure by the excess of garbage | One large delete would stop the clients for hours, and so would a long view. Not built |
| **Pace and back-pressure by what was written and not yet made up for** | A delete or a view is no debt, and the clients are slowed only if they outrun the collector. `blobs/debt.rs` has the rule |

## What it gained

These runs offered 40,000 overwrites/s of `harbor`'s sizes for 120 s, on a tmpfs. They are of the first version, whose pauses ended
only where back-pressure began. Garbage includes what was replaced since the last snapshot, which nothing may collect yet.

| | Garbage over live values, from 60 s on | Blob files at 60 s and 120 s | Rewritten, MB/s |
|---|---|---|---|
| Uniform, before | 0.73 to 0.76 | 550 and 846 | 39 to 47 |
| Uniform, after | 0.39 to 0.43 | 448 and 473 | 86 to 104 |
| Zipf, before | 0.41, rising to 0.73 | 542 and 857 | 31 to 44 |
| Zipf, after | 0.38 to 0.42 | 366 and 423 | 40 to 72 |

With 200,000 overwrites/s on offer, the pressure rose to between 0.28 and 0.53, and garbage stayed between 0.37 and 0.43. But at
150,000/s, 2.9 GB of old files waited in the trash, because the deleter frees at most 384 MiB/s. That is enough for about twice the
target rate. Beyond it the trash grows until the disk is short of space, when files are deleted at once. The trash is not part of the debt.

## What it costs

Real nodes ran with `--memory-limit 512MiB --log-retain 64MiB`. Both builds were patched for these runs only, so that the bound of a
third applied to a small state, and so that every write of `tidemark bench` overwrote a uniformly chosen key.

**One node on the real disk** stands for a node with a disk of its own. It held 1.7 GB of values, and took 40,000 overwrites/s. The builds
took turns. Each entry is one run's p99, with the p99 of its worst second, in ms.

| | Blob files, in GB | Runs in which the load generator kept time |
|---|---|---|
| Before | 3.0 to 3.1 | 4.6 (6.9), 5.1 (8.4), 3.6 (6.5), 1.9 (6.8), 2.3 (5.1) |
| The first version | 2.4 to 2.6 | 4.0 (5.5), and one run that refused 2% of its writes |
| **As it is now** | 2.3 to 2.5 | 4.0 (40), 2.4 (46), 2.0 (5.0) |
| No pauses | 2.3 | 4.3 (30) |

The p99 is the same, within the noise. **But three of the four runs in the last two rows had one or two stalls of 30 to 55 ms, and no run of the old
collector had one.** We have not found their cause. The disk was shared with other work, and it is told of freed blocks, of which
there are now more. [Decision 66](066-testing-two-terabytes.md#what-it-found) later found a likely cause, measured the pauses, and lifted the deleter's ceiling.

Five more runs were spoiled by other programs on the same cores, which made the load generator late: three of the present version,
and one each of the old one and of that without pauses. Their p99 was 34 ms or more, and four of them refused writes.

**Five nodes on a tmpfs** held 0.94 GB of values each. Their blob files took 1.3 to 1.4 GB in 120 to 140 files, against 1.6 to 1.7 GB
in 300 files and rising. No answer was wrong in any run. The machine was too busy to compare latencies. The best p99 of each build was
2.1 ms now, 6.7 ms with the first version and 3.6 ms before, and the worst runs of both the old and the present build refused writes.

## Wrong guesses

- **We expected garbage to grow without limit.** It levelled off at twice the bound. What grew without limit was
  [the number of files](063-merging-blob-files.md).
- **The first version had no margin.** At 40,000 overwrites/s its debt rested at about 70% of where back-pressure begins, so a stall of
  one second could slow the clients. That may be why one run refused writes, but we were not yet recording the debt. The pauses now end
  at half of that level, and the debt rests at about 40%.
