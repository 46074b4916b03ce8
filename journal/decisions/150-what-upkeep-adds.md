# 150. What upkeep adds to a write

## The problem

`whole-job` had a p99 of 9.7 ms on fast disks, where the steady state had 5.5. Nobody had traced it. We expected bursts on the three disks that every commit then needs.

## Where the time went

These runs are from a 32-core AMD VM that ran nothing else, at 40,000 writes/s on fast disks. One cluster lost and regained the two followers nine times, for 3 s each,
with another design each time, in a shuffled order. That was done three times. A cell is the mean of the p50 and of the p99 of windows of 100 ms, in ms.

| What goes on | p50 / p99 |
|---|---|
| The floor for three fsyncs of three, and an empty call (whole runs) | 0.65 / 1.30, 0.64 / 1.45, 0.64 / 1.32 |
| Five members, in `harbor` | 2.8 / 4.7 |
| Three members, and no upkeep (27 samples) | 2.2 to 2.9 / 4.3 to 7.6, with a median of 2.5 / 5.2 |
| The first 0.9 s, in which one follower catches up by log | 3.5 / 7.5, 3.6 / 9.4, 3.6 / 8.1 |
| The next 2 s, in which the other is rebuilt | 3.7 / 7.0, 3.4 / 6.5, 3.7 / 7.1 |

**So a quorum of three of three costs about 0.5 ms of p99, and our guess was wrong.** Traces showed two other causes.

1. **The catch-up held up the leader's sender.** The slowest writes spent 2 to 3 ms on their way to a follower, and 3 ms on the way back after their commit. The sender ran for up to 6 ms at a stretch.
   [Decision 100](100-streaming-old-log.md) meant it to turn to the next peer after each append. But Tokio looks at the tasks that other threads have woken only after 31 turns of a busy one, which is 8 MiB.
2. **The rebuild took cores.** Its donors and its receiver took 2.4 of them, and the emulated disks took more too. On an Intel VM the leader's mean fsync went only from 0.13 to 0.3 ms, while
   the median write went from 1.2 to 3.7 ms. The scheduler watched only fsyncs, so it saw little to yield to. A saturated link would be as invisible.

## Options

Each row differs from the first by that one change. All have [staggered rolls](151-staggered-rolls.md) and lulls, and none has the fix of the sender. A star marks 12 s of stolen time. The others had 1 s at most.

| Design | The whole return | Windows' p99 in the catch-up | In the rebuild | Fetched, MB/s | Verdict |
|---|---|---|---|---|---|
| None | 3.5 / 8.4, 3.4 / 9.4, 3.6 / 9.3 | 7.5, 9.4, 8.1 | 7.0, 6.5, 7.1 | 424, 410, 371 | |
| Yield to slow commits, and begin a transfer at 128 MiB/s and not 512 | 3.0 / 8.3, 3.2 / 8.3, 3.1 / 8.1 | 8.3, 8.5, 7.3 | 5.9, 6.3, 6.6 | 129, 204, 262 | **Kept** |
| Hold the rebuild to its floor | 3.0 / 8.4, 6.3 / 14.3\*, 3.0 / 9.2 | 8.6, 12.0\*, 9.9 | 4.7, 11.8\*, 5.2 | 37, 21, 35 | The most that yielding could gain |
| Old log at five times the writes' rate | 3.5 / 8.0, 3.3 / 7.7, 3.5 / 8.6 | 7.3, 6.9, 6.9 | 7.3, 6.7, 7.5 | 266, 303, 318 | It hides cause 1, and leaves no margin for 0.25 s |
| No voter has a turn while none can be spared | 3.4 / 9.5, 3.5 / 9.0, 3.6 / 9.2 | 9.4, 8.4, 7.9 | 6.3, 7.0, 7.6 | 338, 448, 453 | No gain |
| A member that is behind writes no zeroes | 3.3 / 8.8, 3.5 / 8.8, 3.4 / 8.3 | 8.3, 8.5, 8.1 | 6.0, 7.3, 6.6 | 300, 468, 364 | No gain |
| Background threads get time slices of 0.4 ms | 3.3 / 8.5, 3.6 / 11.2, 3.6 / 8.8 | 7.7, 10.9, 7.4 | 6.7, 6.9, 7.1 | 241, 130, 354 | No gain |
| They get `SCHED_IDLE` | 3.4 / 8.8, 3.0 / 8.9, 3.2 / 8.5 | 9.6, 8.9, 8.3 | 6.5, 6.2, 6.3 | 469, 222, 398 | It gains 0.5 ms. But they hold locks that applying needs, and would starve on a busy machine |

The rates are the bytes of about the first 3 s, divided by 3 s, so they include the receiver's start. The catch-ups took 0.22 to 1.08 s for each second away, with no pattern among the designs.
The log arrived within 0.5 s wherever we looked. The rest is applying, which begins at the last snapshot. That was 50,000 to 190,000 entries old, where 3 s away are 120,000.

## Yielding to commits

[The manual](../../docs/design.md#background-work) describes it. [Decision 125](125-one-scheduler-for-the-disk.md) rejected commits because they also follow the network and the CPU. That is now the reason to watch them.
**The price is a slower rebuild or backup wherever it would slow the clients.** It was half as fast above.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Which figure? | The longest wait of each tick, averaged over 0.1 s | The mean, which hardly moves while the p99 does |
| When is the baseline sampled? | In lulls of all members, by the time of day | While this member is idle, since another's work would then count as normal |
| How are samples combined? | The second longest of eight | A weighted mean and deviation: one noisy lull lifted the limit for the next rebuild. A median and its deviation, which the table above has: in a model of a noisy host, a backup got 331 MB/s, and now gets over 400 |
| Do flushes yield to it? | No | A later snapshot means a longer replay, which is what limits a catch-up |

**A false result:** we first changed the threads' policies from outside, ten times a second, and saw p99s of 9.1, 6.9, 7.5 and 10.0 ms. That script had found no threads. So this is the noise between four equal designs, on a busy host.

## The final build, on a starved host

**The fix of the sender and the final baseline have not been timed on a quiet machine.** These are all the runs, on a 32-core AMD VM whose host was short of cores.
"Before" lacks this decision and decision 151. A cell is p50 / p99 in ms, the seconds of catching up for each second away, and the stolen time.

| `whole-job` | Before | After | After, with old log held to 5.5 times the writes |
|---|---|---|---|
| Fast disks | 26 / 79, 1.12, 100 s | 65 / 2,007, 13.8, 564 s | 54 / 2,007, 1.27, 619 s |
| Fast disks | 21 / 41, 0.37, 102 s | 35 / 65, 0.93, 166 s | 31 / 65, 0.72, 159 s |
| Network volumes | No result within 170 s | 21 / 36, 0.65, 61 s | |

"After" is worse in both pairs. It also lost 10 to 13 cores to the host, and "before" 7 to 9. So a regression on starved hosts is neither shown nor ruled out.

A `backup` after 9 s, on the quiet VM and with the median baseline, took 2.8 / 6.0 ms at 109 MB/s without yielding to commits, and 2.6 / 5.8 ms at 72 MB/s with it. Fixed steps are most of so small a backup.
