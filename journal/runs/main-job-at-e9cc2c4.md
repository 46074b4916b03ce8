# The main job of version 0.1, against `6aff338`, the baseline and PostgreSQL

These are runs of `e9cc2c4`, built with the `release` profile, on 32-core AMD VMs. The method is that of [the last such runs](main-job-at-9d264df.md). All answers were right.
A cell is the writes' p50 / p99 in ms. Where the host stole over 1 s of CPU time from a run, those seconds follow in brackets. Runs this short see few snapshots and no collection.

The first VM's host was busy, so we repeated the runs on a second. The manual has the medians of all three runs on that one. [The first VM's runs](#on-a-busy-host) are below.

## `harbor` at 40,000 writes/s, for 5 s

| Disks | `e9cc2c4` | `6aff338` | PostgreSQL | Floor |
|---|---|---|---|---|
| Fast | 1.93 / 3.20 (1.1), 1.90 / 2.73, 1.74 / 2.46 | 5.44 / 10.5, 5.18 / 9.79, 4.86 / 8.64 | 5.18 / 26.4 (2.1), 3.71 / 7.33, 3.94 / 8.16 | 0.79 / 2.11, 0.74 / 1.54, 0.72 / 1.51 |
| Network | 3.62 / 6.40 (4.6), 3.49 / 12.0 (7.7), 3.25 / 4.42 | 10.2 / 14.1, 9.73 / 15.4, 10.4 / 16.1 (1.0) | 8.00 / 19.6 (4.9), 7.42 / 13.5, 6.72 / 12.1 | 1.50 / 2.46, 1.46 / 2.61, 1.45 / 2.40 |
| Fast, 1.05 ms apart | 3.47 / 5.12, 3.52 / 5.05, 4.70 / 9.34 (12) | 7.62 / 11.2, 7.10 / 10.9, 7.26 / 11.1 | 5.89 / 14.0, 7.42 / 14.7 (12), 5.95 / 11.0 | 1.75 / 2.88, 1.76 / 2.71, 1.79 / 2.93 |
| One shared | 3.29 / 9.41 (1.3), 2.88 / 4.86, 2.70 / 5.15 | 4.74 / 7.42, 4.38 / 6.78, 4.80 / 7.68 | 4.74 / 8.83, 4.06 / 7.78, 4.83 / 9.34 | 0.98 / 2.05, 0.87 / 1.93, 0.99 / 2.11 |
| tmpfs | 0.97 / 1.66, 0.95 / 1.66, 1.16 / 2.81 (1.7) | | | 0.48 / 1.23, 0.45 / 1.42, 0.55 / 1.60 |

No request failed. On fast disks the p50 is 0.37 of `6aff338`'s and 0.48 of PostgreSQL's, and the p99 is 0.28 and 0.33. **On the other disks, and between zones, the median run misses the budget.**
A write takes 370 µs of CPU on all five nodes, where `6aff338` takes 205 and PostgreSQL 220. Time was stolen from 5 of this build's 12 runs on disks, from 3 of PostgreSQL's and from 1 of `6aff338`'s. Polling may invite that.

## While one node returns and another is rebuilt

`whole-job` on fast disks, with 3 s away. The last run is the first VM's only quiet one. [Decision 173](../decisions/173-upkeep-gives-way.md) has three more of nearly the same build, with p99s of 6.24, 4.96 and 5.28.

| | Second VM | First VM | `d7a400b` beside that run |
|---|---|---|---|
| While they are away | 2.40 / 4.09 (3.5), 2.19 / 3.42, 2.38 / 3.94 (2.9) | 2.10 / 3.17 | 2.35 / 5.70 (2.5) |
| While they return | 3.12 / 7.36 (1.5), 2.77 / 6.40, 3.20 / 6.88 (2.0) | 2.58 / 5.38 | 3.04 / 7.65 (1.6) |
| Seconds of catching up for each second away | 0.26, 0.25, 0.51 | 0.22 | 0.28 |

## Against the baseline

Each build ran its own `tidemark sweep --systems strict --rates 40000 --seconds 4` on the shared disk, in a shuffled order. So each faced its own load generator.

| `105b6b6`, which waits for one fsync | `6aff338` | `e9cc2c4` |
|---|---|---|
| 3.95 / 11.7, 4.19 / 20.4, 4.86 / 28.8 (2.5) | 4.45 / 6.43, 4.51 / 7.26, 4.74 / 7.07 | 2.88 / 4.93, 2.98 / 5.09, 3.04 / 5.09 |

## On a busy host

| Disks | `e9cc2c4` | `6aff338` | PostgreSQL |
|---|---|---|---|
| Fast | 7.78 / 23.0 (28), 3.55 / 11.4 (17), 3.39 / 6.72 (16) | 18.4 / 67.6 (23), 7.62 / 13.6 (8.7), 6.53 / 11.8 (4.3) | 69.6 / 319 (58), 6.91 / 14.1 (22), 5.54 / 10.8 (15) |
| Network | 28.2 / 43.5 (44), 20.4 / 34.3 (34), 18.8 / 31.0 (31) | 25.2 / 59.6 (32), 18.2 / 32.8 (20), 9.66 / 14.8 | 18.2 / 35.8 (44), 12.9 / 23.7 (31), 7.68 / 15.9 (3.7) |
| Fast, 1.1 to 1.2 ms apart | 19.2 / 31.6 (36), 25.5 / 45.1 (45), 4.42 / 17.3 (12) | 20.9 / 41.7 (33), 22.8 / 41.0 (35), 11.8 / 22.4 (16) | 14.5 / 35.1 (38), 13.7 / 27.9 (36), 8.57 / 17.0 (19) |
| One shared | 13.2 / 26.6 (35), 8.13 / 16.3 (20), 10.6 / 26.5 (28) | 15.3 / 35.8 (26), 8.45 / 22.8 (12), 6.17 / 12.1 (5.1) | 4.89 / 17.2 (5.8), 5.98 / 17.4 (10), 4.29 / 7.90 |
| tmpfs | 3.41 / 12.7 (29), 3.77 / 13.4 (31), 1.14 / 2.38 (1.0) | | |

**Here the lead is gone, except on fast disks.** Elsewhere PostgreSQL had the lower median in eight runs of nine, and `6aff338` in five. Nothing in a node reacts to stolen time.

| Load | `e9cc2c4` | `d7a400b` |
|---|---|---|
| `whole-job`, returning, the other two runs | 10.9 / 23.0 (37), 3.09 / 7.13 (3.7) | 28.8 / 62.2 (204), 6.91 / 13.7 (49) |
| `--burst 3` | 9.92 / 45.1 (25), 7.29 / 30.0 (22), 2.46 / 12.8 | 5.95 / 50.4 (16), 6.72 / 28.0 (18), 2.35 / 12.7 |
| `--reads 3 --scans 0.25` | 11.4 / 200 (16), 9.02 / 39.4 (10), 5.44 / 11.8 | 16.1 / 113 (16), 13.6 / 125 (15), 5.50 / 21.0 |
| `harbor` at 160,000/s, tmpfs | 77.8 / 239 (10), 8.64 / 42.2 (5.3), 5.25 / 15.2 | |
| `small` at 250,000/s without reads, tmpfs | 26.2 / 205 (16), 8.32 / 78.3 (11), 3.20 / 6.56 | |

## On a third VM, once each

`tidemark sweep --seconds 3` ran on the shared disk, with 17 s stolen in all. The README's plot was drawn from these points by the same code.

| Writes offered a second | `e9cc2c4` | etcd 3.4.23 | Floor |
|---|---|---|---|
| 1,000 | 2.11 / 4.42 | 2.56 / 6.88 | 0.75 / 1.37 |
| 4,000 | 2.40 / 3.82 | 6.01 / 23.7 | 0.94 / 1.63 |
| 10,000 | 2.14 / 4.45 | 18.7 / 83.5 | 0.94 / 1.56 |
| 20,000 | 2.21 / 3.62 | It served 7,685 | 0.88 / 1.50 |
| 40,000 | 3.10 / 5.95 | | 0.91 / 1.56 |
| 80,000 | 5.86 / 13.8 | | 0.97 / 1.79 |

| Scenario, on fast disks unless it says otherwise | Result |
|---|---|
| `backup`, after 5 s of load | 1.95 / 3.92 |
| `overwrites` for 20 s | 2.25 / 4.61 (3.4). We did not keep its verdict on level space |
| `retention`, without and with deletes | 2.48 / 6.17, and 2.72 / 6.53 |
| `leader-loss` | A kill was not judged, since the sender was late (18), and paused for 27 ms. Silence paused for 301 ms (16). No write failed at another node |
| `rolling-restart` | No request failed, and the longest pause was 14 ms (69) |
| `--burst 3` | **3.69 / 109**, with only 0.5 s stolen |
| `--reads 3 --scans 0.25` | 13.4 / 57.6 (13) |
| `harbor` at 160,000/s, tmpfs | **It served 108,000/s, and 155,000 requests failed** (1.4) |
| `small` at 250,000/s, tmpfs | 71.7 / 274, with 233,000/s served (18) |

Stolen time does not explain the two bold results, and we did not find their cause. The runs next to them met a busy host.

### The restart behind 50 GB of log

`scenario restart --serve '--history-retention 1s'`, on the shared disk. We shortened the history to save space. Over 1% of the writes that filled the log at 100,000/s failed.

| | Log, GB | Entries not in a snapshot | Voting after, s | Read by then, MB | Caught up within, s | Peak memory, MiB |
|---|---|---|---|---|---|---|
| The state is kept | 50.7 | 24,544 | 0.60 | 227 | 3.7 | 340 |
| The state is gone | 51.3 | 27,624,497 | 0.45 | 141 | 124 | 925 |

## Each miss, and its distance from the roofline

The limits are those of [decision 90](../decisions/090-the-roofline.md) and [decision 142](../decisions/142-what-is-left-of-flat-batches.md). The numbers in the third column are decisions.

| Miss | Measured, and the limit | What was built | Why the rest remains |
|---|---|---|---|
| Network volumes | A median of 3.5 ms, against 2.0 | One trip for each fsync (91), and background work that yields (173). Overlapping flushes lost (169) | A write waits for 2.7 fsyncs of 0.85 ms. That leaves too little room for any stolen time |
| One shared disk | 2.9, against 1.4 | The same | Five logs and their zeroes queue at one disk |
| 1 ms apart | 3.5, against 2.2 | Three hops, and threads that do not sleep (137). Nine variants gained nothing (138) | It is the 1.9 ms of fast disks, whose limit is 0.7, plus three crossings. That excess is spread over hand-offs, with no large item |
| While nodes return | 3.1, against 0.7 | One scheduler (125), yielding to commits (150), 173 and 174 | Every commit needs all three remaining members, and their threads wait for cores that five nodes, the load and the disks share |
| Bursts, heavy reads and 160,000/s | About 2.6 times the least CPU | Flat batches (109, 181), a receiver thread (141), and a rule for rushes (178) | A call takes a client thread 26 µs, against 10. An HTTP/2 server of our own was not built |
| 250,000/s, and overload | The driver takes 3.5 to 4 µs, against a target of 2.5 | The same, and shedding by backlog (122, 143) | Ordering is 18% of the driver, the replica a quarter, and no other item over 4% |
