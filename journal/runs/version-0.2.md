# Version 0.2 on a busy host, against `5eeee02e`, the baseline, PostgreSQL and etcd

We meant to measure the README's figures again at `99bedc4c`. **The VM's host stole over 15 s of CPU time from most runs, so these runs cannot replace those figures.**
They show how the builds fare on such a host. The manual keeps its quiet figures, from [`98b1ac30`](where-the-time-goes.md#in-turn-with-5eeee02e-and-postgresql), [`e9cc2c4`](main-job-at-e9cc2c4.md) and [decision 640](../decisions/640-values-that-are-read-stay-cached.md).

The builds took 11 minutes, and the time ran out before these: scans on `5eeee02e`, `whole-job`, the stream, `leader-loss`, five nodes at 2 TB, and **`harbor` beside an archive and five standbys.**

## Method

One 32-core AMD VM ran PostgreSQL 15.18, etcd 3.4.23 and four programs. The variants took turns, in an order that rotated. Each cell lists its runs in order.
A run is the writes' p50 / p99 in ms. The brackets have the stolen seconds, and the sender's lateness at p99 in ms. No answer was wrong, and requests failed only where a cell says so.

```sh
cargo install --locked --profile dist --git file:///opt/src/git tidemark --root /opt/installed    # "Installed"
tidemark-perf scenario harbor --rate 40000 --seconds 4 --floor-seconds 2 --disks fast --load '--read-back 10000' --binary PROGRAM    # or --postgres
tidemark sweep --systems strict --rates 40000 --seconds 4 --json                                  # or --systems etcd
```

The other programs have the `release` profile, and share one build of RocksDB. That gives the baseline a hardware CRC-32C, which its own build lacks.
One `tidemark-perf` drove all scenarios. To save time, it was patched to skip the floor, except before the runs of `99bedc4c` in the first table.
A first run at 100,000/s only warmed the VM's memory, and took 20.6 / 107 (34, 4.3).

## `harbor` at 40,000 writes/s

| Disks | `99bedc4c` | `5eeee02e` | PostgreSQL | Floor |
|---|---|---|---|---|
| `fast` | 2.13 / 6.14 (3.3, 0.8), 10.6 / 26.4 (34, 3.9), 21.6 / 39.4 (49, 7.0) | 16.1 / 38.9 (29, 3.5), 47.9 / 223 (53, 9.6), 26.0 / 46.1 (39, 4.1) | 7.04 / 21.6 (18, 1.4), 46.1 / 204 (54, 6.9), 14.5 / 33.0 (36, 2.6) | 0.82 / 1.91, 1.11 / 5.21, 1.17 / 5.49 |
| `fast`, installed | 15.6 / 39.7 (43, 5.5), 8.83 / 20.6 (32, 3.5), 11.6 / 26.0 (35, 4.5) | | | |
| `shared` | 23.0 / 44.3 (46, 6.3), 18.9 / 42.0 (36, 5.1), 18.7 / 34.8 (34, 4.3) | 16.6 / 31.6 (31, 4.0), 17.5 / 41.0 (30, 4.0), 13.8 / 27.3 (28, 3.6) | 9.54 / 26.6 (18, 1.7), **4.42 / 8.10** (0.4, 0.4), 26.9 / 61.4 (42, 3.7) | 1.49 / 6.67, 1.04 / 2.18, 2.23 / 9.89 |
| `network` | 13.8 / 27.5 (34, 3.5), **2.94 / 3.97** (0.0, 0.2), 23.6 / 45.6 (48, 6.3) | 28.5 / 46.1 (33, 3.7), 25.2 / 38.4 (31, 3.4), 22.8 / 39.2 (27, 3.0) | 15.8 / 33.3 (30, 2.2), 13.6 / 26.4 (26, 1.7), 14.5 / 49.7 (27, 2.5) | 1.75 / 4.32, 1.65 / 2.93, 1.78 / 5.05 |
| `fast`, `--round-trip 1ms`, which took 1.1 to 1.6 | 28.8 / 53.2 (47, 7.3), 10.6 / 22.1 (27, 3.2), 7.07 / 23.9 (18, 3.1) | 27.8 / 53.8 (35, 4.2), 22.7 / 41.7 (32, 3.6), 12.5 / 26.8 (21, 2.4) | 21.0 / 42.5 (39, 3.2), 12.7 / 24.8 (26, 1.9), 10.1 / 22.3 (17, 1.7) | 2.07 / 4.93, 1.91 / 3.41, 1.69 / 2.44 |

The two bold runs were quiet. They agree with the README, and this build's met the whole budget. Elsewhere the latency follows the stolen time more than the program, so we claim no gain.
On the shared disk, this build's median was worse than `5eeee02e`'s in every run, with more time stolen from each. We could not tell whether it invites that.

## Each program's own `sweep`, on the shared disk

The brackets have only the stolen seconds, of the whole command.

| Program | Offered | Runs |
|---|---|---|
| The baseline, `105b6b6` | 40,000/s | 20.5 / 46.8 (33), 4.60 / 19.7 (3.8), 14.0 / 27.3 (29) |
| `99bedc4c`, always with a late sender | 40,000/s | 7.77 / 17.7 (13), 4.86 / 9.91 (5.2), 5.53 / 12.3 (9.2) |
| etcd | 10,000/s | 15.6 / 53.0 (8.5), 17.8 / 66.6 (14), 18.2 / 50.2 (19) |
| etcd | 20,000/s | It served 7,697 (21), 7,687 (25) and 7,119/s (24) |

## Heavier loads, on fast disks

| Load | `99bedc4c` | `5eeee02e` |
|---|---|---|
| `--rate 100000` | 32.8 / 165 (22, 4.1), 28.3 / 260 (21, 4.0), 28.0 / 170 (22, 4.3) | 309 / 725 (21, 4.1), 371 with 41,419 failed (20, 6.2), 432 / 868 (23, 5.1) |
| Served a second | 98,800, 98,900, 98,000 | 85,100, 82,100, 83,000 |
| `--burst 3` | 6.40 / 25.7 (20, 1.7), 2.94 / 13.5 (3.7, 0.7), 6.37 / 32.6 (19, 1.7) | 10.8 / 66.6 (22, 2.0), 2.53 / 10.6 (0.0, 0.4), 8.26 / 36.4 (20, 1.5) |
| `--burst 3 --burst-ms 2000 --burst-period-ms 5000`, for 5 s | 17.9 / 117 (24, 3.8), 15.3 / 75.8 (17, 2.7), 19.1 / 61.2 (20, 3.0) | 29.6 with 49,139 failed (24, 4.0), 60.4 / 422 (21, 4.8), 58.4 / 324 (20, 3.1) |
| `--reads 5 --warm-up 3` | 14.8 / 37.1 (24, 13), 10.2 / 24.2 (16, 6.1), 4.58 / 13.5 (0.1, 3.6) | 16.3 / 48.9 (17, 11), 14.1 / 38.9 (16, 9.2), 5.50 / 14.7 (0.0, 2.3) |
| The reads' p99 | 32.0, 21.0, 13.2 | 39.7, 34.6, 12.8 |
| `--reads 4.5 --scans 0.5 --warm-up 3` | 6.37 / 21.6 (0.1, 5.7), and 20.9 for the reads | Not run |

| At 100,000/s | Runs | Served a second |
|---|---|---|
| Installed | 33.5 / 79.9 (28, 4.7), 16.1 / 50.7 (19, 3.3), 17.2 / 39.9 (19, 4.2) | 99,000, 99,100, 99,300 |
| PostgreSQL | 537 / 1,360 (0.1, 1.9), 90.1 / 877 (16, 3.7), 159 / 664 (15, 3.8) | 82,900, 86,900, 97,500 |

**Two gains are beyond the old build's range, at equal stolen time:** 100,000/s and the surge. In both, this build kept up and `5eeee02e` fell behind. Bursts and reads are within the noise.
The two quiet runs with reads and scans are worse than those of decision 640, whose p99s were at most 10.6 and 15.0. The program that was installed from a git URL runs the main job, and had the lowest p99 at 100,000/s.

## On a faster VM

`7934188b` then ran `harbor` at 40,000 writes/s for 4 s, in turn with the others, on an idle AMD VM of 32 cores. Every system is about twice as quick there on fast disks as on the earlier VMs, so compare only within this table.
A cell has p50 / p99 / p99.9 in ms, and the seconds stolen. No request failed, and no answer was wrong. Time ran out after the first run on network volumes.

| Case | `7934188b` | `5eeee02e` | PostgreSQL |
|---|---|---|---|
| Fast disks | 0.85 / 1.39 / 2.08 (0.1); 0.96 / 1.54 / 2.11 (0.2); 0.99 / 2.33 / 25.6 (0.3) late | 0.90 / 1.31 / 1.69 (0.1); 0.90 / 1.34 / 1.89 (0.1); 1.05 / 1.82 / 2.54 (0.7) | 1.86 / 3.25 / 4.13 (0.1); 2.14 / 3.74 / 4.61 (0.2); 2.22 / 4.06 / 5.25 (0.5) |
| Fast disks, an archive and five standbys | 1.25 / 3.34 / 9.73 (1.1); 1.22 / 3.55 / 8.38 (0.5); 1.27 / 4.22 / 11.8 (0.4) |  |  |
| The shared disk | 1.63 / 4.25 / 6.08 (0.1); 1.57 / 4.80 / 9.86 (0.1); 1.25 / 2.91 / 3.74 (0.0) | 1.69 / 3.76 / 5.86 (0.2); 2.03 / 4.96 / 6.75 (0.8); 1.38 / 2.77 / 3.58 (0.0) | 2.88 / 4.86 / 5.89 (0.2); 3.13 / 5.47 / 6.88 (0.3); 2.80 / 4.93 / 6.62 (0.2) |
| 1 ms apart | 2.53 / 3.31 / 4.19 (0.2); 2.48 / 3.25 / 4.03 (0.1); 2.56 / 3.66 / 5.25 (0.5) | 2.62 / 3.49 / 4.45 (0.4); 2.64 / 3.90 / 10.2 (0.4); 2.70 / 5.09 / 7.78 (0.2) | 3.79 / 6.08 / 7.20 (0.4); 3.82 / 6.11 / 7.33 (0.4); 3.73 / 5.76 / 6.62 (0.3) |
| Network volumes | 2.33 / 5.70 / 26.9 (0.3) |  |  |

The builds' ranges overlap, except for the median with the nodes 1 ms apart, which is 0.1 ms better. On fast disks and on the shared one, this build's median p99 is the worse.
The five standbys and the archive lay on a tmpfs, and those runs measured 5 s after 4. The members fed one standby, and none lagged by over 0.35 s.
