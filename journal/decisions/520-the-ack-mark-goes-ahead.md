# 520. The ack mark goes ahead of the next batch

## The problem

At 40,000 writes/s on fast disks, the log took 1.2 of a write's 2.0 ms, and at 100,000/s it took 2.1 ms ([where the time goes](../runs/where-the-time-goes.md)).
We traced the system calls, wake-ups and block requests of five writers for 0.3 s. Times are means in µs.

| One cycle of the writer | Quiet AMD VM, 40,000/s | The same, 100,000/s | 15 busy Intel cores, 40,000/s |
|---|---|---|---|
| From one fsync to the next, at the median: notices, encoding, `pwrite` | 67 | 177 | 30 |
| `fdatasync`, until it sleeps | 39 | 48 | 13 |
| Until the last request has ended | 263 | 568 | 144 |
| Until the writer has a core again | 88 | 159 | 44 |
| The request of the ack mark alone; of the entries | 222; 287 | 431; 630 | 119; 174 |
| A batch, KiB | 34 | 217 | 33 |
| Fsyncs that carried only the mark | 7% | 21% | 38% |

**A trip is mostly wake-ups.** The emulated disk holds a request for 30 µs, but passes it through three threads, and waking a halted virtual core takes about 75 µs on the AMD VM.
The log's own computing is a quarter of a cycle, and its checksums and copies are a tenth of that thread's time.

## The roofline

Let B be a batch's whole cycle, and M the trip of one block. On the AMD VM at 40,000/s, B is 0.46 ms and M is 0.31.

| Design | An entry waits for | ms |
|---|---|---|
| Before | Half of the running batch, its own, and the next, which carries its mark: 2.5 B | 1.15 |
| The mark by itself | 1.5 B + M | 1.0 |
| The limit of this format | 2.5 M | 0.78 |
| Any number in flight | 2 M | 0.62 |

**The format allows only one mark in flight.** If one of the two blocks is unreadable, the open takes the other's intent for the mark. So a block may be written only when all that the other intends is synced,
and may mark no more than the other intends. Each entry therefore needs two of these writes in a row, and first waits for the one under way. More entries in flight cannot shorten that.

## The options on a bare file

[`520-flushes.c`](520-flushes.c) ran on five fast disks at once, beside zeroes in pieces of 512 KiB, on the quiet AMD VM. A cell is the middle disk's p50 / p99 in ms, from one run of 0.7 s. Requests and cores are at 40,000/s.

| Design | 40,000/s | 100,000/s | Requests a second | Cores | It needs |
|---|---|---|---|---|---|
| As before | 0.74 / 1.45 | 0.89 / 1.67 | 6,600 | 0.27 | |
| **Buffered, with the mark sent first and awaited alone** | **0.59 / 1.23** | **0.77 / 1.43** | 7,600 | 0.32 | |
| Direct and synchronous, by io_uring, with one batch and one mark in flight | 0.58 / 1.26 | 0.67 / 1.35 | 7,500 | 0.25 | A second read of each segment |
| That, polling for completions | 0.49 / 1.09 | 0.61 / 1.39 | 9,000 | 1.06 | And a core |
| Two of each in flight, sleeping | 0.54 / 1.14 | 0.66 / 1.37 | 11,800 | 0.39 | A format |
| Four of each, polling | 0.45 / 1.12 | 0.54 / 1.41 | 28,200 | 1.07 | A format and a core |
| Two of each, by four threads and `RWF_DSYNC` | 0.93 / 1.78 | 1.16 / 2.21 | 6,700 | 0.58 | A format |
| Direct, with the mark at the head of the next batch | 0.50 / 1.10 | 0.63 / 1.33 | 4,800 | 0.19 | A format, and see below |
| As before, without zeroes | | 0.68 / 1.08 | | | Files to reuse |

## In the cluster

`harbor` ran for 3 s on five nodes with fast disks on that VM, once for each cell, behind [switches](520-switches.patch). A cell has a write's p50 / p99, and then the median from an entry's arrival until it is durable, in ms.
A star marks over 1.4 s of stolen time. These runs predate [a fix of the emulated disks](521-zeroes-outlast-an-overload.md).

| Variant | 40,000/s | 100,000/s |
|---|---|---|
| Unchanged | 2.45 / 4.0, 1.09; 2.62 / 4.8\*, 1.17 | 9.3 / 20\*, 2.35; a second run collapsed\* |
| The mark awaited alone, but sent with the entries | 2.46 / 4.2, 1.03 | 7.0 / 16, 1.92 |
| The mark sent first and awaited alone | 3.0 / 6.8\*, 1.32; 11.6 / 46\* | 7.5 / 15\*, 2.01; 8.1 / 28\*, 2.11 |
| No zeroes, since the files were filled beforehand | 2.33 / 3.6, 1.08 | 7.9 / 45, 2.02 |
| Both of those | 2.14 / 3.7, 0.94 | 6.1 / 11, 1.58 |
| Direct entries, with the mark sent first | 2.19 / 3.3, 1.00 | 7.5 / 16, 1.94 |
| Zeroes in pieces of 64 KiB; of 2 MiB | | 9.2 / 27, 2.70; 7.0 / 13, 2.02 |
| One fsync, which is unsafe and only a bound | 1.88 / 2.9, 0.65 | 5.5 / 11, 1.18 |

**Even one fsync leaves a write at 1.9 / 2.9 ms,** so no change of the log alone can reach the target of 1.3 / 2.2.

## The decision

The mark's block is written and sent before the batch is encoded. The writer then sends the batch, syncs the mark's two blocks alone, reports the earlier entries durable, and syncs the batch.
`msync` is Linux's only system call that syncs a range, so the log maps those 8 KiB, and never touches the mapping. A block trace of ext4 showed that it writes only that range, and then flushes the disk's cache.

The same blocks are written as before, with the same contents. A power loss could always keep the mark without the batch. So there is no new format, no new thread, and no further request for a batch.
If later batches join one whose mark has left, the first is synced by itself, to keep the rule above.

A second sync costs a second flush on a disk with a volatile cache, and a second commit on btrfs or in new blocks. So the log times what an fsync does after its blocks have arrived, and keeps to one sync if that is over an eighth of their way.
**A wrong guess** was a fixed limit of 30 µs. Our virtual disk flushes faster than that, so it got two flushes, and its median rose from 0.20 to 0.22 ms.

The log alone, on Intel cores and one disk. Each cell has the medians in ms of two runs in turn, after the first segment. [Decision 521](521-zeroes-outlast-an-overload.md) is included.

| Disk | Entries a second | Before | After |
|---|---|---|---|
| Fast | 40,000 | 0.20, 0.20 | 0.19, 0.19 |
| Fast, with the copy of the mark | 40,000 | 0.22, 0.22 | 0.21, 0.20 |
| Fast | 100,000 | 0.25, 0.25 | 0.21, 0.21 |
| Network | 40,000 | 1.71, 1.70 | 1.58, 1.60 |
| Network, 125 MB/s | 40,000 | 7.4, 7.5 | 7.3, 7.1 |
| Network, 1,000 requests a second | 10,000 | 26, 26 | 26, 26 |
| The real virtual disk, which keeps to one sync | 40,000 | 0.19, 0.19 | 0.19, 0.19 |

An earlier pair on the real disk, while others wrote to it, took 0.22 and 1.02 before, and 0.24 and 0.36 after.

## What it gains in the cluster

The commit before decisions 520 and 521, and the one after, ran `harbor` in turn for 3 s on the quiet AMD VM, under one `tidemark-perf`. Times are in ms, and a star marks 2 to 3 s of stolen time.

| Disks and rate | A write's p50 / p99, before | After | From written to durable at the median, before | After |
|---|---|---|---|---|
| Fast, 40,000/s | 2.50 / 4.9\*, 2.40 / 3.6, 2.14 / 3.3 | 2.14 / 3.7, 2.17 / 3.5, 2.46 / 5.7\* | 0.80, 0.73, 0.70 | 0.60, 0.61, 0.65 |
| Fast, 100,000/s | 8.0 / 16\*, 6.9 / 15, 8.5 / 17\* | 6.9 / 14, 7.1 / 14, 7.1 / 14 | 1.36, 1.23, 1.46 | 1.01, 1.00, 1.01 |
| Network, 40,000/s | 3.38 / 4.5 | 2.98 / 4.3 | 1.71 | 1.52 |
| One shared real disk, 40,000/s | 3.21 / 6.6 | 2.99 / 5.5 | 1.36 | 1.41 |

**The stage is a sixth to a quarter shorter on fast disks, but a whole write's gain there is within the noise, and every target is still missed.** The time until an entry is written is unchanged, at 0.37 and 0.7 ms.
So the log takes 0.97 ms at 40,000/s, where this design's roofline is 1.0 and the format's 0.78. A write costs about 8 µs more CPU on five nodes at that rate, and 2 more at 100,000/s. Bursts were not timed.

## What was not built

- **Direct writes** gain nothing more at 40,000/s. At 100,000/s they gain 0.1 ms on a bare file, and nothing in the cluster, where the state then reads each sealed segment from the disk. That is a third pass over a cloud volume's bandwidth.
- **The mark at the head of the next batch** is the best design without polling, by 0.1 ms and a third of the requests. But one lost extent takes both the entries and their mark. It is safe only in a ring of its own with two distant halves,
  from which the open must rebuild the segments. That is a second log inside the first, and a disk of 125 MB/s could not use it.
- **Polling** gains 0.1 ms for 0.8 of a core on each node, which is 100 µs for each write.
- **An end to the zeroes** would gain 0.3 ms at 100,000/s, and nothing at 40,000/s. A sealed segment lives on as a blob file, so a growing state needs new blocks, and a ring would write each byte twice too.
  Linux 6.17 can have the device write them, with `FALLOC_FL_WRITE_ZEROES`. None of our devices offers that, so we could not test it. It is the next thing to try on real NVMe.

## Tests

The fault-injecting disk syncs a prefix and leaves the rest in flight, and the stepped log takes the mark's sync as a step of its own. So the crash tests and the simulator reach the new order unchanged.
`mark_ahead.rs` cuts the power at every file operation, and lets each block in flight arrive, be dropped or hold noise. It fails without either of the two new syncs.
With the default settings, 400 of the crash test's histories did not miss the mark's own sync, probably because the mark's copy stands in for it.
