# 36. Emulating a network on one machine

## The problem

Everything was tuned on loopback, where a round trip takes 60 us. On five machines 2 ms apart, the
p99 of writes was several times the floor's. To work on that with one machine, the benchmarks need
links with a round trip, jitter, loss and a bandwidth cap. The links must be accurate to about 50 us,
and must carry the 2.1 Gbit/s that the leader sends at peak.

## The options

| Option | Why it was or was not chosen |
|---|---|
| `tc netem` | It is the most faithful, since TCP sees the real delay and loss. Our kernel lacks the module, and it needs root. Not tried. |
| A delay in the async partition proxies | Tokio's timers have steps of 1 ms, which is four times the shortest round trip that we need. Not tried. |
| A TCP proxy with a thread for each direction | Chosen. A thread can sleep in `ppoll` with a timeout in nanoseconds. |

A proxy adds two wake-ups to each direction: one when the bytes arrive, and one when they are due.
On a virtual machine each takes tens of microseconds. So the delay runs from the kernel's timestamp of
the arrival (`SO_TIMESTAMPNS`), and the timer is set early by a running median of how late timers have
been. Both were built in from the start, so there is no measurement without them.

The async proxies remain for partitions. A fleet of a thousand nodes cannot afford two threads for
each connection, and the fault tests' timing was left as it was.

## What was measured

`make link-accuracy`, once, on a 32-core VM that was busy with other work (load average 36):

| Setting | Ping p50, us | Ping p99, us | p50 beyond the setting and the direct ping, us |
|---|---|---|---|
| No proxy | 60 | 108 | |
| 250 us | 336 | 397 | 26 |
| 1 ms | 1,082 | 1,179 | 22 |
| 2 ms | 2,083 | 2,182 | 23 |

From one node to four others, a cap of 300 Mbit/s carried 301, a cap of 1,500 carried 1,501, and no
cap carried 47,000. A cluster at 40,000 writes/s and 2 ms sent 2,124 Mbit/s out of its leader through
the links, and served the rate. The accuracy of the delay was not measured while a link was carrying a load.

## Limits

- The proxy ends TCP at both sides. Slow start, congestion control and the handshake's round trip
  are not emulated. A lost packet is only a stall.
- A cap counts payload, and no headers.
- The proxies share the machine's cores with the nodes. Their CPU time is reported with the load
  generator's, and not as the nodes' cost per write.
- The floor sends every byte from the leader to each follower. Under a cap that this would saturate,
  the floor is measured without the cap.

## When a run measures nothing

Latency runs from the time at which a request was due, so the load generator's own lateness is part of
it. A run gives no result if that lateness exceeds both a fifth of the budget and a tenth of the
measured latency, at the p99, the p99.9 or the maximum. The first condition ignores lateness that is
too small to matter. The second keeps a cluster that is far too slow from being excused. The two
fractions are a judgement, and were not tuned on measurements.
