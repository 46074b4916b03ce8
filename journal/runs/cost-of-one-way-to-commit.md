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
