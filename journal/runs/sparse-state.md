# Sparse states of up to 2 TB

These are runs of the scenario `sparse-state`. [Decision 66](../decisions/066-testing-two-terabytes.md) says what is real in those states, and what was changed.
No answer was wrong in any run.

**Every machine was noisy.** The *shared machine* is a 32-core AMD VM, of which the runs had eleven cores. Builds and other clusters used the same cores and the
same disk throughout, with a load average of 15 to 50. The *small machines* A, B and C are 8-core AMD VMs that ran nothing else. But their hosts took cores away:
in a trace of the scheduler on C, threads of the node and of the load generator alike lost 4 to 9 ms several times a second. So these runs cannot show that no stall
exceeds 10 ms. Each latency has beside it, in brackets, that of a bare 4 KiB write and fsync at the same time. A dagger (†) means that the load generator was late.

Cold starts are of one node in five, while two others are down. Latencies are of a cluster of one, which stands for a node with a disk of its own. It has the
default `--memory-limit` of 2 GiB, and 4 GiB with its page cache. There are three loads, all with `harbor`'s mix and sizes.

| Load | What it is |
|---|---|
| Uncached rows | A twentieth of the rate, for 5 s, from one second after a cold start. 30% of the writes and half of the reads go to old keys, chosen evenly |
| Usual load | The whole rate for 30 s, on new and hot keys. It includes five or more snapshots, and the start of a scrub |
| Old keys | The whole rate for 10 s, with the keys of the first load |

A put on an old key reads its row, as a claim of a slot that is taken would. A claim of a free slot is usually answered by the Bloom filters.

| Live values | Rows | Blob files | Disk |
|---|---|---|---|
| 2 GB | 1.2 million | 63 | |
| 20 GB | 11.8 million | 558 | 0.6 GB |
| 200 GB | 118 million | 3,977 | |
| 2 TB, on the small machines | 220 million | 39,728 | 11 GB |
| 2 TB, on the shared machine | 350 million | 39,735 | 18 GB, of which the tables take 9.9 |

## Each cost against the size

These ran at 12,000 writes/s, because eight cores cannot carry both a node and the load generator at 40,000. At that rate the generator was late at every size that we tried, and fell
seconds behind at 2 TB. `--log-retain 80MiB` kept the snapshots about as frequent. The first three machines ran `3c3c1104`. The last rows, and the plot, have the change of `b0eb4918` too.

![Each cost against the size of the state](plots/sparse-state.svg)

| Machine | Size | Votes / serves after, s | Applying waits for a snapshot / the scrub / a checkpoint, ms | Uncached rows, p50 / p99 in ms | Usual load | Old keys | Longest stall in a snapshot / at the scrub's start / otherwise, ms | Memory at the start / at its peak, MiB |
|---|---|---|---|---|---|---|---|---|
| A | 2 GB | 0.14 / 0.62 | 0.3 / 0.0 / 0.3 | 1.2 / 2.0 (0.8) | 1.0 / 2.1 (0.7) | 0.9 / 1.7 (0.6) | 3 / 4 / 5 (4) | 31 / 352 |
| A | 20 GB | 0.14 / 0.62 | 0.2 / 0.0 / 0.5 | 1.4 / 2.3 (0.9) | 3.4 / 19.8 (5.9)† | 9.6 / 30.2 (9.3)† | 37 / 24 / 47 (15) | 32 / 611 |
| A | 200 GB | 0.46 / 0.88 | 0.5 / 0.0 / 3.5 | 1.3 / 2.3 (0.8) | 1.3 / 3.2 (1.2) | 2.2 / 9.0 (2.6)† | 9 / 5 / 12 (6) | 36 / 723 |
| A | 2 TB | 1.10 / 1.52 | 1.5 / 0.2 / 34.6 | 1.5 / 3.3 (1.1) | 2.3 / 8.6 (3.7)† | 3.6 / 11.5 (4.1)† | 15 / 12 / 24 (9) | 70 / 826 |
| B | 2 GB | 0.09 / 0.50 | 0.5 / 0.0 / 0.3 | 1.3 / 2.4 (1.0) | 1.3 / 3.6 (1.2) | 1.3 / 3.9 (1.6) | 6 / 5 / 11 (4) | 31 / 372 |
| B | 20 GB | 0.33 / 0.72 | 0.4 / 0.0 / 0.6 | 1.5 / 2.9 (1.1) | 1.6 / 5.9 (2.2)† | 1.7 / 5.1 (1.7) | 11 / 8 / 18 (5) | 32 / 582 |
| B | 200 GB | 0.45 / 0.84 | 0.4 / 0.0 / 3.3 | 1.4 / 2.5 (1.0) | 1.4 / 5.1 (1.8) | 1.8 / 7.3 (1.5)† | 10 / 4 / 19 (11) | 36 / 731 |
| B | 2 TB | 0.99 / 1.36 | 1.7 / 0.1 / 32.7 | 1.3 / 2.3 (0.9) | 1.4 / 4.5 (1.8) | 2.5 / 7.6 (2.4)† | 8 / 7 / 17 (7) | 70 / 816 |
| C | 2 GB | 0.35 / 0.73 | 0.3 / 0.0 / 0.6 | 1.2 / 2.7 (1.0) | 1.5 / 5.6 (1.8) | 1.3 / 4.9 (1.8) | 11 / 10 / 17 (6) | 31 / 375 |
| C | 20 GB | 0.16 / 0.25 | 0.2 / 0.0 / 0.5 | 0.8 / 1.6 (0.6) | 0.9 / 2.9 (0.9) | 1.3 / 3.8 (1.5) | 10 / 3 / 11 (4) | 32 / 583 |
| C | 200 GB | 0.19 / 0.44 | 0.2 / 0.0 / 3.0 | 0.9 / 2.4 (0.9) | 1.0 / 3.3 (1.2) | 1.4 / 3.2 (1.2) | 5 / 5 / 16 (4) | 36 / 729 |
| C | 2 TB | 0.97 / 1.33 | 1.2 / 0.0 / 40.7 | 0.9 / 2.4 (0.7) | 1.0 / 3.3 (1.2) | 1.6 / 4.5 (1.9) | 7 / 8 / 17 (5) | 70 / 817 |
| C, last | 2 GB | 0.32 / 0.71 | 0.3 / 0.0 / 0.2 | 1.0 / 3.0 (1.3) | 1.2 / 4.1 (1.5) | 1.1 / 3.7 (1.6) | 9 / 7 / 13 (9) | 31 / 382 |
| C, last | 20 GB | 0.12 / 0.20 | 0.3 / 0.0 / 0.5 | 1.1 / 2.4 (0.9) | 1.1 / 4.6 (1.7) | 1.7 / 6.5 (2.3) | 8 / 5 / 12 (5) | 32 / 598 |
| C, last | 200 GB | 0.37 / 0.73 | 0.3 / 0.0 / 4.0 | 1.0 / 2.2 (0.8) | 1.1 / 4.6 (1.5) | 1.8 / 8.4 (2.7)† | 16 / 10 / 10 (10) | 36 / 735 |
| C, last | 2 TB | 0.85 / 1.23 | 0.9 / 0.0 / 44.2 | 1.1 / 3.5 (1.5) | 1.2 / 5.4 (1.9) | 4.7 / 18.2 (5.9)† | 16 / 8 / 17 (11) | 69 / 831 |

The longest stalls follow the noise of the machine more than the size of the state. Most of the worst fall between snapshots, at no regular time.

## 2 TB at 40,000 writes/s

These ran on the shared machine, with 350 million rows. Only the last two rows gave the load generator four threads, and it was short of CPU in the others.

| Build | Votes / serves after, s | Uncached rows, p50 / p99 in ms | Usual load | Old keys | Longest stall in the usual load, ms | Peak memory, MiB |
|---|---|---|---|---|---|---|
| `5639a343` | 1.71 / 2.33 | 2.2 / 108 (3.4), with no warm-up | 2.6 / 19 (2.4)† | 18 / 214 (5.5)†, and 0.5% refused | 36 (11) | 1,001 |
| `5639a343` | 1.61 / 1.91 | 2.9 / 110 (7.0), with no warm-up | 4.7 / 20 (3.4)† | 9.6 / 30 (5.8)† | 87 (64) | 991 |
| `86e9ca4c` | 0.77 / 1.54 | 1.5 / 5.1 (1.8) | 5.0 / 38 (4.4)† | 6.4 / 38 (3.1)† | 83 (13) | 1,004 |
| `3c3c1104` | | 1.1 / 2.9 (1.3) | 4.3 / 17 (3.9)† | 6.1 / 18 (4.0)† | 33 (9) | 1,013 |
| `b0eb4918` | 0.50 / 0.77 | 1.4 / 2.8 (1.1) | 3.1 / 8.8 (2.3)† | 4.4 / 10.4 (2.6)† | 32 (6) | 993 |

In the last run every write was served, and the node took 119 µs of CPU for each, or 160 µs on old keys. With a state of 20 GB, `5639a343` took 98 and 105 µs, and had a p99 of 44 and 34 ms†.
The second row has the starts of one run and the latencies of another. The first two rows include the 0.2 s in which the tables are opened. The scenario now leaves that out by a warm-up of one second.

About ten more runs were made to find causes, some at lower rates and most under a tracer. Their longest stalls were 18 to 150 ms. In the one with the clearest trace of the disk, no request
of the node's took over 4 ms, while a compiler's reads held the disk for up to 18 ms each. In two runs under three tracers, beside another benchmark that was deleting its data, the node fell seconds behind 10,000 writes/s. We
did not find out why. No system call was that slow, and no run without a tracer did so.

## Cold starts, in turn

These ran on machine C at 2 TB. Each figure is the time until the node voted, in seconds.

| Build | |
|---|---|
| `5639a343` | 1.67, 1.62, 1.62 |
| Just before `b0eb4918` | 1.12, 1.03, 1.04, 1.05, 1.15, 1.11 |
| `b0eb4918` | 0.81, 0.72, 0.86, 0.85, 0.91, 0.85 |

## The collector with and without its pauses

These ran in turn on machines A and B, at 2 TB and 6,000 writes/s on uncached rows, for 3 s each. The collector had a backlog and no debt, as after a large delete.

| | The node wrote, MB/s | p50, ms | p99, ms |
|---|---|---|---|
| With pauses | 90 to 95 | 2.3, 2.1, 2.6, 1.9, 2.0, 1.8 | 8.3, 7.0, 7.0, 4.8, 4.5, 4.5 |
| Without | 200 | 2.7, 2.8, 2.5, 2.2, 2.1, 1.3 | 6.9, 9.9, 6.0, 6.1, 4.6, 3.3 |
| With pauses, on a disk capped at 150 MiB/s | | 2.4, 1.9, 2.6, 2.4 | |
| Without, on that disk | | 11, 21, 24, 14 | |

On the capped disk, about a quarter of the writes failed in every run, all while the tables were being opened. That raises the medians. Afterwards, the median of each 100 ms was 1 to 4 ms with
the pauses, and mostly 4 to 10 ms without.

## A state twelve times the memory

`large-state --memory 384MiB --size 2GB --seconds 8` ran five nodes of `b0eb4918` at 40,000 writes/s on the shared machine. The nodes and the load generator filled their eleven cores, so this
says that such a state is served, and nothing about the budget. The floor's p99 was 4.8 ms.

| State over memory | 2.4 | 4.9 | 8.0 | 12.6 |
|---|---|---|---|---|
| p50 / p99, ms | 11 / 40† | 7.5 / 18† | 15 / 44† | 19 / 71† |
| Writes refused | 0 | 0 | 0 | 0 |
