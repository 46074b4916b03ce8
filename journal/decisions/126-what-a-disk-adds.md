# 126. What a disk adds to a write

## The problem

At 40,000 writes/s, p50 / p99 was 2.3 / 3.9 ms on tmpfs and 3.3 / 7.2 on emulated fast disks, while the floor went only from 0.5 / 1.6 to 0.8 / 1.8.
On volumes of 125 MB/s the p99 was 40 ms, although the log needs 68 MB/s.

We traced every `pwrite`, fsync, block request and journal commit of five nodes with `perf record`. From a trace we computed the *disks' share*: for an
entry that reaches all five logs at one instant, the time until three have it durable. The host was short of cores in most runs, so single runs are given with their stolen time.

## Fast disks

In one run of 3.5 / 7.3 ms, the disks' share was 0.84 / 1.9 ms. That is the 2.5 fsyncs of [the roofline](090-the-roofline.md).

| In the log's writer | A second | Median, µs | p99, µs |
|---|---|---|---|
| Writing the entries, 43 KB | 1,665 | 22 | 83 |
| Writing the ack mark, and its runtime copy | 2,364 and 1,665 | 3 | 12 |
| An fsync | 2,363 | 241 | 1,236 |
| Its block request alone | 4,028 | 179 | 1,105 |
| An fsync beside nothing else | 1,615 | 213 | 1,023 |
| Beside a piece of zeroes | 624 | 300 | 1,384 |
| Beside zeroes and a flush | 24 | 440 | 2,728 |
| Beside a journal commit | 8 | 283 | 1,508 |

A long fsync is more likely to meet anything, so the last rows overstate their causes. No fsync of the log waited for the journal, which committed 7 times a second.

**The rest of the p99 is time in the queue for a core.** Reads, which do not wait for the disk, had a p99 of 4.2 ms in that run. In quiet runs the load generator was 0.6 to 1.2 ms late at its p99 with
fast disks, and 0.15 ms with tmpfs. A trace of the kernel's scheduler showed threads that waited over 0.7 ms behind another, while 8 cores of 20 were idle.
The emulated disks themselves wake threads about 50,000 times a second, and the allocators 6,700 times. The floor runs on an idle machine, and so has none of this.

| Change | Without, p50 / p99 in ms | With | Verdict |
|---|---|---|---|
| The emulation's threads get the short time slices of the node's | 1.38 / 5.25 | 1.27 / 4.25 | Kept. **It changes the instrument,** so compare builds only under one `tidemark-perf` |
| Zeroes in pieces of 512 KiB, not 128 | 1.27 / 4.25, 1.67 / 7.26 | 1.14 / 3.10, 1.33 / 5.41 | Kept where pieces are quick |
| Pieces of 1 MiB | 1.67 / 7.26 | 1.47 / 5.21 | No better than 512 KiB |
| Each node's first segment has a random length, so that they roll apart | 1.14 / 3.10, 1.33 / 5.41 | 1.42 / 3.92 | No sure gain |

These runs had under 2.5 s of stolen time, and tmpfs took 0.83 / 1.95 among them. On the shared disk, fixed pieces of 512 KiB gave 3.3 / 30 and 17 / 54 ms, against 4.7 / 21.
So the size follows the mean time of a piece. That rule has not been timed.

Two other ideas were not built. Direct writes could save at most the 25 µs of copying, and would send the entries and the ack mark one after the other.
Overlapping fsyncs cannot beat 2.5 in filled segments, because only one of the ack mark's two blocks may be in flight.

## Narrow disks

A volume of 125 MB/s cannot take the zeroes, so each cycle made four trips in a row: the entries, two for the journal, and the ack mark. The disk carried nothing during those 3 ms.
With 58% of its bandwidth needed, a cycle settles at 3 / (1 − 0.58) = 7 ms. The trace showed batches of 536 KB, and a disks' share of 11 / 36 ms.

A C program wrote 70 MB/s to one such disk in each way. A cell is p50 / p99 in ms until durable.

| Design | Cycle, ms | Latency |
|---|---|---|
| The ack mark gets its own fsync, as before | 7.2, 7.4 | 10.9 / 14.7, 11.2 / 15.1 |
| It shares the next fsync | 5.6 | 14.1 / 17.1 |
| And the next batch is sent during the fsync, in pieces of 32 KiB | 2.7 | 6.8 / 8.4 |
| In pieces of 64 KiB | 3.2, 3.2 | 7.9 / 9.9, 8.0 / 10.1 |
| In pieces of 128 KiB | 3.7, 3.7 | 9.2 / 11.7, 9.3 / 12.1 |
| Pieces of 32 KiB, and `msync` of the batch's range alone | 2.7 | 6.8 / 8.4 |
| Pieces of 32 KiB, only once the batch's own blocks have arrived | 5.4, 5.4 | 13.5 / 17.8, 13.6 / 17.8 |

We chose pieces of 48 KiB, which should stay under the 3,000 requests a second of a small cloud volume. In the cluster, the median fell from 13.8 ms to 8.8 and 9.0.
The p99 went from 28.7 to 22.5 and 42. The trace of the last run found [a bug in the scheduler](125-one-scheduler-for-the-disk.md#what-went-wrong).
With that fixed, one run with 4 s of stolen time took 9.5 / 37, so **the p99 is not shown to have fallen.** A second trace showed why. Just after a roll, which all five make together, each writes 1 MB of slots,
and those that take a snapshot also copy 4 MB of values from the new segment. Both are in the class `Blobs`, which takes no turns and begins at 128 MiB/s, and the burst ends before the feedback acts.
Each try at filling also saturates a disk for 0.3 s. Flushes and compactions did keep to their turns. The next step is to make the snapshot's copy take turns, or to cut snapshots at a segment's end.

**The budget is out of reach on such a volume** while the state grows: 2.5 fsyncs of three trips are 6.8 ms. It takes twice the log's bandwidth, or files that can be reused.

**A wrong guess** was that an fsync would never end while later blocks kept arriving, which the last two designs were to prevent. It waits only for what it finds in one look, unless that look fills a batch of folios.
We ran only Linux 7.3, whose ext4 has large folios. An older kernel may look again, and gain less.

## Not done

The state still offers the log eight freed files. Under `overwrites`, with segments of 4 MiB, the log wrote 14 MB/s of zeroes for 77 MB/s of entries, so it reused four fifths.
With turns, files are freed in bursts, and it wrote 24 for 89. Eight segments of the default size last 7 s, which should bridge that, but was not measured.
