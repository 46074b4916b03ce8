# 48. The CPU that a write costs, and the hand-offs between threads

**Partly superseded by decisions [57](057-recent-rows.md) and [58](058-one-loop.md):** rows now go to RocksDB in sorted batches, and a follower's
driver serves its clients.

**The problem.** A `harbor` write cost about 270 µs of CPU over the five nodes at 40,000 writes/s. The aim was 125.
**The aim is missed.** This entry says where the time goes, and what each way of saving it costs.

The figures are from five strict nodes and the load on one quiet 32-core AMD VM, in runs of 2 to 4 s, unless it says otherwise.
CPU time is each thread's `schedstat`, divided by the writes offered. There is one read for four writes.

## Where it goes

| Threads | Leader, µs a write | Four followers together | Sleeps a write, all nodes |
|---|---|---|---|
| API | 19 | 77 | 0.8 |
| Driver | 23 | 48 | 0.5 |
| Apply | 7 | 23 | 0.15 |
| Log writer | 6 | 23 | 0.5 |
| Prefetch and sender | 17 | | 0.2 |
| All, with the smaller ones | | 270 | 2.5 to 2.8 |

The API threads have 38% of the profile. A quarter of that is in the system call that sends a reply, which on loopback
also delivers it and wakes the client. About two fifths is in `h2`, Tokio and the crates beneath them. Our own API code
has under 1% of the profile. Three fifths of applying is in RocksDB, most of it in the memtable's skip list.

**A wrong guess.** We took the cost for one of hand-offs, and expected batching to halve it. But the leader's driver
never sleeps at this rate, so its rounds are batches already. On a starved Intel VM, where everything ran in large
batches at a median of 235 ms, a write still cost 127 µs. So no amount of waiting reaches the aim.

## Options

`3eabe04` has each of these behind a switch, and `b4351a1` removes them. A *pause* makes a busy thread sleep so that it
starts a round at most that often. The unchanged program's median drifted from 4.08 to 3.26 ms during the runs, so only
large differences in latency mean anything. Where a cell has two figures, they are two runs.

| | CPU, µs a write | p50 / p99, ms |
|---|---|---|
| As it was | 270, 270, 272 | 4.08 / 6.98, 3.52 / 5.34, 3.26 / 5.02 |
| **One API thread and not two** | 249, 243 | 4.06 / 7.20, 3.36 / 5.31 |
| API threads pause for 200 µs | 277 | 4.22 / 7.71 |
| One API thread with that pause, which a reply ends early | 248, 242 | 4.51 / 9.47, 3.55 / 5.25 |
| Prefetching pauses for 200 µs, which paces the leader's appends | 270, 269 | 4.02 / 7.87, 3.41 / 6.34 |
| That, and no sender thread | 260 | 3.86 / 6.14 |
| Drivers pause for 100 µs | 270 | 3.76 / 5.66 |
| The log's `Written` notice does not wake the driver | 273 | 3.55 / 5.82 |
| Applying pauses for 2 ms unless a read waits | 261 | 3.62 / 5.57 |
| All of them, with pauses of 150 to 200 µs | 211 | 4.00 / 5.63 |
| All of them, with pauses of 250 to 400 µs | 193 | 4.51 / 6.21 |

Pauses save CPU only when they are long enough to add 0.5 to 1 ms to the median, so none is kept. The pause in applying
saved 9 µs for nothing, but at that time a read waited so long for its confirmation that it seldom waited for the
state. Reads now take one round trip, so they would. That was not measured again.

## What is kept

**One API thread until it is saturated** (`a088334`). One thread is too few for bursts, and two were too few for `small`
at 150,000/s. So connections move: they spread over two and then four threads when one is saturated, and gather again
when half as many would have time to spare.

**One write for the replies of a turn** (`460f6a4`). `h2` flushes after every message of 256 bytes or more, so a read's
reply took two system calls.

The two together were timed against `b4351a1`, in turn, three times. **The first run of each cell is void**: other
tenants held the processors, and the sender was late. A star marks another run with a late sender. A thread was at first
judged over 8 ms. That spread the connections without need, so it is now 24 ms, which was timed only in the first three rows.

| CPU in µs a write; p50 / p99 in ms | Before | Judged over 8 ms | Judged over 24 ms (kept) |
|---|---|---|---|
| `harbor`, CPU | 258, 283, 293 | 231, 277, 272 | 235, 271, 261 |
| Its latency | 9.0 / 18.4, 4.90 / 12.9, 3.76 / 5.54 | 13.4 / 38.4, 3.79 / 5.98, 3.81 / 5.76 | 9.7 / 21.8, 3.74 / 5.28, 3.62 / 5.31 |
| Bursts of three times, p99 | 81, 34.6\*, 30.8 | 82, 34.8, 33.5 | 67, 41.0\*, 28.2 |
| Members 1 ms apart, CPU | 278, 302, 299 | 251, 286, 276 | |
| Its latency | 9.6 / 18.6, 6.91 / 11.8, 7.68 / 12.5 | 11.7 / 22.7, 6.56 / 10.8, 7.90 / 12.9 | |
| `small` at 120,000/s | 124 / 2007, 8.10 / 16.4, 8.03 / 19.1 | 21 / 55, 7.71 / 14.2, 7.81 / 14.1\* | |
| 100 writes/s, p50 | 2.08, 1.74, 1.76 | 2.19, 1.83, 1.74 | |

So a write costs 4% to 11% less, and no change in latency can be told from the noise. The quiet median was 0.1 ms higher
in two runs of three. We take that for drift, since the new program always ran second, but have not shown it. Bursts and
`small` miss the budget on this VM before and after. A node that gets one write a second uses 0.9% of a core, by one run
on a busy machine before these changes, which add no timer.

The end-to-end suite also passed on a scratch build that chose the number of threads at random every millisecond.

## A quiet node's prefetch

The driver [may not read the state](032-stepping-aside.md), so a quiet write wakes a prefetch thread, which then wakes
the driver. We let the driver spin and yield for up to 150 µs in place of the second sleep. At 100 writes/s, in turn:

| | p50, ms | p99, ms |
|---|---|---|
| It sleeps | 1.46, 1.61, 2.02 | 2.37, 2.51, 3.07 |
| It spins | 1.53, 1.54, 1.89 | 3.71, 2.72, 3.33 |

The median is within the drift and the tail is worse, so it is not kept. The 0.12 ms remains lost.

## Not built

- **Forwarding requests as raw bytes.** Decoding and encoding them is about 1% of the profile.
- **Sorted batches for the memtable.** Keys are spread evenly, so a batch of 40 shares only the top of the skip list,
  which is in the cache anyway. This is an argument, and not a measurement.
- **An HTTP/2 server of our own for unary calls.** It could save a good part of the 40 µs in `h2` and Tokio, and is the
  largest saving left. It would replace a well-tested parser of untrusted bytes.
- **250,000 `small` writes/s.** The leader's driver spends 6 µs on each, which allows about 165,000. Its profile is flat:
  moving large structures is 14%, and first touches of what another core wrote are most of the rest. Evaluation would
  have to leave that thread.
