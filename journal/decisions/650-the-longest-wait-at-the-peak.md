# 650. The longest wait at the peak is a lookup, so a small state is resident too

## The problem

At 100,000 writes/s the median write takes 5.7 ms, of which two fsyncs are 1.4. [The profile is flat](540-a-batch-is-not-one-entry.md), so this time we timed the queues between threads. **Every target under surges is still missed.**

[The switches](650-switches.patch) on `291e7290` add up each hand-off, and change the layout every 500 ms inside one cluster. The *quiet* machine is an AMD VM of 32 cores with emulated fast disks.
The *busy* one is 14 cores of such a VM, beside compilers. Trust its CPU times, and not its latencies.

## Where a write waits

These are means in µs for a batch, at 100,000/s on the quiet machine, through one run of 33 s. Each column has three slices of that run.

| Hand-off | Followers have one client thread | Drivers, the sender and the receiver have cores to themselves |
|---|---|---|
| A call is read, until the driver has it: on a follower; on the leader | 304; 833 | 127; 83 |
| **The leader's prefetch, until the driver has its rows** | **1,933** | 537 |
| An entry is queued for a peer, until the socket has it: on a follower; on the leader | 42; 287 | 41; 108 |
| An answer is ready, until its client thread has it | 223 | 620 |
| A driver's round: on a follower; on the leader | 53; 58 | 44; 30 |
| Cores that the prefetching threads use; wait for | 2.3; 2.1 | 2.3; 3.3 |
| A write's p50 / p99, ms | 6.5 / 12 | 5.8 / 14 |

- **No single thread is saturated.** The senders take 0.7 cores together, the logs' writers 1.1, and the zeroes 0.6. The load is late by 0.16 ms at the median. Between 9 and 15 threads wait for a core.
  The second column only moves that wait to the client threads.
- **The prefetch grows with the state.** Decision 540 found 12 µs a write in a short run, and we found 22 to 30 in runs of 35 s. So the same build took 5.8 / 11 in a short run, and 8.8 / 76 in a long one. Short runs flatter this rate.
- In one profile on the busy machine, about half of those threads' time was RocksDB's `Get`, through the partitioned filters of level 0. [Resident tables](500-resident-tables.md) avoid that, but began only at 460 MB of tables.
- This VM's kernel is started with `sched_vcpu_pack=15`. We suppose that this is why threads wait while cores idle. We did not change it.

## The lookup

One cluster on the busy machine switched between three ways, for 27 to 30 s from an empty state. A cell has the µs of a write on the prefetching threads, and after a semicolon those on the reading threads.

| Load and disks | RocksDB, as before | [Only the filters are resident](650-filters-only.patch) | **Wholly resident** |
|---|---|---|---|
| 45,000/s, fast | 13.6; 3.4 | 12.6; 3.4 | 9.9; 2.4 |
| The same, disturbed | 14.3; 3.8 | 11.9; 3.7 | 9.3; 2.9 |
| 25,000/s with four reads each, fast | 13.0; 31.9 | 11.4; 31.3 | 11.6; 27.0 |
| 40,000/s with two reads each, tmpfs | 15.7; 11.8 | 13.7; 12.3 | 15.0; 9.6 |
| 60,000/s, tmpfs, three runs that missed the threads for the disk | 12.0, 11.2, 14.2 | 10.2, 10.2, 12.2 | At least 7.7, 7.8, 9.2 |

**The threshold is removed.** That takes about 30% off the prefetch under `harbor` on fast disks, which is 4 µs of a write's 169. A state of 2 TB gains nothing. Small states, and so the fault tests, now look keys up as large ones do.
**No gain in latency has been shown.**

It has a cost where a read cannot be tried without waiting, as on tmpfs, on ZFS, or before Linux 6.5. A row in a table then always takes a worker, where RocksDB's cache used to answer. On tmpfs that took back the gain, and no more.
Rows of a small state now also depend on the page cache, which the kernel may take away.

**A wrong guess** was that RocksDB's cache of unpacked blocks would beat a read of the page cache, so that only the filters should be asked. That pays twice for every old key.

## What did not win

A slice's latency followed the size of the state far more than its variant, and each variant had only three or four slices. So these runs can show only large effects. Cells are the median window's p50 / p99 in ms, and the µs of a write.

| 100,000/s, with 1.4 s stolen | | | |
|---|---|---|---|
| Unchanged | 7.6 / 17, 179 | Followers' rounds last at least 150 µs; 300 | 7.9 / 15, 176; 7.9 / 15, 171 |
| Client threads never nap; nap for 200 µs | 6.3 / 17, 180; 7.0 / 14, 178 | The leader's do | 10.5 / 19, 176; 8.3 / 14, 173 |
| One client thread on followers; on all | 6.5 / 12, 165; 7.1 / 15, 169 | All rounds last 200 µs | 9.6 / 16, 168 |
| Three | 9.2 / 21, 187 | Background threads have a low priority | 7.4 / 14, 181 |
| Client threads in `SCHED_BATCH` | 9.7 / 18, 180 | Each node has its own cores | 6.0 / 10, 174 |

- **A least length for a round** saves up to 11 µs, and adds latency. One client thread saves 14, but fills that thread, and had the worst p99 in bursts.
- **Two or four senders** did nothing for the stream at 160,000/s: 11.9 / 20 and 12.5 / 20, against 11.1 / 22. Nor did Reno, at 11.5 / 19.
- Another run tried more senders, larger writes by the driver, no receiver, polling workers, no shared acknowledgements, and fewer barriers or appends. With 9.6 s stolen, its medians lay between 7.8 and 28 ms in no order that we believe.
- **Bursts** were switched in a run with 16 s stolen. The worst window had 36 ms unchanged, and 19 to 39 in thirteen variants. So we cannot say whether the thresholds act too late, though forcing the receiver on gave 23.
- We probably spoilt those runs, and two more, by first filling 60 GB of fresh memory, which took the VM over two minutes.

| Whole runs of 5 s on the quiet machine, one each | p50 / p99, ms | With `MIMALLOC_ALLOW_THP=1` |
|---|---|---|
| 100,000/s | 5.8 / 11.3 | 5.0 / 9.3 |
| The same, from four threads of load and not the default of seven or eight | 5.2 / 9.5 | |
| Threefold bursts | 2.5 / 8.9 | 2.5 / 8.4 |
| The stream at 160,000/s, all served, for 11 s, while it switched | 12.5 / 24, 100 µs | |

The `dist` profile, another allocator and values from the receiving node were not tried.

## What stands in the way

Five nodes, their disks and the load want more cores than this VM gives them at once, and the wait lands on whichever thread is not favoured. Giving each node its own cores gave the best p99.
So the next step is a machine for each node, with enough cores. On one machine, only less CPU time in `h2` can help much: the client threads take a quarter.
