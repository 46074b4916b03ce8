# The main job at `d6a16e4`, against `6aff338` and PostgreSQL

`tidemark-perf compare`, three rounds, on a 32-core AMD VM that ran nothing else, with `release` builds and default settings. The order was shuffled in each round, and all faced this build's load generator.
Runs this short see few snapshots and no collection. All answers were right, and no request failed. PostgreSQL is version 15, with `ANY 2` and a client that batches.
A cell is the writes' p50 / p99 in ms. A star marks a run from which the host stole over 5 s of CPU time.

## `harbor` at 40,000 writes/s, for 5 s

| Disks | `d6a16e4` | `6aff338` | PostgreSQL | Floor |
|---|---|---|---|---|
| Fast | 2.64 / 5.47, 2.48 / 4.86, 2.59 / 6.11 | 5.89 / 10.6, 5.31 / 9.79, 5.44 / 9.21 | 4.99 / 20.0\*, 4.16 / 9.28, 3.97 / 8.38 | 0.80 / 1.80, 0.73 / 1.65, 0.74 / 1.53 |
| Network | 3.81 / 6.30, 4.00 / 6.66, 3.62 / 7.10 | 10.2 / 15.2, 9.79 / 15.9, 9.86 / 14.3 | 6.59 / 14.8, 6.75 / 12.0, 6.72 / 11.7 | 1.46 / 2.52, 1.47 / 2.42, 1.40 / 2.43 |
| Fast, 1.15 ms apart | 6.14 / 11.2\*, 4.99 / 7.49, 5.79 / 10.1\* | 8.51 / 12.7, 7.87 / 11.6, 9.09 / 13.8\* | | 1.88 / 3.11, 1.85 / 2.93, 1.93 / 2.95 |
| One shared | 3.39 / 6.14, 3.49 / 6.62, 3.52 / 6.40 | 4.22 / 6.27, 4.42 / 6.75, 4.54 / 7.39 | 4.29 / 8.03, 4.32 / 8.32, 5.31 / 16.1 | 0.92 / 1.92, 0.89 / 1.91, 0.92 / 2.07 |
| tmpfs | 2.02 / 3.85, 1.68 / 3.21, 2.13 / 3.85 | 2.29 / 4.13, 2.05 / 3.95, 5.79 / 164\* | | 0.50 / 1.25, 0.47 / 1.19, 0.59 / 2.23 |

**The budget is missed on every real kind of disk,** by 0.5 ms at the median of the runs on fast ones. There the p50 is 0.48 of `6aff338`'s, and the p99 0.56.
Reads had a p99 of 2.2 to 3.0 ms, and of 4.9 to 7.3 ms between zones.

On tmpfs the median is four times the floor's, and hardly below `6aff338`'s. [Before three hops](batches-hops-and-the-scheduler-alone.md#steps-on-the-write-path) it was 1.4 and 1.8 ms on another VM,
so sharing acknowledgements may cost time where a hop is nearly free. That pair has not been timed in turn on tmpfs.

## Other loads, at `d6a16e4` only

| Load | Runs |
|---|---|
| `harbor` at 120,000/s, tmpfs | All served: 4.58 / 10.7\*, 3.76 / 8.32, 4.25 / 11.0 |
| `harbor` at 160,000/s, tmpfs | All served: 9.92 / 42.5, 6.66 / 17.4, 7.20 / 38.7 |
| `small` at 200,000/s, tmpfs | All served: 5.18 / 10.8, 4.77 / 12.4, 4.54 / 9.60. The driver took 4.7 to 4.8 µs a write, polling included |
| `harbor` at 40,000/s, volumes of 125 MB/s | 12.0 / 42.0, 12.5 / 28.3, 11.7 / 31.0 |
| The pause at the other nodes after the leader is killed, fast disks | 42, 48 and 44 ms, against a target of 25 |
| The same after it falls silent | 310, 311 and 321\* ms, against 350 |

At the three high rates the floor's own p99 was 3 to 8 ms, and the load was about 1 ms late. So this machine can hardly show a p99 of 5 ms there.
