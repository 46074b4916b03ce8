# Batches, memtables, three hops and the scheduler, each alone

`tidemark-perf compare`, three rounds, on a 32-core AMD VM that ran nothing else, with `release` builds and default settings. A run lasted 4 s unless a table says otherwise,
and the builds' order was shuffled in each round. All builds faced one `tidemark-perf`. All answers were right. A cell is the writes' p50 / p99 in ms.
A star marks a run from which the host stole over 5 s of CPU time.

## Steps on the write path

Each build has the changes above it, and other work that was merged between them. The host stole up to 65 s a run from the middle of the third round on.

| Build | `harbor` at 40,000/s, fast disks | `small`, thousands served a second of 250, tmpfs | Its driver, µs a write |
|---|---|---|---|
| `5f80f5f` | 3.47 / 7.68, 3.15 / 5.79, 3.01 / 6.08 | | |
| [A polling driver](../decisions/105-a-busy-driver-polls.md) | 3.02 / 6.11, 2.91 / 5.70, 2.93 / 5.86 | | |
| [Batches](../decisions/109-a-batch-is-the-unit.md) | 2.94 / 5.79, 2.88 / 6.33, 2.70 / 5.21 | 157, 160, 39\* | 5.2, 5.3, 11.5\* |
| [Our own memtables](../decisions/113-memtables-of-our-own.md) | 2.83 / 6.82, 2.53 / 5.76, 3.12 / 14.3 (2 s stolen) | 164, 195, 71\* | 5.2, 4.5, 8.9\* |
| Flat recent rows | 2.65 / 6.37, 2.56 / 6.08, 2.45 / 6.53 | 198, 210, 53\* | 4.3, 4.1, 9.8\* |
| Counts, and [the new admission](../decisions/122-overload-by-backlog.md) (`c43bc81`) | 2.80 / 5.60, 2.58 / 5.98, 133 / 590\* | 245, 246, 101\* | 3.5, 3.6, 5.0\* |
| That with the scheduler and larger pieces of zeroes | 3.01 / 5.34, 2.62 / 5.38, 2.59 / 6.46 | | |

Together these steps take about 0.6 ms off the median. **No one of them moves the p99 at 40,000 writes/s beyond the noise.** Their gain is capacity, which was about 130,000 small writes/s.
On tmpfs, `harbor` went from 2.19 / 4.19, 2.04 / 3.57 and 3.15 / 7.93\* at `5f80f5f` to 1.81 / 3.68, 1.44 / 3.17 and 4.29 / 12.2\* at `c43bc81`. The floor was 0.45 / 1.0.
Offered 160,000/s of `harbor`, that build served 149,000, 155,000 and 58,000\*, with a growing queue.

**The product is fragile on a starved host.** With a third or more of the cores' time stolen, it served 34,000 of 40,000 writes/s. We have no run of an older build in those minutes to compare with.

## Three hops, at `62d89a7`

The rival is the same build, in which the leader never lets followers count.

| `harbor` at 40,000/s | Three hops | Four hops | Read p99: three; four |
|---|---|---|---|
| Fast disks | 2.88 / 5.34, 2.65 / 4.89, 3.36 / 6.82 (2 s stolen) | 2.81 / 5.63, 2.77 / 6.37, 2.67 / 5.98 | 2.9, 2.4, 3.5; 2.3, 2.2, 2.1 |
| Network volumes | 4.05 / 7.04, 3.74 / 6.66, 4.48 / 8.77 | 4.13 / 7.81, 4.00 / 7.17, 4.74 / 7.78 | 2.6, 2.5, 3.1; 2.5, 2.4, 3.3 |
| Fast disks, 1.15 ms apart | 5.28 / 8.51, 5.76 / 11.1\*, 5.57 / 9.47 | 5.60 / 8.38, 6.46 / 11.6\*, 8.03 / 14.8\* | 5.9, 7.2, 6.5; 5.2, 6.8, 8.6 |

The median gains 0.1 to 0.3 ms on network volumes, and 0.3 ms between zones in the one undisturbed pair. On loopback with fast disks it gains nothing sure, and reads pay up to 0.6 ms of p99.
The floor between zones was 1.9 / 3.0, and the load was 0.7 to 1.8 ms late there, so the relays crowd this machine.

## A receiver thread on the leader

[Decision 106](../decisions/106-the-leaders-hand-offs.md) left it out. With 32 cores:

| | Without | With |
|---|---|---|
| `harbor` at 40,000/s, fast disks | 2.88 / 5.34, 2.65 / 4.89, 3.36 / 6.82 | 2.90 / 6.30, 2.88 / 6.27, 2.83 / 5.50 |
| `small` at 250,000/s, tmpfs | 15.0 / 63.7, 58.6 / 107, 75.8 / 170 | 5.73 / 14.4, 5.70 / 22.7, and 180,000 served\* |

It gains nothing on the main job, but lets the leader keep up with 250,000 writes/s. So it should start at a rate near the driver's limit, and not with polling. That rule is not built.

## The scheduler's feedback and turns, at `62d89a7`

The rival is the same build, whose scheduler is told nothing of the log. It keeps only its cap.

| | With feedback and turns | Without |
|---|---|---|
| `whole-job` for 3 s on network volumes, while one follower returns and another is rebuilt | 11.7 / 29.2\*, 4.45 / 10.1, 4.45 / 10.8 | 4.80 / 12.3, 4.51 / 11.9, 5.05 / 14.0 |
| Its seconds of catching up for each second away | 0.30, 0.27, 0.31 | 0.34, 0.35, 0.36 |
| The same on fast disks | 3.71 / 9.73\*, 2.81 / 8.64, 3.21 / 10.4. Catching up: 0.23, 0.22, 0.28 | |
| `backup` after 6 s, on volumes that share 400 MB/s between reads and writes | 4.89 / 8.57, 4.77 / 8.32, 4.80 / 8.32 | 5.05 / 9.60, 4.70 / 9.54, 4.96 / 9.92 |
| Its reads' p99 | 3.3, 3.2, 3.2 | 13.4, 20.6, 10.2 |
| `harbor` on volumes of 125 MB/s | 11.8 / 26.6, 12.0 / 28.0, 12.2 / 29.2 | 11.9 / 45.8, 12.1 / 32.4, 11.9 / 45.1 |

**On separate disks the scheduler lowers the p99 in every undisturbed pair,** and the returning follower is level sooner. We did not record how much longer the backup took. The budget is missed in every row.
