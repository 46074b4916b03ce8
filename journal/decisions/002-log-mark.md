# 2. Where the mark lives

**Extended by [decision 27](027-last-write.md):** the mark now also records what is being written, and an acknowledgement may wait for it.

## The problem

The mark on disk must be durable by the next flush. If it needs a flush of its own, every batch pays
for two.

## Options

Tried on a bare pre-written file, so that nothing else differs (`make log-bench-alternatives`, `12e03b9`).
`harbor` sizes at 40,000 entries/s, time to durable in µs, three runs.

| | p50 | p99 |
|---|---|---|
| No mark | 248, 184, 190 | 433, 328, 354 |
| A block at the start of the same file | 251, 219, 238 | 414, 360, 440 |
| A file of its own | 413, 380, 416 | 745, 740, 742 |

Two more were ruled out on paper:

- **In the next batch**, as Pebble does, is free. But it is truncated or zeroed with the tail that it
  describes, which is the case that it exists for.
- **On a timer alone** leaves many flushes uncovered under load.

## Why the same file won

One `fdatasync` sends both blocks to the disk together, and then empties its cache once. That costs
0 to 25% where a second file doubles the latency. It is about the size of the gap to okaywal,
which keeps no mark.

The price is that deleting the tail deletes its mark. So a segment gets valid marks *before* it is
listed, and a listed segment without one means *possibly lost*. What remains is an old copy of the tail
file alone, which brings an old mark with it. The meta record repeats the mark at each save, for
free, and bounds that.

It also made cutting simpler than we had planned. The marks of sealed segments are ignored, so the
one save of the list that cuts the log lowers the mark too.

## The runtime copy

It is one `pwrite` to tmpfs for each batch. `mmap` would save the system call, but would bypass the
file seam and so the crash tests. We did not try it.

An entry is now reported as durable only once this mark covers it: see [A damaged last write](027-last-write.md).
