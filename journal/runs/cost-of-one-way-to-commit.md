# What removing early commits cost: `45ab491` against `e089171`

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
