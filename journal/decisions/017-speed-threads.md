# 17. One driver thread, or hand-offs

**Partly superseded by decisions [58](058-one-loop.md) and [61](061-smaller-changes-to-the-hot-path.md):** other rules now say which thread serves a
client, and which writes to a peer.

**The problem.** The leader's driver thread is 93% busy at 40,000 writes/s, and at the baseline `small`
stopped at under 70,000/s.

**The 93% misled us.** It is the same at 150,000/s. The thread takes whatever has arrived, so it is
always busy, and load shows as longer rounds. On this VM, waking another core costs the waker tens of
microseconds, and that was a quarter of the profile. Another quarter was glibc's allocator;
[mimalloc](013-api-grpc-server.md) removed the ceiling.

**Options,** all on five strict nodes on one quiet 32-core VM. Latencies are p50 / p99 in ms, one run
each, so differences of 10% mean nothing. CPU is the leader's, in cores.

| | 100/s | `harbor` at 40,000/s | `small` at 150,000/s |
|---|---|---|---|
| Sockets on the driver's thread (kept) | 1.15 / 1.75 | 2.75 / 7.3, 2.8 cores | 4.1 / 11.2, 3.7 cores |
| A thread to read them and one to write (`0f64330`) | 1.47 / 2.17 | 2.81 / 7.1, 3.7 cores | 3.3 / 7.6, 4.4 cores |
| The driver spins for 50 µs before it sleeps | | 2.46 / 7.6, 2.9 cores | |
| The floor | 0.96 / 1.37 | | |

Hand-offs win at the limit, and they did on an overcommitted host too, where `harbor` had a p50 of 30
to 35 ms with them and 97 to 114 without. They do nothing for the main job, cost a third more CPU, and
take a quiet cluster past 1.5 times the floor. So the sockets stay where they are. Whoever needs more
than 150,000/s should start from that commit.

Spinning takes 0.3 ms off the median and nothing off the tail, for a third of a core on every
follower. Spinning for 1 ms made a quiet cluster slower (p50 2.3 against 1.4), perhaps because this
kernel wakes the next thread on the spinner's core. It was a one-line experiment and is not committed.

## Smaller things

- **Appends in flight.** With 64, the leader made four system calls every round. At 150,000/s, two in
  flight (and two front threads, in the same runs) took p50 from 13 and 23 ms to 6.5 and 7.5. But at 40,000/s
  two made p99 worse (17 and 37 against 12 and 24), and few in flight would add a wait on any longer
  network. It is 8.
- **The overlay** was an ordered map, which a single-threaded benchmark had found as fast as a hash map.
  On a running node its nodes are out of the cache, and it was about 15% of the driver. At 150,000/s, p50 was
  14 and 8.7 ms with the hash map (`e0f2939`) against 13 and 23: better on average, and within the noise.
  A transaction that names a range now pays for a pass over the overlay.
- **Overload** was refused by the leader, which decoded and answered every excess write: offered
  150,000/s, it spent its time on refusals. Each node's door now admits only as many writes as keep the
  leader's queue from filling (`5518475`).

## Not built

This was at `e3d8678`. [A quorum first](020-speed-tail.md#a-quorum-first) and [a second flush](021-speed-flush.md) came later.

Sending to a quorum first, and relaying through followers. The first does not lower the bytes that the
leader must send, only their order. The second would halve them, and is the next thing to try where the
network is the limit. Nor did we try io_uring or several flushes in flight: this disk serves one
request at a time.
