# 105. A busy driver polls

## The problem

With the disk taken out, the main job took several times [its roofline](090-the-roofline.md) of 0.3 ms. These figures are from a 32-core Intel VM, of which 20
cores ran five nodes and the load, while compilers kept the other 12 busy. The same build's p50 / p99 was anywhere from 0.82 / 2.1 to 5.4 / 23 ms, with the time that the host stole.

| Median, ms, through a follower, at `5f80f5fb` | tmpfs, quiet host | Fast disks, quiet host | tmpfs, busy host |
|---|---|---|---|
| To the leader and back | 0.26 | 0.40 | 1.28 |
| The leader's queue and prefetch | 0.14 | 0.23 | 0.76 |
| To a follower and back | 0.22 | 0.33 | 1.00 |
| The follower's log | 0.10 | 0.48 | 0.46 |
| From admission to answer | 0.84 | 1.74 | 4.21 |

The scheduler's trace says why.

- **A usual write** passes through a driver seven times, and each pass waits for a *cycle* from one `epoll` to the next. On the quiet host that takes 130 µs.
- **The slowest writes do not meet long rounds.** A driver spent 99% of its time in cycles under 0.6 ms. They meet a thread that waits 0.5 to 4 ms for a core while other cores are
  idle, because the kernel has queued it behind the applier, another driver or the load.
- **On the busy host, waking is most of the time.** A thread ran 7 µs after it was woken on the quiet host. On the busy one that took 80 µs, with a p90 of 400 and a p99 of 1,000.
  A driver slept 1,400 to 4,000 times a second, although it was 70 to 93% busy.

## How we measured

Whole runs differed by more than most changes gain. So one cluster ran for 20 to 48 s at 40,000 writes/s, and switched between the variants every 500 ms, in a shuffled order.
Each figure is the median of that variant's windows of 100 ms, of which there were 18 to 60. A p99 of such a window is lower than that of a whole run. Compare only within a column.
Medians within 6% and p99s within 25% are noise. [The first switches](105-switches.patch) apply to `5f80f5fb`.

## The options, each by itself

| p50 / p99, ms | tmpfs, busy host | Fast disks, busy host | tmpfs | tmpfs | Fast disks |
|---|---|---|---|---|---|
| Unchanged | 5.28 / 10.6 | 9.54 / 21.5 | 1.70 / 6.3 | 1.48 / 5.1 | 3.92 / 8.5 |
| **The driver polls for 300 µs** | 2.46 / 7.2 | 6.40 / 17.7 | 1.26 / 3.8 | 1.02 / 2.5 | 1.90 / 5.4 |
| It polls for 100 µs | | | 1.30 / 4.2 | | |
| It polls, and pauses once others take 20% of its core | | | | 1.13 / 2.7 | 3.24 / 8.2 |
| The driver makes every write to a peer | 5.66 / 12.4 | 8.45 / 19.1 | | | |
| No `Written` and `Synced` notices | 5.05 / 10.6 | 10.2 / 25.0 | | | |
| Clients get 40 µs between two looks at the peers | 5.17 / 14.6 | 11.9 / 44.2 | | | |
| Small messages share the bulk connection's write | 4.70 / 11.3 | 6.88 / 19.8 | | | |
| A quarter of the appends and rounds of reads | 5.41 / 11.1 | 6.91 / 16.5 | | | |
| A read asks one voter fewer | 5.12 / 10.4 | 6.17 / 15.2 | | | |
| Background threads in `SCHED_BATCH` | 4.89 / 10.6 | 7.78 / 20.0 | | | |
| Background threads in `SCHED_IDLE` | 3.49 / 9.2 | 7.15 / 17.5 | | | |
| The driver yields its core after every round | 7.70 / 13.3 | 12.2 / 27.1 | | | |
| The driver prefetches, as a bound | 8.38 / 15.3 | 43.4 / 63.7 | | | |

The second column's cluster was close to saturation, and a slow variant's backlog spilled into the next. Only its large differences mean anything.
`SCHED_IDLE` lost because a thread cannot leave it without a privilege, and any other process could then starve the applier.

These were tried on top of a polling driver, on tmpfs. The last column has [flat batches](094-the-driver-only-orders.md).

| p50 / p99, ms | | | |
|---|---|---|---|
| Only the driver polls | 1.26 / 3.8 | 1.81 / 4.9 | 0.93 / 2.4 |
| It does not yield its core while it polls | 1.24 / 4.8 | 1.95 / 6.3 | |
| The sender polls too | 1.25 / 4.3 | | |
| The client threads poll too | 1.25 / 4.6 | | |
| The prefetching threads poll too | 1.25 / 4.9 | | |
| The log's writer polls too | 1.90 / 6.0 | | |
| Background threads at nice 10 | 1.29 / 3.9 | | |
| A quarter of the appends and rounds of reads | 1.34 / 4.8 | | |
| A client thread on each follower | | 2.06 / 5.5 | |
| The sender makes every write | | 1.94 / 5.8 | |
| The driver writes up to 48 or 64 KiB, and not 16 | | 1.55 / 4.8 | 0.89 / 2.1 |
| The driver makes every write | 1.46 / 4.5 | | |
| The driver writes to two followers, and the sender to two | | | 0.90 / 2.1 |
| A second round follows at once if the inbox is not empty | | 1.61 / 4.4 | 0.93 / 2.3 |
| Small messages share the bulk connection's write | | 1.60 / 4.1 | 0.85 / 2.0 |

Sharing a write gained about 10% each time. It stays out, because [it made reads on full links four times slower](061-smaller-changes-to-the-hot-path.md).

## The decision

A driver that gets 10,000 calls and committed entries a second polls for 300 µs after each round, and yields its core between looks. That costs 0.1 to 0.2 of a core on each node at
40,000 writes/s, and a driver then shows as 100% busy. A quieter node does not poll, nor does one with fewer than four cores.

On a machine with no idle core, polling loses. Beside one busy loop for each core, at 15,000 writes/s, the median was 9.6 ms without it and 12.0 ms with it. The driver's core was then taken
for about half of the time when it yielded. So it pauses for a second once that passes 40%. Our first threshold of 20% also fired with five cores idle, and gave up most of the gain on fast disks.
The threshold of 40% lies between those two cases, and was not timed itself.

## Wrong guesses

- **That the order of work on the driver was the limit.** Giving the peers priority made more and smaller rounds, and was worse.
- **That fewer messages would help.** A cycle grows to fill the time, and pacing adds as much as it saves.
- **That page faults were a steady cost.** The drivers took 37,000 a second at first, and 850 once their caches had filled, ten seconds later. Runs of a few seconds overstate them.
- **That an append should be encoded once.** At 100,000 writes/s the sender is 33% busy. Copying is 19% of that, and checksums 3%. The rest is mostly the kernel, so we did not build it.

## Where that leaves the main job

These are whole runs of 4 s on tmpfs, in turn, on a quiet host. The newer build also has flat batches, memtables of our own and [decision 106](106-the-leaders-hand-offs.md), and still takes four hops.

| p50 / p99, ms | First pair | Second pair |
|---|---|---|
| `5f80f5fb` | 0.88 / 2.37 | 0.86 / 2.50 |
| `7906840c` | 0.76 / 1.39 | 0.73 / 1.34 |
| The floor, in those four runs | 0.15 / 0.37 and 0.67 | 0.15 / 0.36 and 0.79 |

**Twice the floor is missed.** The median is five times the floor's on this machine, where a wake-up is cheap. What remains is seven passes through a driver, of about 0.1 ms each.
In single runs, the newer build had 1.92 / 6.30 at 80,000 writes/s, and 1.66 / 7.17 on fast disks while the host stole 7.5 s.
With polling at 15,000 writes/s, a slow leader was still replaced in all four cases of `slow-leader`, within 0.9 to 2.3 s.

## On a quiet machine

[Later runs](../runs/batches-hops-and-the-scheduler-alone.md) time this change alone, in three alternating rounds.
