# 431. One layout of threads measured worse, so the thresholds stay

## The problem

Rates decide where work runs: clients leave the driver at 16,000 calls a second, or at 3,000 while workers poll, a *rush* begins at 22,000, and two threads nap. So the fault tests run another layout than the peak,
and a node never has more than four client threads. Polling and waking take 40% of the CPU. The aim was one layout that depends only on the cores, with a p50 / p99 of 1.3 / 2.2 ms and 220 µs of CPU a write.

## The options, each by itself

Five nodes on fast disks shared 32 Intel cores that ran nothing else, and switched between the variants every 500 ms. [The patch](431-switches.patch) on `49f6767d` has the shared reads, the switches and the script. A cell is the median 100 ms window's p50 / p99 of writes in ms,
and then the CPU of a write on all nodes in µs. Each column is one run. The host stole 22 s from the first, 1.5 s from the second and 0.7 s from the third, in which 19,651 writes were refused. Nothing polls unless a row says so.

| Client threads | Also | 40,000/s | With five reads a write | 100,000/s |
|---|---|---|---|---|
| None | The driver and the log poll, and the driver makes all sends | 4.45 / 7.1, 255 | | |
| One | **All poll** | 2.55 / 5.3, 390 | | |
| One | All poll, for 100 µs | 2.94 / 5.5, 359 | | |
| One | The driver, the client thread and the log poll | 2.93 / 5.5, 372 | | |
| One | At 40,000/s, the driver makes all sends | 3.10 / 5.0, 306 | | 8.5 / 15, 154 |
| One | The leader has a receiver, and its sender polls | 3.11 / 5.9, 339 | | |
| One | The driver also prefetches | 32 / 55, 335 | | |
| Two | | | 5.8 / 14, 398 | 10.0 / 17, 163 |
| Two | They nap | | 6.1 / 17, 386 | |
| Two | The driver polls | | 5.6 / 16, 400 | |
| Two | All poll | 3.46 / 7.4, 483 | 4.4 / 14, 453 | |
| Two | The leader has a receiver, and its sender polls | | | 9.5 / 15, 169 |
| Three | | | 6.8 / 14, 418 | |
| Four | | | 6.8 / 13, 439 | 11.0 / 17, 169 |
| Four | The driver and the log poll, and the driver makes all sends | 3.50 / 6.4, 366 | 7.0 / 15, 429 | |
| Eight | | | 8.5 / 16, 459 | |

On 14 cores, in one run each at 40,000/s without polling, none, one and four threads took 2.72 / 7.1, 2.54 / 5.8 and 2.70 / 6.1 ms, and 180, 201 and 219 µs. Four threads of Tokio's that steal work took 2.64 / 5.7 and 228.
Most other runs on those cores were spoilt by compilers beside them.

## The decision

**Nothing changes.** A fixed number of client threads lost: in every column, each further thread cost latency and CPU, until the fewer were saturated.

We then built [one rule](431-one-rule.patch), on top of the shared reads, in place of the three rates, the nap and the node's role. Connections never run on the driver. Their threads double when their tasks run for 80% of the time, up to half of the cores,
and are halved when the rest would stay under 70% at the recent peak. It lost three of four pairs of runs at the main job, on 14 cores whose neighbours ran compilers. The other build is `338e9e33`, so shared reads and the leader's batches differ too, and may share the blame.

| p50 / p99 of writes, ms | `338e9e33` | With the one rule |
|---|---|---|
| 40,000/s | 2.5 / 9.4, 2.3 / 7.6, 2.1 / 7.3, 3.8 / 16 | 4.1 / 19, 3.3 / 17, 3.7 / 14, 2.6 / 11 |
| 20,000/s with 4.5 reads and half a scan each; the sender was late | 6.3 / 65, 6.5 / 23 | 12.8 / 74, 25 / 141 |
| 100/s | 1.4 / 1.9 | 1.6 / 1.9 |

Its client threads waited for a core three times as long. We suppose that a preempted thread looks busy, so that a crowded machine gets more threads, and then no polling. The next try should count CPU time, and be timed on quiet cores.

**Polling stays, and so do its two thresholds.** Here it takes 0.55 ms off the median for 85 µs, and does nothing for the p99. But on [the AMD machine](137-no-thread-of-a-write-sleeps.md) it took about 1 ms off both, and we could not repeat that there.
**The receiver keeps its threshold too.** It costs CPU at 40,000/s and gains nothing, and [250,000/s needed it](141-a-receiver-by-load.md).

**The targets are missed.** The best median is twice the target. The cheapest took 240 µs: no client thread and no polling, in a disturbed run, with a median over 5 ms.

## Where the time goes

- **Waking.** A thread waits for a core for 55 µs each time that it is woken at 40,000/s, and for 110 at 100,000/s, while a third of the cores are idle. The kernel wakes a halted virtual core, or queues the thread behind its waker.
- **A call takes a client thread 31 to 46 µs,** and the profile is flat. With five reads a write, `h2`, `http` and `bytes` take 28%, the kernel 15%, copies and the allocator 11%, Tokio 7%, and the read itself about 15%.
  No function of ours has over 1.2%. We suppose that cold caches are much of it. The VM has no counters to show that.
- **A driver turns any slack into smaller rounds,** and each round sends to up to four peers. The five take 105 µs a write even without polling, a third of it in the kernel.

One waste was found in `h2`'s use: the log's filter let every level through its first check, so each call looked at all of `h2`'s disabled traces. Those took 0.9% of a client thread's samples, and then 0.1%.

## What stands in the way

With `h2` and single calls, 240,000 calls a second need seven or eight cores on client threads alone. The median needs fewer hand-offs to threads that sleep, and the log's two fsyncs take over 1 ms of it by themselves.
Prefetching on the driver would save two hand-offs, but overloaded it before the leader ordered batches. That is worth timing again.
