# 90. The roofline of the main job

## The problem

At 40,000 writes/s, `6aff338` has a p50 / p99 of 4.1 / 6.8 ms on fast disks and 8.2 / 11.8 ms on network volumes, against a budget of 5 ms for the p99.
It saturates at 125,000 small writes/s. To choose between patches and a redesign, we need to know how much of that the hardware forces.

The measurements below were made on 20 or 32 cores of a busy AMD VM, with prototypes of the tools in [decision 89](089-measuring-what-users-have.md), in runs of 2 to 10 s.
The limits are arithmetic on them. No run has reached those limits.

## What the primitives cost

| | The sender pays, µs | Delay, µs | The receiver pays, µs |
|---|---|---|---|
| Waking a thread | 14 | 41 | 15 |
| A small TCP send to a sleeping thread | 21 | 53 | 23 |
| The same to a running thread | 6 | 12 | |

A system call costs 0.22 µs, a cache miss 0.21 µs, and a copy of a mean value (1.7 KB) 0.13 µs. Hand-offs between threads therefore matter far more than copies do.

| One fsync of 32 KiB, µs | Into reserved blocks, as in `6aff338` | Directly into written blocks |
|---|---|---|
| A fast disk for each node, two runs | 682 and 1,224 | 138 and 213 |
| A network volume for each node, two runs | 2,656 and 2,713 | 656 and 738 |
| Five logs on one virtual disk | 988 | 438 |

With reserved blocks, ext4 makes three trips in a row: the data, its journal and the journal's commit block. We inferred that from the count of requests. With written blocks it makes one.

## Latency

Under load an entry waits for half of the fsync in progress, then for its own, and then for [the one that carries its ack mark](068-one-way-to-commit.md). That makes 2.5 fsyncs at the median, and 3 at worst.
The floor needs no mark, and so waits for 1.5.

A write that enters at a follower crosses between members four times: to the leader, to a follower, back to the leader, and back to where it entered.
If followers count each other's acknowledgements, it crosses three times. With the client's two hops, that is five sends of 53 µs, or 0.27 ms.

| Median, ms | 2.5 fsyncs of one trip | Five sends | Distance | Limit | `6aff338` | Its own 2.5 fsyncs |
|---|---|---|---|---|---|---|
| tmpfs | 0 | 0.27 | 0 | 0.3 | 1.6 | 0 |
| Fast disks | 0.44 | 0.27 | 0 | 0.7 | 4.1 | 1.7 to 3.1 |
| One shared disk | 1.10 | 0.27 | 0 | 1.4 | 3.5 to 3.9 | 2.5 |
| Network volumes | 1.74 | 0.27 | 0 | 2.0 | 8.2 | 6.7 |
| Fast disks, 1 ms apart, three crossings | 0.44 | 0.27 | 1.5 | 2.2 | Not measured at a true 1 ms | 1.7 to 3.1 |

A fourth crossing makes the last limit 2.8 ms, which leaves almost nothing under a target of 3 ms.

## Throughput

| Resource | What a write needs | Limit |
|---|---|---|
| The leader's driver, one thread | 7.1 to 7.5 µs for a small put, and 12 to 16 µs in `harbor` | Measured: 125,000 small puts/s, and 54,000 to 72,000/s of `harbor` on a disturbed machine |
| The same in a prototype with flat batches | 3.9 to 4.8 µs, its sockets included | Measured: 250,000 small puts/s |
| All cores | 200 to 214 µs on five nodes at 40,000/s. We estimate that 90 to 100 µs are needed | 160,000/s at 100 µs take 16 cores, and less as batches grow |
| A node's disk | At least the value, once | 160,000/s of `harbor` take 272 MB/s. A volume of 125 MB/s allows 73,000/s, or half of that if each segment is first filled with zeroes |
| The leader's link | Four copies of the value | 40,000/s take 2.2 Gbit/s, and 160,000/s take 8.7 |
| Copies on the leader | Seven, where two are needed | 0.9 µs a write, which is not the limit |

A write of `6aff338` takes 5.8 system calls, about one context switch and 38 allocations. We estimate that 3, 0.3 and 10 would do.

## What follows

1. The disk's trips are the largest part of the latency, so each fsync should be one trip. In a prototype, pre-writing segments alone took the median on network volumes from 8.2 to 3.5 ms.
2. The leader's driver limits the rate, and its profile is flat. Patches brought it to 5.7 to 7.0 µs, so twice the rate needs a new design.
3. Between zones, only three crossings leave room under the target.

**A wrong guess** was that CPU time at 40,000/s would show what a change saves. The leader's driver is 96% busy at both 20,000 and 50,000 writes/s, because a loop spends any saving on smaller rounds.
Its time for each write at saturation is the figure to compare.
