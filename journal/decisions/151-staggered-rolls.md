# 151. Staggered rolls, and the deleter in turns

This takes up two patches of [decision 127](127-bursts-after-a-roll.md).

## Staggered rolls

`harbor` at 40,000 writes/s, in runs of 5 or 6 s. A cell is p50 / p99 in ms, and the seconds that the host stole.

| Disks | Machine | Together | Staggered |
|---|---|---|---|
| 125 MB/s | 20 Intel cores | 9.3 / 30.6, 1 s | 9.6 / 15.6, 2 s |
| Fast | 32 AMD cores | 5.2 / 11.1, 17 s; 3.4 / 7.8, 3 s; 2.6 / 5.4, 0 s | 5.2 / 11.5, 18 s; 3.1 / 5.7, 1 s; 2.8 / 5.6, 0 s |

On the narrow volumes, the p99 of windows of 100 ms rose after most rolls, to as much as 48 ms. Staggered, it stayed between 10 and 20 ms, with no stall in the first second.
On fast disks there is no sure gain. **Kept.**

## Overwrites

These are on fast disks and 32 AMD cores. The first two were traced, and a script changed their threads' priorities ten times a second, which may have raised the p99.

| Deleter | Seconds | p50 / p99 in ms, and stolen time | Disk bytes for a client's byte | Largest state, second half over first |
|---|---|---|---|---|
| Its own pauses | 60 | 3.5 / 7.7, 5 s | 1.9 | 1.04 |
| In turns, and all work yields to commits | 60 | 3.9 / 15.9, 87 s | 2.0 | 1.03 |
| The same | 120 | 12.0 / 36.9, 745 s | 1.59 | 0.95 |

In the first, a node wrote 82 MB/s of log, 29 of zeroes, 9 of tables and 6 of collected values. **The deleter's change shows no gain.** It is kept so that one mechanism paces the disk.
Freed files come in bursts, which reached ten in one run, and the log is offered eight. A higher limit was not timed.
