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

## The decision

From 20,000 calls and entries a second and eight cores on, p, c, s, w and C all apply. Each thread polls only for 500 µs after its own work. **That costs a follower about one more core, and a leader two.**
The other switches [gained nothing on top](138-what-is-left-in-a-write.md).

These runs switched the built mechanism off and on in the same way, at `a55c0cd3`. A star marks a run from which the host stole over 5 s. The others had at most 1.1 s stolen.

| p50 / p99, ms | Off | On |
|---|---|---|
| Fast disks | 2.85 / 6.16, 2.99 / 5.18, 4.90 / 8.50\* | 1.95 / 3.79, 2.04 / 4.61, 4.63 / 12.4\* |
| Network volumes | 4.30 / 6.71, 3.78 / 5.95, 11.2 / 15.9\* | 3.46 / 5.86, 3.20 / 5.28, 12.3 / 20.5\* |
| One shared disk | 2.64 / 6.35, 3.91 / 6.31, 4.72 / 7.59\* | 2.25 / 5.53, 3.13 / 6.43, 5.86 / 11.5\* |
| Fast disks, 1.04 ms apart | 4.46 / 6.82, 4.67 / 6.67, 5.89 / 9.55\* | 3.54 / 6.64, 3.68 / 5.82, 5.13 / 12.4\* |
| TLS, fast disks | 2.82 / 7.64 | 2.14 / 6.19 |
| Three reads and a quarter of a scan for each write, fast disks | 5.45 / 11.2 | 6.45 / 31.4 |
| `harbor` at 140,000/s, tmpfs | 5.88 / 82 | 7.91 / 32 |
| `small` at 230,000/s, tmpfs, which saturated this build with its timers | 47 / 76 | 48 / 128 |
| Bursts of three times, fast disks, in separate runs with 5.0 and 2.4 s stolen | 3.52 / 17.5 | 3.07 / 39.4 |

The median read fell from 1.4 to 0.8 ms on fast disks. **The medians are sound, and the p99s are not:** a variant had about two seconds, and its p99 depends on how many segment rolls fell into them.
The whole runs, in which workers polled for 80 to 90% of the time, took 2.00 / 4.99 and 2.14 / 4.96 on fast disks, 3.54 / 6.66 and 3.26 / 5.98 on network volumes, 2.32 / 6.05 and 3.06 / 6.01 on the shared disk,
and 3.65 / 6.62 and 3.73 / 6.78 at 1 ms. These builds still rolled their segments together.

## Where polling loses

- **When cores are scarce.** Under heavy reads and at the two high rates, five nodes and the load filled the machine. Other threads then had a median of 27 to 32% of the workers' polling time, against 4 to 8% in the first five rows.
  Our first limit of 50% was too high to notice that, and it is now 20%. After the run with bursts, only a sole client thread polls. Both changes came after the runs above.
- **When the host steals cores.** The p99 was 30 to 50% worse in all four starred runs, and the median better in two. A yield does not show stolen time, so nothing reacts to it.
  On the Intel VM, with 117 s stolen in 27, it made no difference: 3.11 / 13.1 against 3.44 / 11.5.

## A quiet cluster

Nothing polls at 100 writes/s. Yet on the Intel VM, on tmpfs, a build just after `63a7cfff` had medians of 1.73, 1.67, 1.45, 1.38 and 1.35 ms, in turn with 1.33, 1.05, 1.11, 1.23 and 1.30 for `91c1c157`.
The newer build was incremental, had 0.8 to 2.7 s stolen against 0.3 to 0.9, and has many other changes. We have not found the cause, so **it is not shown that a quiet cluster is no slower.**
