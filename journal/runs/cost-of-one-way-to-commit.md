# What the fixes after `e089171` cost in latency

## Removing early commits: `45ab491`

At 40,000 writes/s the median write took 0.9 ms longer, and the p99 was 1.1 ms higher. Both builds missed the budget of 5 ms on this machine. No run gave a wrong answer.
`45ab491` is [the removal](../decisions/068-one-way-to-commit.md). It also has the new `MANIFEST` for each edit, and not yet the hash of values.

The machine was a fresh VM with 32 cores of an AMD EPYC and one virtual disk, shared by the five nodes and the load generator. Its host had other tenants. The two builds ran in turn, three times each.

    tidemark-perf scenario harbor --seconds 10 --floor-seconds 2 [--rate 100 | --round-trip 1ms]

Each cell gives the three runs in order, in ms.

| Load | Figure | `e089171` | `45ab491` |
|---|---|---|---|
| 100 writes/s | Writes, p50 | 1.94, 2.08, 1.85 | 2.11, 2.33, 1.96 |
| | Writes, p99 | 3.28, 3.12, 3.09 | 2.86, 3.41, 2.88 |
| 40,000 writes/s | Writes, p50 | 3.76, 3.52, 3.66 | 4.58, 4.58, 4.38 |
| | Writes, p99 | 5.54, 5.21, 6.11 | 6.62, 7.49, 6.50 |
| | Reads, p50 | 1.40, 1.38, 1.42 | 1.17, 1.21, 1.19 |
| | Reads, p99 | 2.83, 2.70, 3.10 | 2.40, 2.62, 2.50 |
| | Floor, p99 | 3.40, 2.05, 1.88 | 1.83, 2.23, 1.98 |
| The same, 1 ms apart | Writes, p50 | 8.32, 8.45, 7.49 | 8.00, 10.62, 7.87 |
| | Writes, p99 | 14.97, 15.55, 14.40 | 13.63, 18.43, 13.44 |
| | Reads, p99 | 8.83, 9.15, 8.51 | 5.79, 8.51, 5.92 |

The runs with the members 1 ms apart were far slower for both builds than [earlier ones](main-job-against-84ff2b0.md), and their difference is within their noise.

## All fixes: `9f20826`

This has the same commands, on another VM of the same kind. The commits after it change elections, recovery and backups, and were not measured. At 40,000 writes/s the median write took
1.2 ms longer and the p99 was 2.1 ms higher, so the budget is now missed where `e089171` just met it. A write took the same CPU time, 213 to 220 µs. No run gave a wrong answer.

| Load | Figure | `e089171` | `9f20826` |
|---|---|---|---|
| 100 writes/s | Writes, p50 | 1.67, 1.77, 1.83 | 1.94, 1.96, 2.10 |
| | Writes, p99 | 2.45, 2.46, 2.78 | 2.75, 2.83, 2.93 |
| | Reads, p50 | 0.64, 0.69, 0.73 | 0.64, 0.63, 0.73 |
| | Reads, p99 | 1.09, 1.18, 1.33 | 1.08, 1.01, 1.25 |
| | Floor, p50 | 1.04, 1.26, 1.13 | 1.15, 1.07, 1.26 |
| | Floor, p99 | 1.60, 1.77, 1.57 | 1.61, 1.63, 1.75 |
| 40,000 writes/s | Writes, p50 | 3.49, 3.26, 3.36 | 4.32, 4.51, 4.54 |
| | Writes, p99 | 5.09, 4.83, 4.86 | 6.50, 6.94, 7.33 |
| | Reads, p50 | 1.30, 1.26, 1.30 | 1.14, 1.24, 1.25 |
| | Reads, p99 | 2.69, 2.51, 2.62 | 2.46, 2.75, 2.62 |
| | Floor, p50 | 0.88, 0.92, 0.81 | 0.89, 0.83, 1.03 |
| | Floor, p99 | 3.31, 1.65, 1.42 | 1.79, 1.69, 2.10 |
| The same, 1 ms apart | Writes, p50 | 5.92, 6.08, 6.56 | 7.81, 6.94, 7.87 |
| | Writes, p99 | 9.34, 10.43, 13.25 | 13.76, 9.28, 13.38 |
| | Reads, p50 | 2.90, 3.01, 3.18 | 2.85, 2.58, 2.86 |
| | Reads, p99 | 5.25, 5.95, 7.46 | 5.98, 4.08, 5.86 |
| | Floor, p50 | 2.00, 1.97, 2.06 | 1.92, 2.00, 1.99 |
| | Floor, p99 | 2.72, 2.84, 3.01 | 2.87, 2.79, 2.99 |

## Later fixes: `318923d`

The same commands, on a busier host. The VM's cores waited for the host's for 9, 4 and 31 s in the runs of `e089171`, and for 28, 24 and 124 s in those of `318923d`.
So these figures overstate the cost, and the next section separates the two causes. No run gave a wrong answer. In the run marked †, the load generator was late.

| Load | Figure | `e089171` | `318923d` |
|---|---|---|---|
| 100 writes/s | Writes, p50 | 1.61, 2.02, 2.04 | 2.19, 2.13, 2.27 |
| | Writes, p99 | 2.70, 2.91, 2.83 | 3.26, 3.23, 3.28 |
| 40,000 writes/s | Writes, p50 | 3.74, 3.44, 3.66 | 5.12, 5.50, 5.41 |
| | Writes, p99 | 6.43, 5.47, 6.59 | 9.73, 13.50, 13.12 |
| | Reads, p99 | 3.10, 2.80, 3.21 | 3.38, 4.83, 4.54 |
| | Floor, p99 | 1.65, 1.62, 1.73 | 1.44, 1.91, 2.52 |
| The same, 1 ms apart | Writes, p50 | 6.11, 5.66, 7.23 | 9.28, 8.45, 14.14 † |
| | Writes, p99 | 10.18, 8.19, 17.41 | 19.45, 15.23, 39.94 † |

The [new rule for overload](../bugs/an-overload-did-not-end.md) served as much as the old one, with `scenario overload --link-rate 500Mbit --rate 6000`. Neither left an outcome unknown, or had an election.

| At twice the links' capacity, in writes/s | `e089171` | `318923d` |
|---|---|---|
| Served in the first 10 s | 7,367; 7,377; 7,582 | 7,616; 7,445; 7,504 |
| Served after 8 s of it | 8,838; 8,900; 8,762 | 8,864; 8,843; 8,709 |

## `9f20826` against `2824965`

The fixes between these two cost nothing that we could measure. They ran in turn, five times each, at 40,000 writes/s. The host grew quieter from run to run, and the p99 of both builds followed it.

| Figure | `9f20826` | `2824965` |
|---|---|---|
| Writes, p50 | 5.25, 4.83, 5.57, 4.32, 4.19 | 5.02, 4.86, 4.61, 4.35, 4.16 |
| Writes, p99 | 13.82, 8.00, 11.01, 6.37, 6.05 | 9.79, 9.41, 7.39, 6.27, 6.01 |
| CPU time of a write, in µs | 218, 221, 221, 217, 215 | 221, 223, 221, 218, 216 |
| The wait for the host's cores, in s | 6.7, 3.2, 6.8, 0.3, 0.2 | 5.2, 5.0, 0.8, 0.3, 0.1 |

## With the chain of hashes, and hashes in rows: `e7d94e9`

The same command at 40,000 writes/s, on a quiet host. The builds ran in turn, five times each, after one run of each that is not counted (p99 5.05 and 7.97 ms). No run gave a wrong answer.
The median write takes 1.2 ms longer than at `e089171`, and the p99 is 2.1 ms higher, as at `9f20826`. So the hashes cost nothing that we could measure.

| Figure | `e089171` | `e7d94e9` |
|---|---|---|
| Writes, p50 | 3.36, 3.07, 3.21, 3.49, 3.36 | 4.64, 4.19, 4.70, 4.38, 4.54 |
| Writes, p99 | 5.02, 4.77, 4.86, 5.15, 5.34 | 7.13, 6.50, 7.74, 6.91, 7.49 |
| Reads, p50 | 1.29, 1.20, 1.25, 1.35, 1.32 | 1.29, 1.18, 1.33, 1.25, 1.36 |
| Reads, p99 | 2.64, 2.51, 2.58, 2.72, 2.72 | 2.83, 2.59, 3.07, 2.65, 2.91 |
| Floor, p99 | 1.44, 1.43, 1.46, 1.57, 1.34 | 1.55, 1.24, 1.99, 1.70, 1.71 |
| CPU time of a write, in µs | 218, 213, 215, 221, 219 | 220, 215, 221, 214, 219 |

## The last measurement: `1a1f2cf`

The builds ran in turn, three times each, on a host that other tenants kept busy. The VM's cores waited for the host's for 41, 29 and 14 s in the runs of `e089171`, and for 25, 7 and 5 s in those of `1a1f2cf`.
Both builds were slower than on the quiet host above. At 40,000 writes/s the median write takes 1.4 ms longer than at `e089171`, and the p99 is 1.9 ms higher. Later commits change nothing on the path of a write.

| Load | Figure | `e089171` | `1a1f2cf` |
|---|---|---|---|
| 100 writes/s | Writes, p50 | 1.82, 2.11, 2.08 | 2.61, 2.24, 2.24 |
| | Writes, p99 | 2.85, 3.21, 2.99 | 3.66, 3.23, 3.31 |
| 40,000 writes/s | Writes, p50 | 3.62, 3.68, 3.57 | 5.25, 4.77, 4.99 |
| | Writes, p99 | 5.50, 6.56, 6.88 | 9.66, 7.97, 8.45 |
| | Writes, p99.9 | 7.49, 9.28, 10.30 | 14.02, 41.47, 11.65 |
| | Reads, p99 | 2.80, 3.15, 3.12 | 3.50, 3.10, 3.29 |
| | Floor, p99 | 2.13, 1.99, 1.79 | 1.81, 1.79, 1.66 |
| The same, 1 ms apart | Writes, p50 | 8.45, 7.04, 6.43 | 8.96, 7.71, 7.68 |
| | Writes, p99 | 18.82, 13.44, 11.90 | 19.33, 11.97, 11.07 |

In the second run at 40,000 writes/s, reads and writes both waited for up to 72 ms. We did not find out why. With the members 1 ms apart, the host's noise hides any difference in the p99.
