# The main job at `9d264df`, against `6aff338` and PostgreSQL

The method is that of [the last such runs](main-job-at-d6a16e4.md), on another 32-core AMD VM. All builds faced this build's load generator, emulated disks and [relay](../decisions/139-a-relay-that-does-not-sleep.md).
Runs this short see few snapshots and no collection. All answers were right. A cell is the writes' p50 / p99 in ms. A star marks a run from which the host stole over 1 s of CPU time.

## `harbor` at 40,000 writes/s, for 5 s

| Disks | `9d264df` | `6aff338` | PostgreSQL | Floor |
|---|---|---|---|---|
| Fast | 1.97 / 4.51, 2.11 / 5.05, 1.99 / 4.61 | 5.57 / 8.64, 5.44 / 8.57, 5.15 / 10.2 | 4.32 / 20.1, 4.00 / 7.65, 3.71 / 7.46 | 0.73 / 1.59, 0.79 / 1.82, 0.70 / 1.51 |
| Network | 3.55 / 7.04\*, 3.38 / 6.91, 3.28 / 6.01 | 9.98 / 15.9, 9.60 / 14.5, 9.73 / 15.8 | | 1.51 / 2.61, 1.49 / 2.70, 1.45 / 2.47 |
| Fast, 1.04 ms apart | 4.25 / 8.26\*, 3.58 / 5.82, 3.47 / 6.53 | 8.10 / 12.9\*, 7.17 / 11.7, 7.04 / 10.7 | | 1.83 / 3.08, 1.71 / 2.61, 1.71 / 2.72 |
| One shared | 3.63 / 7.04\*, 2.73 / 4.74, 2.70 / 4.77 | 4.77 / 7.62, 4.51 / 6.88, 4.77 / 7.49 | 5.15 / 9.98\*, 4.80 / 9.79, 4.64 / 9.15 | 1.01 / 2.20, 0.99 / 2.11, 0.88 / 1.74 |
| tmpfs | 1.13 / 2.62\*, 0.85 / 2.10, 0.93 / 2.45 | | | 0.47 / 1.03, 0.46 / 1.36, 0.43 / 1.03 |

**The steady state is inside the budget in two runs of three on fast disks and on a shared one. It is outside on network volumes and between zones.** No request failed.
On fast disks the p50 is 0.37 of `6aff338`'s and 0.50 of PostgreSQL's, and the p99 is 0.53 and 0.60. Reads had a p99 of 1.5 to 2.4 ms, and of 2.8 to 4.5 ms between zones.

The price is CPU. With polling, a write takes 370 µs on all five nodes together, where `6aff338` takes 205 and PostgreSQL 220 to 250.

## Faults and deletes, on fast disks

| Scenario | Runs |
|---|---|
| `leader-loss`: the longest pause at the other nodes after a kill | Not judged, since the sender was late\*; 4.5 and 14.2 ms, with no failed write there |
| The same after silence | 302\*, 310 and 318 ms |
| `rolling-restart` | No request failed. The longest pauses were 13.8\*, 8.6 and 8.1 ms |
| `retention` for 10 s, with deletes | 3.84 / 8.57\*, 3.06 / 6.33, 2.96 / 6.62 |
| The p99 of the same without deletes | 7.74, 5.21 and 5.28 |
| The median first page, in the second half of the runs with deletes | 24, 24 and 26 ms, against a target of 10 |

## Two changes by themselves

These are runs of 3 or 4 s at `9a0c274`, on a third VM. The disks are fast unless a row says otherwise.

| Load | As built | Without [polling workers](../decisions/137-no-thread-of-a-write-sleeps.md) |
|---|---|---|
| `harbor` | 2.04 / 5.44, 1.97 / 3.84, 1.94 / 3.79 | 2.93 / 4.99, 2.80 / 5.60, 2.81 / 5.18 |
| On network volumes | 3.31 / 6.59, 3.28 / 5.25, 3.12 / 6.40 | 3.94 / 6.56, 4.08 / 6.78, 3.87 / 5.73 |
| `--burst 3` | 2.25 / 10.3, 2.62 / 12.7\*, 2.40 / 14.1 | 2.61 / 10.7, 2.64 / 10.5, 2.62 / 12.0 |
| `--reads 3 --scans 0.25` | 8.03 / 52.0\*, 5.98 / 18.7, 5.98 / 20.1 | 5.38 / 25.9, 5.73 / 17.8, 5.73 / 14.2 |

Polling takes 0.6 to 0.9 ms off the steady median, and is kept for that. Its gain in the p99 is unsure, and it loses a little under bursts and heavy reads.
**Heavy reads are slow either way.** [An earlier build](../decisions/123-untuned-shapes.md) had a p99 of about 9 ms on another machine. The two have not been timed in turn.

| `whole-job`, while two nodes return | As built | Without [yielding to slow commits](../decisions/150-what-upkeep-adds.md) |
|---|---|---|
| Writes | 2.70 / 7.33, 2.58 / 6.82, 3.60 / 9.86\* | 3.65 / 12.7\*, 2.67 / 6.88, 3.55 / 9.54\* |
| Seconds of catching up for each second away | 0.23, 0.23, 0.28\* | 0.40\*, 0.24, 0.91\* |

That shows no harm, and no gain on a quiet host.

At 100 writes/s, `9a0c274` took 1.74 / 2.64, 1.85 / 2.90 and 1.87 / 2.56, and `91c1c15` took 1.68 / 2.48, 1.78 / 2.37 and 1.88 / 2.64. So a quiet cluster's median has risen by 0.07 ms at most.
