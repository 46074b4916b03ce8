# 16. A load that is not its own bottleneck

**The problem.** The budget is a p99 of 5 ms and the floor is about 1 ms, so a sender that adds a
millisecond hides a quarter of what there is to find. It also shares the machine with five nodes, and
must reach 300,000 requests a second to overload them.

All figures are from a shared 32-core VM with a load average of 3 to 5, against five
`tidemark floor --listen` peers that answer at once with an empty message. They are single runs of
2 or 3 s, good for choosing between designs and not for quoting. The peers have one thread each, so
at the highest rates some of the latency is theirs.

## Waking up

Tokio's timers tick once a millisecond, and spinning would take whole cores from the nodes. Neither
was built. A `timerfd` in each thread's own epoll set wakes it 0.05 ms late at the median and 0.13 ms
at p99, at 50,000 requests a second.

It is not cheap: 2.9 cores at that rate, or 58 µs a request, against 14 µs when the sender is
saturated and never sleeps. A third of the profile is in the kernel's waking and switching of
threads. Two threads do the same work on 1.9 cores but are then nearly always busy, and p99 lateness
was 0.3 to 2.7 ms. So the default is one thread for 10,000 requests a second (15,000 at first; see below), up to a quarter of
the cores.

## Falling behind

Six threads, `small`, with a quarter as many reads on top:

| | 240,000 writes/s: p99 | late by, p99 | 360,000 offered: served |
|---|---|---|---|
| Tokio's multi-thread runtime with one worker (`a780212`) | 8.9 ms | 2.3 ms | 189,000 |
| Its single-thread runtime (`8795829`) | 3.4 ms | 1.1 ms | 322,000 |
| The same, and late requests share a connection (`1be5b67`) | 3.9 ms | 1.5 ms | 328,000 |

The first served less when offered more. The likely reason is that its scheduler runs the task that
was woken last first, so each request's connection is polled at once, for that request alone. The
single-thread runtime runs tasks in order, and a backlog then batches itself. It was kept.

The wrong guess was that sharing a connection would save most system calls. `h2` writes out its
buffer after every data frame of 256 bytes or more, so requests on one connection still cost a call
each. It would also have made the server's work depend on how late the sender is, so it was removed.

That was the second wrong guess: the empty peers had misled us. Against five real nodes on a machine
with a load average of 25 to 65, one thread fell 100 to 450 ms behind at only 12,500 requests a
second. A probe that slept beside it saw no stall, and up to half of its profile was the waking of
the nodes' threads. Sharing a connection saves those wake-ups, even though it saves no calls. Lateness
at p99 in ms, two alternating runs each, `small`:

| Writes/s, threads | Without sharing | Sharing once 0.1 ms late |
|---|---|---|
| 10,000, 1 | 61, 2.9 | 2.9, 1.3 |
| 10,000, 3 | 3.3, 20 | 1.1, 1.9 |
| 40,000, 4 | 227, 4.9 | 156, 4.4 |
| 40,000, 8 | 55, 5.5 | 11, 2.4 |
| 120,000, 8 | 155, 10 | 83, 27 |

These are very noisy, but sharing won nine times in ten. It is back, starting at 0.5 ms so that a
sender that keeps up never shares, and a thread now takes 10,000 requests a second.

## Nodes that refuse

A node on a new disk accepts connections but refuses requests until it has caught up. A client that
takes turns over its connections keeps sending it a fifth of the load: 11% of all writes failed in a
29 s run of the `transfer` scenario at 2,000 writes a second. `--health-check` keeps off such a node, as a load
balancer would. It is an option and not the default, because a stock client does not do it and the
failures are real for such a client.

## Arrivals

Poisson arrivals would leave a gap of over 100 ms about every four minutes at 100 writes a second, and
the budget forbids such gaps. Each request falls at random within its own slot instead. Bursts are a
flag, so that they are measured by themselves.

## Checking without remembering

A value is a random stream seeded by its write's id, its key and its length, so any value can be
checked when it is read, even one from another run. What must be remembered is one bit a key, and
the newest revision of recent keys in a fixed table.

A bounded key set first looked like it meant reusing slots, but then nearly every claim is refused and
writes nothing to the log. Instead each claim deletes the slot that was opened a fixed number of
claims earlier, in the same transaction.
