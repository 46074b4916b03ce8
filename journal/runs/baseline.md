# The baseline

The first commit that did the main job from start to finish is **`105b6b6`**, tagged `baseline`. It has
tonic in front, glibc's allocator and no tuning. Later versions are measured against it.

One quiet 32-core VM (AMD EPYC) with one virtual disk, five nodes and the load on it; etcd is Debian's
3.4.23. Three runs of

    tidemark sweep --workload W --rates 4000,40000 --seconds 4 --systems strict,etcd,floor

Latencies are in ms, each run's in order. A failed request counts as 2 s.

| Workload, offered | System | Served /s | p50 | p99 |
|---|---|---|---|---|
| `harbor`, 4,000/s | Tidemark | all | 1.71, 1.79, 1.71 | 2.54, 2.64, 2.69 |
| | etcd | all | 4.64, 4.96, 4.58 | 10.8, 12.5, 10.7 |
| | floor | | 0.73, 0.81, 0.71 | 1.24, 1.54, 1.15 |
| `harbor`, 40,000/s | Tidemark | all | 4.93, 4.29, 4.48 | 17.8, 17.8, 15.4 |
| | etcd | 8,316, 8,341, 7,444 | most fail | most fail |
| | floor | | 0.87, 0.89, 0.97 | 1.46, 1.46, 1.91 |
| `small`, 4,000/s | Tidemark | all | 1.66, 1.66, 1.67 | 2.40, 2.54, 2.38 |
| | etcd | all | 4.00, 4.22, 3.85 | 9.4, 11.5, 9.2 |
| | floor | | 0.70, 0.74, 0.73 | 1.11, 1.23, 1.18 |
| `small`, 40,000/s | Tidemark | all | 2.75, 2.90, 2.81 | 206, 4.77, 17.9 |
| | etcd | 8,658, 7,982, 7,541 | most fail | most fail |
| | floor | | 0.85, 0.83, 0.88 | 1.44, 1.48, 1.67 |

etcd's figure at 40,000/s is what it serves while overloaded, which is less than its best.

So the baseline carries the rate but misses the 5 ms p99 by three times. A few commits later
(`bd422f6`), the leader's driver thread was 93-96% busy at 40,000/s, an append took 2.2-2.7 ms on
average to become durable, and `small` topped out at 56,000-69,000/s.

## Against `e3d8678`

The two commits in turn, three times, on one quiet VM of the same kind: `tidemark sweep --systems
strict` with `--rates 4000,40000 --seconds 5`, then with `--workload small --rates 150000 --seconds 3`.

| | Baseline | `e3d8678` |
|---|---|---|
| `harbor`, 4,000/s: p50 | 1.74, 1.74, 1.65 | 1.62, 1.67, 1.53 |
| p99 | 2.72, 2.59, 2.61 | 2.54, 2.48, 2.42 |
| `harbor`, 40,000/s: p50 | 5.31, 4.54, 4.35 | 3.49, 3.66, 3.42 |
| p99 | 15.4, 14.5, 16.6 | 6.5, 7.5, 6.1 |
| `small`, 150,000/s offered: served | 66,430, 70,245, 70,123 | 149,693, 149,731, 147,422 |
| p50 | most fail | 10.4, 7.5, 44.5 |
| p99 | most fail | 31, 37, over 1% fail |
| The floor straight afterwards: p99 | 1.63, 1.90, 1.72 | 16.4, 19.3, 13.5 |

The last row is odd: the floor runs none of the node's code. Our guess is that the disk was still
discarding the larger run's files. If so, deleting one run's data may also be what spoils the tail of
some other short runs.

## Against `7972968`

The same way, with `--systems strict,floor --rates 100,40000 --seconds 10`, then `--workload small --rates
150000 --seconds 5`. Other tenants held our processors back for 5 to 18 s in each of the first two pairs of
runs, and for 140 to 200 s in the third.

| | Baseline | `7972968` |
|---|---|---|
| `harbor`, 100/s: p50 over the floor's | 1.43, 1.29, 1.33 | 1.24, 1.29, 1.34 |
| `harbor`, 40,000/s: p50 | 5.28, 7.93, 309 | 4.03, 4.01, 14.8 |
| p99 | 21.0, 34.3, over 1% fail | 10.4, 7.2, 39.7 |
| The floor's p99 | 1.69, 1.50, 2.65 | 1.43, 1.71, 2.17 |
| `small`, 150,000/s offered: served | 71,755, 64,238, 39,085 | 149,821, 148,904, 114,041 |
| p99 | most fail | 24.8, 46.9, over 1% fail |

## Before and after writing each value once

`tidemark dev --segment-size 64MiB --log-retain 512MiB` and `tidemark bench --rate 40000 --seconds 20`, in turn,
on another such VM. The processors waited for 1 to 7 s a run, but for 20 s in the first run on the right.

| | `0ef25e8` | `efe4b0b` |
|---|---|---|
| p50 | 3.65, 3.85, 3.76 | 3.90, 3.38, 3.28 |
| p99 | 8.13, 7.36, 7.49 | 11.0, 5.28, 5.09 |
| p99.9 | 24.8, 25.5, 18.9 | 21.8, 16.5, 11.5 |
| MB/s to the disk | 858, 852, 854 | 358, 370, 370 |

So **on these AMD machines the 5 ms is narrowly missed**, where the Intel machine of [the benchmarks](benchmark-runs.md#results)
gives 3.3 to 3.7. An append takes 1.6 ms here and 1.1 there, and every other stage is about half as long again too.

## Against `e9964e4`

In turn on a 32-core AMD VM, three times: `tidemark sweep --systems floor,strict`, with `--rates 100 --seconds 8`, then
`--rates 40000 --seconds 10`, then `--workload small --rates 150000 --seconds 5`. The processors waited for 1 to 13 s a run.

| | Baseline | `e9964e4` |
|---|---|---|
| `harbor`, 100/s: p50 over the floor's | 1.61, 1.31, 1.55 | 1.49, 1.54, 1.31 |
| `harbor`, 40,000/s: p50 | 3.87, 3.92, 4.51 | 3.23, 3.15, 3.12 |
| p99 | 22.0, 16.6, 26.9 | 5.18, 4.61, 4.51 |
| The floor's p99 | 1.35, 1.42, 1.36 | 1.42, 1.47, 1.31 |
| `small`, 150,000/s offered: served | 78,325, 79,782, 79,443 | 149,682, 149,995, 149,772 |
| p99 | over 1% fail | 11.8, 10.8, 11.7 |

## Against `15d1cc7`

The same commands on another such VM, which had busy neighbours: the processors waited for 5, 48 and 83 s in the
baseline's runs, and for 15, 66 and 58 s in the others.

| | Baseline | `15d1cc7` |
|---|---|---|
| `harbor`, 100/s: p50 over the floor's | 1.46, 1.40, 1.31 | 1.71, 1.51, 1.22 |
| `harbor`, 40,000/s: p50 | 5.54, 9.02, 15.6 | 3.66, 6.66, 4.45 |
| p99 | 18.9, 42.8, 46.6 | 6.62, 16.6, 10.2 |
| The floor's p99 | 1.43, 1.70, 1.70 | 1.40, 2.74, 1.41 |
| `small`, 150,000/s offered: served | 68,439, 46,154, 43,525 | 149,848, 133,320, 119,425 |
| p99 | most fail | 91, and twice over 1% fail |

Those are worse than the table before, so we looked for a regression since. On a VM whose processors waited for under a
second, in turn four times, there was none:

| p99 | `e726434` | `15d1cc7` |
|---|---|---|
| `harbor`, 40,000/s | 4.96, 4.61, 4.22, 4.83 | 5.09, 4.58, 4.25, 4.64 |
| `small`, 150,000/s | 22.3, 16.5, 11.0, 14.0 | 15.3, 10.9, 10.1, 12.7 |

The `main` scenario on the Intel VM, in turn, after a first run of `15d1cc7` that gave 6.97 with a lateness of 0.86:

| | `e726434` | `15d1cc7` |
|---|---|---|
| p99 | 4.83, 4.54, 5.12 | 4.22, 4.80, 6.27 |
| The sender's own lateness, p99 | 0.26, 0.26, 0.70 | 0.20, 0.24, 0.60 |

Either build met the budget when the sender was on time, and missed it when the sender was late. The sender runs none of the
server's code, so we take it that some processors were slow in those runs. We did not find out why.
