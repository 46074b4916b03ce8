# 147. Old log from a follower was built, and lost

## The problem

A returning follower is sent 350 MB/s of old log by the leader. [Decision 131](131-old-log-comes-from-the-leader.md) guessed that a follower would do no better, without building it.

## What was built

[The patch](147-relay.patch) is against `91c1c157`, apart from the field `is_spare` in its context. The leader names a donor, and passes the returning member's acknowledgements on to it. The donor sends committed entries up to one
that it holds with the leader's hash, and the member takes them as the leader's appends. The leader takes over near the end of its log, or after an election timeout without progress.
That is about 300 lines, one message and two safety rules. It ran only in these benchmarks, and never in the simulator.

## Measurements

`tidemark-perf scenario away --seconds 4 --disks fast` at 40,000 writes/s. Each row is one run, and one build made them all. Latencies are medians of the writes' p50 and p99 of each 100 ms, in ms.

| Network | Old log from | Time stolen, s | Seconds for each second away | While it is away | While it returns |
|---|---|---|---|---|---|
| Loopback | The leader | 0.2 | 0.20 | 1.0 / 2.5 | 1.7 / 5.5 |
| | The leader | 1.4 | 0.24 | 1.3 / 3.8 | 3.2 / 7.9 |
| | A follower | 0.1 | 0.21 | 1.0 / 1.8 | 1.6 / 5.5 |
| | A follower | 1.1 | 0.24 | 1.1 / 2.4 | 1.5 / 4.2 |
| 2 ms apart | The leader | 7 | 0.21 | 5.2 / 9.0 | 7.4 / 13.3 |
| | The leader | 4 | 0.22 | 4.7 / 7.0 | 6.8 / 11.2 |
| | A follower | 3 | 0.73 | 4.9 / 7.9 | 6.6 / 11.8 |
| | A follower | 13 | 0.79 | 5.2 / 8.0 | 6.0 / 9.7 |
| | A follower | 1.3 | 0.65 | 4.7 / 7.1 | 5.4 / 8.8 |
| Links of 3 Gbit/s | The leader | 23 | 0.74 | 2.7 / 6.3 | 4.4 / 8.0 |
| | A follower | 33 | 0.39 | 3.2 / 8.0 | 10.4 / 21.4 |

On loopback a return adds 3.0 to 4.1 ms to the p99 from the leader, and 1.8 to 3.7 ms from a follower, which is within the noise.
At 2 ms the follower takes three times as long, and misses the 0.25 s. Its lower latencies there come with half the rate. We did not find why it is so slow. Its acknowledgements take one hop more, which should not cost that much.
On narrow links it halves the time, as decision 131 expected, but writes took over twice as long in that one disturbed run.

## What we chose

The leader goes on sending. A donor is no idle node: while one of five is away, followers count commits only with all three that remain.
Look again if links of under 5 Gbit/s must carry the peak, and first find the cause at 2 ms.
