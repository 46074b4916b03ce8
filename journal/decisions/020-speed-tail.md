# 20. The tail was memory and an interrupt

**The problem.** Identical runs of `harbor` at 40,000/s gave a p99 of 6 ms or of 15 to 35. We had blamed
[the disk](018-speed-disk.md). [Halving what is written](019-ledger-write-once.md) left it at 24 ms, and the relaxed
tier, which waits for no flush, was as bad: 20 to 39 ms.

All figures are five nodes and the load on one 32-core VM, in ms, from runs of 5 to 12 s.

## Three causes

**1. Fresh memory, in the leader's sockets.** Cutting the profile of the leader's driver into fifths of a second
showed `post_alloc_hook` under `tcp_sendmsg` at 3% in good moments and 40% in bad ones. This VM hands free memory
back to its host, and the first touch of it is slow. Our page cache grew by 340 MB/s, but the thread that
allocates the most pages is the one that meets the fresh ones. With the cache held to a fixed size, the relaxed
p99 went from 20-39 to 3.3, and the strict one to 6.6.

**2. The allocator gave memory back every second**, and took it again. That was the spikes of 30 ms.

**3. The core that takes the disk's interrupts.** The sender was late by 2 to 5 ms in the strict tier and by 0.2
in the relaxed, which nothing in the server could explain. This disk has one queue, and completes 35,000 requests
a second on one core. The scheduler thinks that core idle, and a thread that never sleeps never leaves it.

| | p99 | p99.9 | Sender's lateness, p99 |
|---|---|---|---|
| Neither fixed | 10.4 | 24.2 | 2.59 |
| Everything kept off that core | 5.3 | 28.7 | 0.21 |
| Memory kept | 5.5 | 22.1 | 1.38 |
| Both | 3.5 | 4.7 | 0.19 |
| Memory kept, and only the load off that core (two runs) | 6.2, 5.3 | 7.5, 6.3 | 0.18, 0.17 |
| Memory kept, and only the nodes off it (two runs) | 8.4, 4.9 | 34.6, 6.5 | 2.13, 1.22 |

So a node now gives memory back only when it is idle or [near its limit](022-memory-limit.md), and every `tidemark` command keeps off the interrupt
core of a single-queue virtio disk if it has eight others. The floor, and an etcd that `sweep` starts, get the
same. **Another load generator on the same machine does not**, and as the last row shows, it will then measure
its own lateness. Start it under `taskset`.

None of this is in the scheduler's or the disk's statistics. The profile over time and the sender's own
lateness found it.

## The leader's driver

With those gone, the driver was 99% busy, over a third of it in sending entries. [We had tried](017-speed-threads.md)
a thread for the sockets, and seen no gain under the noise.

| | `harbor` p50 / p99 | Cores, all five | 100/s, p50 (two runs) |
|---|---|---|---|
| The driver sends | 2.33 / 3.90 | 9.5 | 1.40, 1.18 |
| Another thread sends entries and forwarded calls | 2.27 / 3.29 | 11.1 | 1.52, 1.44 |
| That, with 2 appends in flight and not 8 | 2.37 / 3.41 | 10.7 | |
| That, with 1 | 2.30 / 3.60 | 9.8 | |

The thread also let `harbor` reach 100,000/s, where capacity had been 78,000, and took `small` at 150,000/s from
a p99 of 31 to 8. But it taxes a quiet cluster. So a connection now moves there only while it carries over
24 MB/s (`a19f1bd`). The other rows were switches in a scratch build.

## A quorum first

One append in flight was nearly as quick as eight, for less CPU, but would add a round trip on a real network.
So `27d7faa` sends each round to the two followers that are furthest along, and to the others only when they
have acknowledged. Alternating runs, p99:

| | All at once (`5a723c9`) | A quorum first | That, with mimalloc for RocksDB too |
|---|---|---|---|
| `harbor` at 40,000/s | 3.07, 3.42, 3.38 | 3.41, 3.57, 3.28 | 3.36, 3.63, 3.46 |
| `small` at 150,000/s | 27.1, 5.44, 7.29, 86.5 | 5.57, 5.50, 6.37, 5.98 | 5.25, 5.60, 8.10, 5.82 |
| Bursts of three times | 12.5 | | 9.2 |

It may cost `harbor` 0.1 ms, and spares `small` its bad runs, so it stays. Replacing RocksDB's allocator changed
nothing that we could see, and was left out until [the memory limit needed it](022-memory-limit.md).

## Catch-up

Old entries went out 448 KiB at a time, and the returning node read its log past the page cache, to read it
again when its state borrowed the segment. With 128 KiB pieces and one cached read, the p99 of a tenth of a second
during catch-up went from 5-35 ms to mostly 4 or 5.

## What is left

`small` is held back by the leader's driver, whose profile is now flat, and in long runs by RocksDB: a replaced value
costs three inserts where a new one costs one. Keeping each flush's deaths as one record for each shelf is the next
thing to try.

A write takes 2.2 ms on average, and 1.1 of that is the append. The device answers each request in 15 to 35 µs,
but flushing a growing file takes three round trips to it, with a kernel thread woken between them. A second
flush in flight [was tried next](021-speed-flush.md). Relaying through followers was not built.
