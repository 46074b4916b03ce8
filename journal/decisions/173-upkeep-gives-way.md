# 173. Background work offers its core

## The problem

`whole-job` had a p99 of 7.3 ms, against 4.6 in the steady state. In `--trace-writes`, no stage stood out: during a rebuild every one was 1.5 to 3 times as long, even those that touch no disk.
In the slowest 2% of a catch-up, one or two hops took 2 to 3 ms, and it was another hop each time.

So we recorded `sched:sched_switch` and `sched:sched_wakeup` on 20 Intel cores, and added up each wait for a core of over 0.5 ms by the thread that ran there. Three or four cores were idle meanwhile.
Most waits were behind another client thread, a driver or the load. About a third were behind a flush, the check of a sealed segment, the applier or a transfer, although those took only 1 to 2 cores.
The kernel's tick is 4 ms. The two members that were behind polled like the others.

## The options, each by itself

On a 32-core AMD VM that ran nothing else, one cluster lost two followers for 3 s, and was measured for 3.5 s from their return, at 40,000 writes/s on fast disks. That was done with each design in a shuffled order, in six runs.
[The patch](173-switches.patch) on `f1c4e7b7` has the designs and the script. All but the first row leave out [the yielding to commits](150-what-upkeep-adds.md), so compare them with the second.

The first column of figures has the p99s of the five runs with at most 2.1 s stolen. The next four are means of those runs, and a *window* is 100 ms. Times are in ms.

| Design | p99 | Windows' p99, first second | Later | Fetched, MB | Catch-up for each second away | p99 with 25 s stolen |
|---|---|---|---|---|---|---|
| As it was | 7.1, 6.2, 7.6, 6.9, 6.8 | 6.4 | 5.4 | 580 | 0.23 | 13.6 |
| No yielding to commits | 7.9, 7.2, 8.3, 7.5, 6.3 | 6.6 | 6.5 | 1,280 | 0.27 | 14.7 |
| **Background loops yield every 100 µs** | 6.4, 8.1, 6.6, 7.1, 6.1 | 5.5 | 6.5 | 1,610 | 0.46 | 16.8 |
| **A member that is behind does not poll** | 7.9, 6.8, 7.6, 6.8, 6.0 | 6.0 | 6.2 | 1,190 | 0.39 | 16.5 |
| Old log is written to its socket by a thread of its own | 7.0, 7.6, 6.8, 7.2, 7.9 | 6.4 | 6.2 | 1,180 | 0.35 | 12.4 |
| Old log is read in pieces of 256 KiB, not 1 MiB | 7.7, 8.1, 7.7, 7.8, 6.6 | 6.6 | 6.7 | 1,390 | 0.45 | 18.7 |
| All four, and a driver that is behind yields too | 6.9, 5.2, 6.5, 6.6, 7.1 | 6.0 | 5.5 | 1,140 | 0.50 | 16.5 |

## What we chose

- **Yielding to commits stays.** It takes 1.1 ms off the windows of a rebuild, and was better there in all five runs. It still halves the rebuild's rate. On the 20 cores it held one to 90 MB/s.
- **The two bold designs are kept.** Each gains about 0.5 ms of p99 and was better in four runs of five, which is not far above the noise. The second can help only where nodes share cores, and elsewhere saves CPU.
- **Our first guess was wrong:** neither the leader's sender nor its rounds of 4 MiB of old log make the tail. Both changes are dropped.

The catch-ups took either about 0.23 or 0.4 to 0.7, and every new design had more of the slow ones. [Decision 174](174-reading-ahead-of-the-applier.md) has their cause.

**The budget of 5 ms is still missed.** With all four, the long waits that remain are nearly all behind another thread of a write, the load or an emulated disk. Five nodes on machines of their own would not share those cores, which we have not measured.

**A mistake:** as first built, a member that was behind never noticed a crowded machine, since only polling measured that. It went on yielding, and starved on a busy host. `f457fda2` fixed it.

## The whole scenario afterwards

These are all the runs of `scenario whole-job --seconds 3 --disks fast`, in turn, on another such VM. A cell is p50 / p99 in ms. The star marks 2 s of stolen time, and no other phase had over 0.7 s.
`9a202813` also has decision 174 and other changes since `f8ce968c`, so **this is no gain of one change by itself.**

| Build | Until the return, with trimming and then two nodes down | While they return | Catch-up for each second away | Rebuild, MB/s |
|---|---|---|---|---|
| `f8ce968c`, before | 2.16 / 5.50, 2.13 / 5.38, 2.13 / 5.57 | 2.75 / 7.13, 2.50 / 6.17, 2.32 / 6.27 | 0.78, 0.22, 0.22 | 194, 131, 130 |
| `9a202813` | 2.16 / 3.31, 2.14 / 3.17, 2.17 / 3.12 | 2.78 / 6.24\*, 2.50 / 4.96, 2.50 / 5.28 | 0.26\*, 0.22, 0.23 | 93\*, 135, 155 |
| The same without `0c1dec87` and `681e44ab`, which react to a rush of calls | 2.08 / 3.18, 2.10 / 3.07, 2.06 / 3.10 | 2.83 / 7.97, 2.45 / 4.99, 2.29 / 4.70 | 0.27, 0.22, 0.23 | 123, 163, 119 |

The last two rows differ by less than the noise. One lead is untried: each of the three nodes answers 16,700 calls a second here, just above the rate from which it has two client threads that do not poll.

## A backup's rate

One run each of `scenario copy --size 1GB --disks fast` on the 20 cores gave 371 MB/s with the default `--background-rate` of 768 MiB, and 590 with 1 GiB. The rebuilds made 568 and 650.
With `--size 2GB` and the default, one run gave 526 and 598. **So a backup still misses 560 MB/s.** The default stays, since old log at 1 GiB/s would fill a leader's link of 10 Gbit/s.
