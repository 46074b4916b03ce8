# 551. What standbys cost

The target is that 16 standbys serve 14 times what one does and cost the members no more than one, and that 100 run on one machine. [550](550-standbys.md) has the design.

All figures are single runs of 3 to 16 s with three members, on 15 cores of a busy machine, with all files in memory. So the p99s say little. [The script](551-standbys.py) made the first two tables.

## CPU, in cores

The members' figures are mostly threads that poll, which hides small differences.

| Load | Standbys | All members | All standbys | The busiest standby |
|---|---|---|---|---|
| None | 0, 1 and 16 | 0.075, 0.075 and 0.060 | 0.005 for one, 0.075 for 16 | 0.012 |
| None, on cores shared with builds | 2 and 100 | 0.055 and 0.055 | 0.012 and 0.32 | 0.037 |
| 2,000 small writes/s at the members | 0, 1 and 16 | 1.48, 1.43 and **1.76** | 0.09 and 1.59 | 0.20 |
| 20,000 linearizable reads/s at the standbys, and 100 writes/s | 1 and 16 | 0.90 and 0.89 | 1.14 and 4.72 | 1.00 |
| 40,000 `harbor` writes/s at the members | 0 and 2 | 10.0 and 9.2 | 0.85 | 0.49 |

The members sent one feed in every run, within 7 s of the start. We did not find out why they took more CPU beside 16 standbys under writes. They sent the same bytes, and shared their cores with 16 more processes.
An idle standby has 22 to 26 threads and 6 to 8 MB of its own memory. A hundred were ready 2 s after they were started, and answered a load of 300 writes and 1,500 reads a second without a wrong answer.

## Latency, as p50 / p99 in ms

| Load | Writes | Linearizable reads |
|---|---|---|
| 40,000 `harbor` writes/s at the members, with no standby | 0.82 / 3.3 | 0.75 / 3.3 |
| The same with two, on the same cores | **1.05 / 5.0** | 0.94 / 4.5 |
| 20,000 reads/s at one standby | 0.94 / 1.7 | 0.66 / 1.7 |
| The same over 16, all but one of which are two hops away | 1.14 / 12 | 1.35 / 7.3 |

| Through one standby, with small values | Writes | Linearizable reads |
|---|---|---|
| 40,000 writes and 10,000 reads a second | 0.92 / 3.5 | 2.4 / 4.7 |
| 2,000 writes and 100,000 reads a second | 1.2 / 3.1 | 2.2 / 4.8 |
| The first, in a relaxed cluster | 0.66 / 6.0 | **93 / 155** |

Under writes a read waits for the feed, which pauses for 1 ms after each batch. In a relaxed cluster it waits for an fsync on a majority, and then for the statuses that tell the source of it.

A standby that was started under 40,000 `harbor` writes/s fetched 407 MB, and was ready after 3 s. Paused for 4 s, it was within 0.2 s of the members again 2 s later.

## A source that is behind

The first version left a source only if that sent nothing for 2 s. A feeding standby with a slow disk sends all the time, so its whole region fell behind with it, and others even moved back to it for coming first in their lists.
A source now says whether it is ready. The simulator gives the feeder a slow disk, and the old rule is its mutant `StayWithLaggingSource`.

## What was not measured

- **That 16 serve 14 times what one does.** One standby took 100,000 reads/s, and 16 of those need more cores than this machine has. They share only the first standby's questions to the members, of which at most eight are open.
- The main job's p99 beside standbys that have machines of their own.
- A state of more than 0.5 GB, and a real distance.
- One standby that feeds many at the peak. One thread writes to all their sockets, and 15 would need 1.1 GB/s of it, so such a region should be a tree.
