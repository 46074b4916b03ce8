# 460. A read is first tried without waiting, and a miss starts the disk's read

## The problem

At 2 TB, 54% of the writes of `steady` read a row from the disk. A worker found that out only by waiting. It then gave up the rest of its batch, the core halved the length of all batches,
and 32 threads each held one write. They waited for a core for longer than they ran: 8.3 against 2.4 threads on 15 cores. A write whose rows were in memory queued behind them.

## How to have many reads in flight

The disk needs little: 25,000 reads a second of 150 µs each are four in flight. What costs is a thread that sleeps and is woken for each.
[A small program](460-misses.c) issued batches of six random reads of 1,800 bytes at that rate, on this VM's own ext4 disk. It ran once, on a busy machine, so only the CPU time means much.

| Way | CPU for a read, µs | p50 / p99, µs |
|---|---|---|
| A blocking read on each of 32 threads | 22.6 | 105 / 804 |
| **`fadvise(WILLNEED)` for each, and then one thread reads the batch** | 10.7 | 154 / 3,075 |
| io_uring through the page cache | 10.8 | 203 / 3,263 |
| io_uring with direct I/O | 6.4 | 118 / 1,269 |

Through the page cache, io_uring gains nothing over advice. With direct I/O it saves 4 µs a read, which is a tenth of a core at the peak. For that it would need a thread that reaps, a way to hand each buffer to RocksDB, and the advice anyway where
io_uring is forbidden, as it is under Docker's default filter. It would also give up the page cache, which holds a quarter of the rows at 2 TB, and all of them at 100 million keys. So it was not built into the node.
The price of advice is that the misses of one batch wait for the slowest of them, which shows in the p99 above.

## How a read learns that it would wait

| Option | Verdict |
|---|---|
| RocksDB's `kBlockCacheTier` alone | It cannot use the page cache, and does not say which block it lacks, so nothing could be started |
| A view of its own, with a new refusal | `kv` keeps some refusals as answers, and RocksDB swallows a filter's errors. Each such place could turn a miss into a wrong answer |
| Our own reader of tables | It knows every block's place, and takes no lock of RocksDB's. But it repeats the filters' format, on the path that decides whether a slot is free |
| **A mode of the thread, which remembers a miss** | Chosen. Whatever the code in between makes of the error, the result is discarded. The blob files needed two lines |

There are two modes. Our first design had one, but starting a read blocks once the disk's queue is full, which a hung disk reaches in 40 ms. Even `RWF_NOWAIT` starts a read on recent kernels.
So threads that hold connections use `GiveUp`: rows come only from the block cache, and a value is read only after `cachestat` has said that it is cached. Workers, which the watchdog covers, use `StartRead`.

Any error in either mode counts as a miss. So only a thread that may wait reports damage, or repairs it.

## What it costs, and what is left

- A miss passes through the filters and the index twice. The second pass is on another thread, since that wake-up overlaps with the disk's read, and the first thread goes on polling.
- FUSE and tmpfs refuse `RWF_NOWAIT`. There every block that is not in the block cache is a miss, so the bed never shows a hit in the page cache on the first pass.
- Before Linux 6.5 there is no `cachestat`, and `GiveUp` misses on every value that has left the node's own memory.
- A read in either mode can still wait for RocksDB's mutex, which a checkpoint of 2 TB holds for some tens of milliseconds.
- With its cgroup's memory full, a node spent 0.13 cores on reclaiming pages at 20,000 writes/s. 6% of the time of the log's writer went there.
