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
