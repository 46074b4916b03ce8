# 169. A slow fsync waits for a core

## The problem

[Decision 138](138-what-is-left-in-a-write.md) found three quarters of what the slowest writes add in the log. We wrong_last_copies rolls, zeroes, ext4's journal and the saves of the meta record. **Those guesses were wrong.**

We timed each step of all five writers at 40,000 writes/s on a 32-core AMD VM, and followed each entry through the third log to make it durable.
A cell is the mean time in µs for entries at the median, and then for the slowest 2%. Each column is one run of 6 s, with 0.3 and 2.8 s stolen.

| What the entry waited for | Fast disks | Network volumes |
|---|---|---|
| The way from the leader | 147, 174 | 218, 277 |
| Encoding | 25, 93 | 64, 148 |
| `pwrite` of entries and ack marks, with any wait for the journal or a lock | 72, 150 | 109, 216 |
| Notices, and the writer's wait for work | 30, 41 | 39, 54 |
| **`fdatasync`** | **849, 3,150** | **2,247, 5,456** |

A roll took 0.4 ms at most. All five members do save their meta records within 2 ms of each other, every 2.1 s, which stops each log for 0.6 to 2 ms. But in a run on an Intel VM only 16 of the 4,802 slowest writes met a save.
`scripts/merge-traces` misled us, because its "until written" is the origin's log, which a commit does not need, and includes the fsync under way.

**A slow fsync waits for a core.** In a trace of the kernel's scheduler, the log's writer, the kernel's worker for the loop device, the emulated disk and the leader's sender stood behind a flush (`rocksdb:high`),
the check of a sealed segment (`state-blobs`) or the counting of keys (`state-counter`), although the load needs only about half of the cores. On the Intel VM such waits took 2 to 4 ms, and the kernel ticks every 4 ms.
All loop devices share the kernel's workers, so one such wait there stalled most of the five logs at once.

**That last part is the instrument's.** A real disk needs no worker and no FUSE thread. The writer and the sender wait on any disk. So real machines should have less of this tail, and gain less than the tables show.

## The options, each by itself

One cluster changed its variant every 130 ms, in a shuffled order, for 32 s (15 s in the last two columns). The switches are [a patch](169-switches.patch) on `d7a400b7`. A cell has the writes' p99 in ms in each run.
The host was not quiet, but within a run all variants met the same host.

| Variant | Fast disks | Network volumes | Fast, 1 ms apart | One shared disk |
|---|---|---|---|---|
| *Seconds stolen* | 1.1, 1.8, 11 | 2.0, 12, 5.7 | 3.3, 6.5 | 22, 12 |
| Unchanged | 5.5, 5.1, 5.9 | 8.5, 6.9, 6.8 | 6.4, 7.5 | 18.7, 12.5 |
| **(Y) Those three jobs yield every 100 µs** | **4.2, 4.2, 5.1** | **7.5, 5.9, 5.3** | **5.5, 6.2** | 18.5, 12.8 |
| (YUaS) Applying does too, without a limit on the cost, and all have short slices | 4.0, 5.0, 5.3 | 8.6, 6.2, 6.2 | | |
| (Z) They sleep for an instant instead | 4.4, 4.2, 5.3 | 8.3, 6.0, 6.4 | | |
| (LB) Background threads have `SCHED_BATCH` and slices of 6 ms | 4.1, 4.4, 4.7 | 8.3, 5.6, 6.6 | 5.8, 7.9 | 15.4, 11.7 |
| (A) They have a quarter of the cores, and the others the rest | 4.0, 4.0, 5.8 | 7.7, 6.5, 7.3 | 5.5, 6.4 | 19.2, 15.5 |
| (w) The writer does not poll | 5.0, 5.5, 5.5 | | 7.3, 8.6 | 19.0, 14.8 |
| (v) It polls without yielding | 5.8, 5.2, 5.8 | | 5.9, 7.7 | |
| (yv) No polling thread yields | 6.0, 6.0, 6.2 | | | |
| (z) Zeroes in pieces of 512 KiB | | 12.1, 7.6, 6.9 | | |
| (P) The writer polls for the end of its writes, with `cachestat` | | 9.2, 7.4, 8.1 | | 20.1, 16.1 |
| (4) That, with four flushes and ack marks in flight | | 7.1, 7.9, 8.1 | | |

The unchanged medians were 2.07, 1.97 and 2.15 ms on fast disks, 3.31, 3.50 and 3.34 on network volumes, and 3.60 and 3.62 at 1 ms. Y moved none of them by more than 0.06 ms.
On the shared disk it took 3.39 and 3.05, against 3.22 and 2.99. That disk itself was disturbed, so its column shows nothing.

## The decision

**Yielding won.** Y took 0.7 to 1.5 ms off the p99 in all eight runs on emulated disks. It needs no privilege and no recent kernel. LB gained nearly as much, less surely, and needs Linux 6.12.

[Decision 173](173-upkeep-gives-way.md) reached the same design from the tail of upkeep, and its `give_way` is what ships. It covers more loops, and is on only while the driver has the load and the cores to poll.
Y was always on, and bounded its own cost: after each yield, a job worked three times as long as that had taken. So these tables are of a close relative, and not of the product.

**Overlapping flushes lost, so the log and its format are unchanged.** The prototype is for timing only: no open reads its marks, and it sends no flush to a disk's cache.
It took the median on network volumes to 2.99, 3.26 and 3.03 ms, which is 0.3 of the 0.4 ms that arithmetic promised. Its p99 was worse in two runs of three, and it needs a core and up to four times the requests, which cloud volumes ration.
On 20 Intel cores it gained nothing: 2.25 / 5.3 ms, and 2.43 / 5.8 with two in flight, against 2.24 / 3.9. One fsync, which is unsafe and only a bound, took 1.51 / 4.7 in that run.

A safe version would give each flush in flight its own pair of mark blocks, and run today's protocol in each pair. A lost block is then still bounded by the intent in its partner. We did not build that.

**Direct writes were not built.** They would save the `pwrite` row at most, and the state would have to read each sealed segment from the disk. The ack mark is not next to the entries, so they would remain two requests.

## The runs on 20 Intel cores

Most of those cores were 75 to 100% busy, and at most 0.4 s was stolen. Y had no limit on its cost yet, and included applying. A cell is the p99 in ms.

| Disks | Unchanged | Slices of 6 ms | LB | Slices of 6 ms, nice 10 | `SCHED_IDLE` | A | A and LB |
|---|---|---|---|---|---|---|---|
| Network | 3.4 | 3.4 | 3.8 | 7.4 | 5.0 | 3.6 | 4.6 |
| Fast | 3.7 | 4.6 | 5.4 | 4.4 | 4.5 | 4.4 | 3.4 |

| Disks | Unchanged | Y | Y with short slices | Z | w | Y with short slices, and w |
|---|---|---|---|---|---|---|
| Network | 8.1 | 4.5 | 5.9 | 5.3 | 5.4 | 7.0 |
| Fast | 4.0 | 3.3 | 3.0 | 2.8 | 3.3 | 3.1 |

## What ships, switched off and on

The same switches ran on `6ff03fbe`, which has decision 173. A cell is p50 / p99 in ms. The last column gives the emulated disks' threads real-time priority, so **it changes the instrument,** and was not kept.

| Machine and disks | Stolen, s | Without `give_way` | As it ships | With LB too | Real-time disks |
|---|---|---|---|---|---|
| 20 Intel cores, network | 0.1 | 2.27 / 3.8 | 2.23 / 3.3 | 2.21 / 3.3 | 2.32 / 3.8 |
| 20 Intel cores, fast | 0.1 | 1.22 / 4.9 | 1.27 / 3.5 | 1.25 / 3.0 | 1.49 / 5.7 |
