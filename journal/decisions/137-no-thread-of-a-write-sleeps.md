# 137. No thread of a write sleeps

## The problem

On a 32-core AMD VM that ran nothing else, the main job took 1.9 to 2.5 ms at the median on tmpfs, against a floor of 0.5. These are mean times in ms from `--trace-writes`, for
writes of three hops at `91c1c157`, in two runs each.

| Stage | tmpfs | Fast disks | Network | Shared | 1 ms apart |
|---|---|---|---|---|---|
| Origin, until forwarded | 0.13, 0.09 | 0.10, 0.08 | 0.07, 0.05 | 0.08, 0.07 | 0.14, 0.15 |
| To the leader and back | 0.71, 0.57 | 0.62, 0.54 | 0.61, 0.51 | 0.60, 0.52 | 1.97, 2.02 |
| The leader's queue and prefetch | 0.35, 0.30 | 0.33, 0.29 | 0.35, 0.27 | 0.31, 0.27 | 0.39, 0.39 |
| The leader, until sent | 0.06, 0.05 | 0.08, 0.07 | 0.16, 0.14 | 0.12, 0.13 | 0.16, 0.15 |
| The origin's log, until written | 0.37, 0.27 | 0.49, 0.46 | 0.78, 0.67 | 0.65, 0.61 | 0.55, 0.62 |
| Until durable | 0.09, 0.07 | 0.82, 0.74 | 1.82, 1.72 | 1.49, 1.43 | 0.83, 0.86 |
| The others' acknowledgements | 0.40, 0.33 | 0.38, 0.31 | 0.32, 0.31 | 0.39, 0.35 | 1.11, 1.17 |

No driver ever slept or waited for a core, and cores of their own gained nothing (2.19 / 4.22 and 1.99 / 4.29 ms, against 2.48 / 4.35 and 1.94 / 3.76).
A follower's driver spent 35% of its time on its clients' turns, which every message from a member waited for. The leader's spent a third on waking four other threads and on writing to sockets.
[Decision 105](105-a-busy-driver-polls.md) had found no gain from keeping those threads awake, but on an Intel VM, where a wake-up is several times cheaper.

## The options, each by itself

One cluster switched between the variants every 330 ms, in a changing order, at 40,000 writes/s on tmpfs. A cell is p50 / p99 in ms, of about 45,000 writes. Each column is one run, with under 0.4 s stolen.
The switches are [a patch](137-switches.patch) on `6fe6285e`.

| Variant | | | |
|---|---|---|---|
| Unchanged | 2.14 / 3.70 | 1.80 / 3.59 | 1.83 / 3.59 |
| (p) One prefetching thread polls | 1.97 / 3.56 | 1.82 / 3.21 | 1.61 / 3.06 |
| (c) The leader's client thread polls | 2.13 / 3.82 | 1.90 / 3.27 | 1.75 / 3.36 |
| (s) The leader's sender polls | 2.00 / 3.55 | 1.76 / 3.14 | 1.72 / 3.21 |
| (sA) It also makes all of the leader's writes | 2.00 / 4.58 | 1.74 / 3.20 | 1.71 / 3.14 |
| (w) The log's writer polls | 1.91 / 5.45 | 1.69 / 4.09 | 1.61 / 3.35 |
| (F) A follower's sender polls, and makes all writes | 1.89 / 3.89 | 1.62 / 3.21 | 1.52 / 3.12 |
| (C) A follower has a client thread that polls | 1.60 / 3.53 | 1.42 / 2.65 | 1.40 / 2.55 |
| (D) It has one that sleeps | 1.75 / 3.97 | 1.65 / 3.40 | 1.64 / 3.15 |
| (n) Followers share no acknowledgements | 1.87 / 3.75 | 1.93 / 4.62 | 1.85 / 4.51 |
| (k) TCP delays its own acknowledgements between members | 2.00 / 4.25 | 1.87 / 3.42 | 1.67 / 3.61 |
| (i) The driver writes up to 128 KiB itself | 2.08 / 4.20 | 1.89 / 3.56 | 1.79 / 3.53 |
| p, c, sA | 1.71 / 2.99 | 1.47 / 2.83 | 1.42 / 2.75 |
| Those, with w, n, k | 1.29 / 2.79 | 1.12 / 2.40 | 0.89 / 2.11 |
| Those, with F | 1.15 / 2.24 | 1.06 / 2.81 | 1.02 / 2.37 |
| Those, with C in place of F | 0.94 / 1.83 | 0.92 / 2.09 | 0.75 / 3.11 |

Most gain little alone, and together they halve the median. A driver that is always busy spends each saving on smaller rounds. Only once it has time to spare does a round fall from 130 µs to 40.

Huge pages, in runs of their own, removed nearly all page faults and gave 1.75 / 7.53, 1.82 / 3.51 and 1.51 / 2.85, against 1.85 / 3.49, 1.95 / 3.38 and 1.71 / 3.12. They stay off.
