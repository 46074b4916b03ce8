# The highest rates, and three times those

Five nodes on tmpfs and the load shared a 32-core AMD VM that ran nothing else, with `release` builds and default settings. All answers were right, and there was no election.
A cell is p50 / p99 in ms. `small` had no reads. A star marks a run from which the host stole over 5 s.

## One change at a time

One build, with [the receiver](../decisions/141-a-receiver-by-load.md), changed its behaviour every 330 ms in a shuffled order, for 9 s. So each variant has about four slices in a run, and its p99 is the median of theirs.
A backlog carries over into the next slice, which blurs the differences. Each half of the table is one run in each round.

| `small` at 250,000/s, all served | Round 1\* | Round 2 | Round 3 |
|---|---|---|---|
| Unchanged | 70.7 / 88.0 | 6.97 / 18.5 | 5.14 / 11.5 |
| A receiver on followers too | 69.9 / 139 | 8.33 / 20.1 | 10.3 / 20.8 |
| One encoding for all followers | 35.8 / 82.9 | 12.9 / 24.6 | 7.00 / 17.6 |
| **The leader's driver never writes to a peer** | 16.8 / 40.6 | 4.25 / 9.35 | 4.08 / 8.40 |
| A prefetch wakes more threads after 1 ms, and not 0.1 | 40.1 / 50.8 | 7.41 / 15.0 | 6.48 / 10.9 |
| **Two client threads, and not four** | 42.4 / 57.5 | 4.19 / 10.0 | 4.11 / 9.72 |
| Batches of 1,024 for the applier, and not 200 | 77.1 / 181 | 6.17 / 13.3 | 6.48 / 17.2 |
| Unchanged | 28.3 / 38.6 | 5.55 / 11.0 | 6.12 / 15.7 |
| Appends that an acknowledgement causes share no entries | 22.4 / 31.1 | 5.68 / 15.2 | 5.51 / 16.9 |
| A preempted prefetch splits its batch | 31.2 / 67.6 | 6.11 / 17.3 | 7.39 / 16.5 |
| Each batch is prefetched and prepared twice | 47.9 / 82.8 | 7.68 / 16.6 | 6.86 / 20.7 |
| A window of 6,144, and not 2,048 | 7.13 / 12.8 | 6.18 / 13.1 | 6.85 / 20.9 |
| Drivers do not poll | 10.1 / 19.3 | 5.56 / 13.3 | 5.79 / 13.5 |
| Four hops | 22.5 / 36.4 | 9.10 / 21.3 | 6.78 / 14.3 |

The same six runs of `harbor` at 160,000/s were at or beyond the capacity, so their slices say nothing. They served 107,000\*, 123,000\*, 142,000, 156,000, 157,000 and 159,000 a second,
and the driver took 7.4, 6.4, 5.8, 5.5, 5.4 and 5.4 µs a write. Two runs with `--trace-writes` fell behind: `harbor` had 132 / 299, and `small` 75 / 142.

## Overload, before the last two fixes

Each run measured 3 s, after 2 s of the same load, or 3 s for the reads. The latencies are those of admitted writes. The new build had the first three fixes of
[decision 143](../decisions/143-overload-when-cpu-is-the-limit.md), and its first limit on reads.

| Offered | `91c1c157` | New |
|---|---|---|
| `small`, 840,000/s | 246,000 at 20 / 37 | 181,000 at 25 / 57 (4.3 s stolen); 226,000 at 24 / 104 (2.4 s); 215,000 at 69 / 766 |
| `small`, 360,000/s, with no warm-up | | 243,000 at 13 / 391 |
| `harbor`, 540,000/s | 94,000 at 143 / 360 | 101,000 at 46 / 95; 90,000 at 138 / 403; 124,000 at 40 / 75 |
| `harbor`, 20,000/s, with a million reads a second | 9,100 at 204 / 297, and 52% refused | None refused: 26 / 457, 23 / 328, 20 / 169 |
| The reads served in that, a second | 415,000 | 461,000, 484,000, 608,000 |

## With all the fixes, on 20 cores

One run each on an Intel VM, whose other 12 cores were compiling and testing. The nodes and the load took 18 of the 20, and the load was late, so the tails are mostly queues in the load and the sockets.

| Offered | Result | The load's lateness at p99, ms |
|---|---|---|
| `small`, 750,000/s | 157,000 served at 45 / 161. Refusals took 15 / 129 | 44 |
| `harbor`, 20,000/s, with 800,000 reads a second | No write refused, at 38 / 561. 274,000 reads served a second | 418 |
| `leader-loss` at 100,000 small writes/s, which is above the receiver's threshold | No request failed. The other nodes paused for 11 ms after a kill, and 308 ms after a freeze | 2 |

## Everything together, against `91c1c157`

The 32-core AMD VM again. "New" is `5501d6f8`, and the letters are [its switches](../decisions/144-switches.patch). Each cell is a fresh cluster, and the order was shuffled in each round, except that `pgsyf` came last.
All answers were right. A number in brackets is the seconds that the host stole, where that was over 0.5. In the first round it stole so much that most of the runs say nothing about their variant.

| Switch | |
|---|---|
| p, d | Workers do not poll. Drivers do not |
| g, s, y | Tokio's default interval for woken tasks. Rolls are not staggered. Background work does not yield to commits |
| w | The leader's window is 6,144 writes, and not 2,048 |
| b, B, c | A follower's driver sleeps out a round of 250 µs. The leader's does. Client threads sleep for as long when idle |
| t, f | One client thread on a follower and two on the leader. A further client thread for every 16,000 calls a second, as before |

**`harbor` at 160,000/s,** for 3 s. Where a cell has a rate, the rest was refused, and the latencies are those of admitted writes.

| | Round 1 | Round 2 | Round 3 | CPU for a write in rounds 2 and 3, µs |
|---|---|---|---|---|
| `91c1c157` | 13.4 / 41.7 | 14.2 / 55.6 | 6.50 / 21.6 | 120, 122 |
| **New** | 63,000 at 137 / 506 (36) | 6.08 / 21.9 | 5.38 / 13.9 | 125, 125 |
| p | 62,000 at 199 / 664 (33) | 6.01 / 21.8 | 9.34 / 24.8 | 124, 127 |
| pgsy | 6.17 / 17.7 | 7.42 / 23.3 | 7.58 / 17.3 | 123, 125 |
| pw | 99,000 at 21 / 122 (19) | 6.05 / 14.7 | 6.37 / 15.9 | 125, 126 |
| pdw | 100,000 at 70 / 528 (17) | 9.02 / 31.5 | 7.29 / 34.8 | 121, 124 |
| pdbw | 45,000 at 25 / 83 (36) | 8.51 / 33.5 | 7.71 / 18.4 | 120, 123 |
| pdbBcw | 120,000 at 110 / 688 (16) | 10.7 / 37.1 | 8.77 / 17.9 | 114, 118 |
| pdbwt | 148,000 at 9.6 / 176 (4.1) | 6.82 / 16.1 | 6.14 / 11.9 | 115, 118 |

**`small` at 250,000/s,** for 3 s.

| | Round 1 | Round 2 | Round 3 | CPU, µs |
|---|---|---|---|---|
| `91c1c157` | 249,000 at 207 / 485 (0.9) | 8.10 / 48.6 | 9.34 / 34.6 | 72, 72 |
| **New** | 155,000 at 22 / 103 (23) | 5.95 / 25.6 (1.6) | 6.14 / 17.5 (2.1) | 76, 76 |
| pw | 5.50 / 114 (6.4) | 5.15 / 16.5 (1.1) | 4.19 / 21.1 | 75, 75 |
| pdbw | 100,000 at 795 / 1,196 (26) | 4.96 / 10.5 | 4.89 / 10.7 | 71, 71 |

**`small` offered at 750,000/s,** for 2 s after 3 s of the same. A cell is the rate served, and the latency of those writes.

| | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| `91c1c157` | 59,000 at 219 / 1,556 (17), and 59 unknown outcomes | 148,000 at 573 / 938 (0.8) | 252,000 at 18 / 30 |
| **New** | 84,000 at 68 / 181 (18) | 238,000 at 44 / 77 | 208,000 at 44 / 76 |
| pw | 289,000 at 40 / 91 | 218,000 at 28 / 57 (2.0) | 235,000 at 20 / 40 |
| pdbw | 83,000 at 158 / 1,565 (21) | 223,000 at 31 / 58 (0.7) | 228,000 at 19 / 41 |
| pgsyf | 278,000 at 28 / 54 | 224,000 at 20 / 37 | 213,000 at 21 / 34 |

## Profiles on 20 cores

`harbor` at 100,000/s on the busy Intel VM, one run each under the profiler. The load was late in all three, so only the samples mean much. About 300 are 1 µs a write.

| | p50 / p99 | Stolen, s | Drivers and receiver | Client threads | Applying | The log | Prefetching | Sharing segments |
|---|---|---|---|---|---|---|---|---|
| `91c1c157` | 6.24 / 36.4 | 15 | 12,160 | 11,019 | 2,859 | 4,360 | 2,033 | 1,519 |
| p | 5.38 / 23.3 | 12 | 13,805 | 11,272 | 2,954 | 4,809 | 2,105 | 1,379 |
| pdbBc | 5.95 / 12.9 | 5 | 9,683 | 11,355 | 2,984 | 4,350 | 1,706 | 1,399 |

## No polling while shedding, on 20 cores

`small` offered at 480,000/s on the Intel VM, whose other 12 cores were overloaded. "After" has [the rule](../decisions/144-no-polling-while-shedding.md), on a slightly later commit than `5501d6f8`.
The host stole 0.8 to 2.5 s from each run. Brackets have the load's lateness at p99, which is much of each tail.

| | Pair 1 | Pair 2 | Pair 3 | Pair 4 |
|---|---|---|---|---|
| Before | 148,000 at 54 / 332 (279) | 156,000 at 58 / 261 (221) | 143,000 at 88 / 287 (112) | 186,000 at 28 / 108 (39) |
| After | 120,000 at 109 / 434 (259) | 200,000 at 25 / 68 (28) | 194,000 at 32 / 106 (56) | 191,000 at 47 / 106 (50) |
