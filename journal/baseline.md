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
