# 67. Background I/O has a fixed rate

**Superseded by [decision 125](125-one-scheduler-for-the-disk.md).**

## The problem

The throttle for catch-up, transfers, backups and the scrub had a feedback loop. It timed every append and commit on the driver's
thread, cut its rate by a third whenever more than 1% took over 3 ms, and subtracted what compaction had written. With the default
settings, all of that moved the rate between 128 and 200 MiB/s. A mechanism stays only if a run shows its gain.

No earlier run does, because none compared the loop with a fixed rate. [At size](../runs/scale-runs.md), the loop sat at its floor,
and paced and unpaced runs came out level. [On five machines](../runs/five-machines.md#replacing-a-follower-paced-and-not), pacing did not help.

## The measurement

We ran `tidemark-perf scenario catch-up --rate 10000` six times with each build, in turn. Both were built from `f44257b3`. That commit
timed a commit only when its batch was applied, which would have held the loop at its floor, so we corrected that for these runs.

**The machine was shared and very noisy,** with a load average of 18 to 56 on 32 cores, and its disk had no room for a run at 40,000
writes/s. These runs could show only a large gain. Latencies are in ms, of the writes that were answered.

| | With the loop | At a fixed 200 MiB/s |
|---|---|---|
| p50 | 1.7, 2.0, 1.5, 2.0, 6.0, 2.0 | 4.1, 5.8, 2.5, 1.5, 2.1, 3.1 |
| p99 | 24.6, 25.7, 4.9, 6.7, 26.4, 10.9 | 44.5, 19.1, 18.2, 10.1, 8.1, 20.9 |
| p99.9 | 81, 79, 8, 31, 52, 60 | 73, 29, 53, 61, 54, 55 |
| Seconds for two followers to catch up by transfer | 5.0, 5.4, 4.8, 5.1, 6.2, 5.0 | 5.2, 4.5, 4.5, 4.3, 4.3, 4.5 |
| Runs that the scenario rejected, because the load generator was late | 1 | 6 |
| p99 of the same run's second half, with the throttle off in both builds | 46.9, 87.6, 13.8, 17.5, 15.7, 35.1 | 72.7, 15.2, 8.5, 9.7, 577.5, 11.3 |

The median p99 was 18 ms with the loop and 19 ms without. The last row shows the noise, which is far larger than that difference.
Transfers took about an eighth less time at the fixed rate. No answer was wrong.

One figure favours the loop: the load generator was late in every run without it. It was also late in 10 of the 12 halves that had
no throttle. We did not find out why. A faster transfer may take cores from it on a machine that has none to spare.

## What we chose

We removed the loop and the charge for compaction, which has a limit of its own. Background I/O now runs at `--background-rate`, and
an operator whose disk needs a gentler rate lowers that. The driver no longer times appends and commits for the throttle.

The comparison has not been made at 40,000 writes/s on a quiet machine. If that shows a cost, try a lower default first, since the
loop gave 128 MiB/s whenever commits were slow.
