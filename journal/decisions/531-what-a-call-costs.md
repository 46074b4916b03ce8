# 531. A call stays dear, the layout stays, and saturated client threads grow to eight

## The problem

A single call took a client thread 31 to 46 µs. The aims were a much cheaper call with `h2`, and one layout of threads in place of [four thresholds](431-the-layout-of-threads.md). **Neither was reached.**

## Where a read's time goes

This is one profile with stacks, of a lone node with 40,000 reads/s on 20 connections. A call took 27 µs there.

| Part | % |
|---|---|
| `h2`: frames and headers in, and frames out | 25 |
| `h2`: queueing the reply and ending the stream | about 7 |
| The kernel: sending 10, `epoll` and sleeping 7, receiving 2 | 20 |
| The read, with its value's hash and its encoding | 17 |
| Our admission, routing and decoding | 11 |
| Barriers, metrics, Tokio and the rest | 20 |

A call already had no task and no timer, and a connection already made one pass and one write for all its streams. `h2` takes a new map for each head and each trailer, and has no way to send encoded headers again.
**The cost follows the batch:** the same read takes 35 µs at 40,000/s beside other nodes, 20 µs on saturated threads, and 15 µs on one saturated connection.

## Making it cheaper

Lone nodes ran side by side on 15 Intel cores, so that all had the same neighbours. A cell has the cores of their client threads, at about 42,000 calls a second.

| Build | 20 connections | 2 connections | Build time without RocksDB, CPU and wall, on a busy machine |
|---|---|---|---|
| `a0420f22`, `release` | 1.49, 1.49 | 1.21, 1.20 | 22 and 5 minutes |
| Thin LTO | | 1.18, 1.15 | 25 and 15, on a busier one |
| Fat LTO and one unit, which is `dist` | 1.11, 1.28 | 1.10, 1.09 | 20 and 13 |
| [Named keys](530-a-barrier-names-its-keys.md), a boxed caller, constant names of headers, and one write buffer for each thread | 1.44, 1.44 | 1.17, 1.16 | |

- **`release` stays as it is.** Thin LTO gains 3%. Fat LTO gains 9 to 25%, but would link every test program for minutes, and the documents already install `dist`.
- **Code in huge pages** gained nothing: 1.43 cores against 1.41. A heap in huge pages took 5.66 / 103 ms at 100,000 writes/s, against 5.66 / 11.2.
- **The load generator is unchanged.** It takes 14 to 21 µs a call, of which the kernel has 31% and Tokio 15%.

## The layout

One cluster on 32 AMD cores switched between variants every 500 ms, at 40,000 writes/s on fast disks. [The switches](531-switches.patch) apply to `74ae240c`.
A cell has the median window's p50 / p99 in ms, and the CPU of a write in µs. The host stole 4.4 s from the first run, and 0.5 s from the second.

| Variant | | |
|---|---|---|
| Unchanged | 2.25 / 3.5, 389 | 1.83 / 2.9, 371 |
| Drivers and client threads are pinned | 2.27 / 3.7, 386 | |
| Those and the load have cores to themselves | 2.13 / 3.3, 392 | |
| Each node has its own group of cores | 2.14 / 4.0, 375 | |
| Only the driver and the client thread poll | 2.43 / 4.3, 367 | |
| Only the driver polls | 2.80 / 4.4, 320 | |
| Nothing polls | 2.85 / 5.5, 317 | |
| No client thread, and only the driver polls | 3.85 / 5.8, 248 | |
| The driver writes up to 128 KiB itself; up to 64 KiB | 2.25 / 3.6, 366 | 1.89 / 3.0, 353 |
| The sender makes every write | 2.42 / 4.6, 452 | |
| A quarter of the barriers | | 1.89 / 2.6, 371 |
| An eighth of the barriers | 2.08 / 3.5, 389 | 1.78 / 2.7, 368 |

**Every layout with fewer hand-offs or less polling is slower,** so the thresholds stay, and 220 µs a write is missed at 368. Larger writes by the driver save 20 µs, and fewer barriers perhaps 0.1 ms.
Neither is kept, since the first was not timed under TLS or near the driver's limit, nor the second between zones.

With five reads for each write, two fixed threads took 6.0 / 23 and 411 µs, against 8.8 / 21 and 430. That run drifted too much to choose by. Two more were spoilt by stolen time and a fault of the emulated disks.

A trace of the scheduler on 15 busy cores showed why threads wait. Half of a client thread's wake-ups put it behind its waker, nearly always while two or more cores were idle. Those took 27 µs at the median and 570 at p90, against 10 and 215 on an idle core.
Our guess that pinning would therefore help was wrong.

## More threads for a node that has the cores

Four threads capped a node at about 200,000 single reads a second. It now has up to eight, but more than four only while they are busy for three quarters of the time. These are single runs of a lone node on 15 cores, with 1,000 writes/s on the same 100 connections.

| Reads offered a second | Before | After |
|---|---|---|
| 250,000 | 215,000 served; writes 518 / 1,147 ms | All served; writes 0.7 / 3.9 |
| 400,000 | 200,000 served, and 39% of the writes refused | 0.4% refused; all writes served, in 2.6 / 16 |

## Few and many connections

Five nodes with 200,000 reads/s took 5.5 / 13 ms with 4,000 connections. **With five they took 3.7 / 223,** in one run each. One thread serves a connection, and 48,000 calls a second nearly fill it.
