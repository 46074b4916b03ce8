# The main job at `03aa6f9`, against `6aff338` and PostgreSQL

`tidemark-perf compare`, three rounds, on a 32-core AMD VM that ran nothing else, with `release` builds and default settings. A run lasted 5 s, or 4 s in the second table.
Runs so short see few snapshots and no collection. The order was the same in every round, with the new build first. All answers were right.
PostgreSQL is version 15, with `ANY 2` and a client that batches. A cell is the writes' p50 / p99 in ms.

## `harbor` at 40,000 writes/s

No request failed. The host stole at most 2.4 s of CPU time from a run.

| Disks | `03aa6f9` | `6aff338` | PostgreSQL | Floor |
|---|---|---|---|---|
| Fast | 3.57 / 7.17, 3.34 / 7.29, 3.33 / 6.62 | 6.24 / 12.0, 5.86 / 10.5, 5.63 / 11.7 | 5.21 / 25.7, 4.35 / 12.4, 4.89 / 9.86 | 0.77 / 1.83, 0.75 / 1.82, 0.78 / 1.68 |
| Network | 5.02 / 10.2, 5.02 / 8.19, 4.77 / 8.32 | 10.6 / 18.4, 10.2 / 18.8, 10.6 / 20.1 | 7.74 / 14.5, 7.17 / 13.0, 7.42 / 13.4 | 1.53 / 2.95, 1.53 / 3.27, 1.54 / 2.74 |
| Fast, 1.12 ms apart | 6.33 / 9.79, 6.37 / 9.79, 6.14 / 10.1 | 8.70 / 12.4, 8.64 / 13.6, 8.51 / 13.1 | | 1.91 / 2.94, 1.95 / 3.52, 1.96 / 3.57 |
| One shared | 4.38 / 7.13, 4.32 / 7.36, 4.01 / 7.01 | 4.42 / 7.07, 4.51 / 7.33, 4.51 / 6.72 | 4.64 / 8.77, 4.70 / 8.89, 4.42 / 8.32 | 0.96 / 2.14, 0.92 / 2.25, 0.97 / 2.09 |
| tmpfs | 2.22 / 3.89, 2.53 / 5.28, 2.33 / 3.92 | 2.17 / 4.09, 2.32 / 4.32, 2.25 / 3.95 | | 0.51 / 1.64, 0.54 / 1.69, 0.52 / 1.50 |

**The budget is missed on every real kind of disk.** On tmpfs nothing has changed, so the whole gain at this rate is from [filling segments](../decisions/091-one-trip-for-each-fsync.md).
The 2.3 ms that a write takes without any disk are now the largest part.

Batches of 64 for the store gave 3.31 / 6.21, 3.34 / 6.30 and 3.34 / 6.88 on fast disks, for 8 µs more CPU a write. That is a lower p99 in two rounds of three, and we have not adopted it.

## Other loads

A star marks a run from which the host stole over 5 s.

| Load | `03aa6f9` | `6aff338` |
|---|---|---|
| A scan for every four writes, tmpfs | 2.67 / 4.70, 3.23 / 5.82, 2.88 / 4.96. Read p99 3.6, 4.3, 3.7 | |
| `harbor` at 80,000/s, tmpfs | 4.83 / 10.9, 9.28 / 26.5\*, 3.89 / 7.01 | 4.70 / 11.7, 14.0 / 51.5\*, 6.53 / 24.3 |
| `small` at 130,000/s, tmpfs | All served: 14.0 / 37.4\*, 14.8 / 30.7\*, 8.38 / 15.4. The driver took 7.1 to 7.5 µs a write | Served 96,000, 86,000\* and 107,000/s |
| `small` at 200,000/s, tmpfs, with a late sender | Served 101,000, 93,000\* and 113,000/s | |
| `away` for 5 s, fast disks | 3.47 / 8.70, 3.89 / 9.86, 3.36 / 8.70. Catching up took 0.27, 0.32 and 0.28 s for each second away | |
| `rolling-restart`, fast disks | 3.55 / 9.09, 3.69 / 10.4, 3.26 / 9.15. No request failed, and the longest pauses were 9, 19 and 10 ms | |

[Before](each-step-alone.md) the [cheaper tick](../decisions/095-a-waiting-call-costs-nothing.md), the overload served 109,000 and 93,000/s in its quiet rounds. So that change shows no gain in rate, although the store's batches shrank at the same time.
