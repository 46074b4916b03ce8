# The log's figures, run by run

[The manual](../../docs/log.md#what-it-costs) gives the medians of these runs.

## The log alone

All figures come from quiet 32-core AMD EPYC VMs, with ext4 on a virtual disk that writes 2.2 to 2.9 GB/s from one thread.
Each cell lists three runs in order. The load is open loop, and an entry's latency is counted from when it was due. The
other logs get the same group commit, no compression and recycled files. The *mixed* load is 40,000 entries/s of 200 B to 64 KB.

**Latency until durable**, as p99 in µs (`tidemark-perf logbench latency --seconds 1.5`). The *bare file* is a write and an
`fdatasync` on a pre-written file, without checksums.

| | Mixed load | 64 KB entries, 10,000/s |
|---|---|---|
| Bare file | 481, 482, 437 | 894, 644, 518 |
| Bare file that is not in the page cache | not measured | 787, 736, 708 |
| Tidemark, default (two fsyncs) | 825, 900, 802 | 2,134, 2,093, 1,967 |
| Tidemark, one fsync | 652, 517, 533 | 1,346, 1,699, 1,335 |
| raft-engine (one fsync) | 1,163, 805, 785 | 805, 1,193, 811 |

The target is at most 1.25 times the bare file's p99. With one fsync, the mixed load takes 1.36, 1.07 and 1.22 times as long.
**64 KB entries miss the target**, at 1.5 to 2.6 times, and raft-engine is faster there. On another VM they took 1.4 to 1.7
times as long. **The default misses it at both sizes.** [Decision 42](../decisions/042-log-fsyncs-and-large-entries.md)
lists what we tried.

The remaining figures are older. They were measured up to the first fsync, and before the kernel's read-ahead was turned off.

- With entries of 200 B and 1 KB, p99 was 1.08 to 1.26 times the bare file's. okaywal was level at 200 B, 10 to 20% faster at
  1 KB and on the mixed load, and 1.5 to 2.9 times slower at 64 KB.
- Until the first prefix truncation, every segment must be filled with zeroes first. The mixed load's p99 was then 611 to
  730 µs, about 1.5 times the bare file's. Five such logs on one disk took 2.2 to 2.9 ms, and five bare files 1.0 ms.
- Relaxed mode acknowledged the mixed load in 22 µs at the median and 242 to 274 µs at p99.
- Opening was timed again without read-ahead, on an Intel VM. It took 0.09 s for 1 GB and 0.10 s for 50 GB.

**Throughput** in strict mode, from `tidemark-perf logbench throughput --seconds 1.5`:

| | Tidemark | raft-engine | okaywal |
|---|---|---|---|
| 200 B, million durable entries/s | 3.06, 3.05, 3.17 | 1.60, 1.67, 1.44 | 1.40, 1.93, 1.68 |
| 64 KB, MB/s | 2,447, 2,659, 2,379 | 1,457, 1,689, 1,381 | 830, 832, 821 |

The disk took 2,236, 2,605 and 2,313 MB/s of direct 4 MiB writes in the same runs. A log that is never
truncated, and so gets no file back, reached 68 to 80% of that figure in an earlier run.

**Latency beside other work**, on the mixed load, with 30 million older entries and no prefix truncation before.
`tidemark-perf logbench interference --seconds 3`:

| | p99, µs | times steady state (the aim: 1.25) |
|---|---|---|
| Steady state | 670, 730, 611 | |
| Removing the 30 million; the call takes 15 to 21 µs | 890, 731, 789 | **1.33**, 1.00, **1.29** |
| A reader streaming old segments at 200 MB/s | 1,167, 1,107, 909 | **1.74, 1.52, 1.49** |

**Opening** after a power loss, with a nearly full tail, a torn last record and a cold page cache. The
cache of the machine under the VM was not ours to empty. `make log-bench-open`:

| Log | Tidemark, the worst of three | raft-engine, one run, no tear |
|---|---|---|
| 1 GB | 0.027 s, 66 MB read, 5 MB of memory | 0.58 s, 545 MB read, 61 MB |
| 15 GB | 0.026 s, 66 MB read, 5 MB | 7.7 s, 9,491 MB read, 698 MB |
| 50 GB | 0.031 s, 66 MB read, 5 MB | not measured: we stopped the run at 150 s, filling included |

## The adapters

The table compares one fsync and two with the usual alternatives, under the same Raft library. Each store runs a sole voter, and an
entry is timed until it is applied. Each cell lists three runs on a quiet 32-core VM with ext4 (`make log-bench-adapters`
runs a longer version). Latency is for 40,000 entries/s of 200 B to 64 KB. Throughput is for 64 KB entries.

| Library and store | p50, µs | p99, µs | Throughput, MB/s |
|---|---|---|---|
| raft-rs on Tidemark, default | 599, 716, 594 | 1,113, 1,284, 1,120 | 931, 961, 952 |
| raft-rs on Tidemark, one fsync | 381, 428, 369 | 725, 887, 640 | 1,105, 1,080, 1,099 |
| raft-rs on raft-engine | 577, 559, 400 | 1,099, 1,012, 726 | 1,219, 1,053, 1,194 |
| openraft on Tidemark, default | 1,300, 1,280, 969 | 2,559, 3,065, 1,873 | 698, 733, 761 |
| openraft on Tidemark, one fsync | 796, 755, 704 | 1,788, 1,531, 1,531 | 788, 735, 845 |
| openraft on RocksDB | 948, 854, 794 | 1,960, 4,324, 6,739 | 484, 534, 584 |

With the default, the raft-rs adapter is slower than raft-engine, and the openraft adapter has a higher median than RocksDB.
With one fsync, both adapters have the lower median and p99 in every run, but raft-engine had the higher throughput in two of three.
