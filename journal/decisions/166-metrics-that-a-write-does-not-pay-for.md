# Metrics and a log of slow requests that a write does not pay for

An operator could see which stage was slow, but not for which method or client. Only the chosen options were built.

| What | Chosen | Rejected |
|---|---|---|
| Latency by method | One histogram for each method and kind of call. The stages `write` and `read` are their sums, so a write makes the same two atomic additions as before | A second histogram beside those stages |
| The key in a slow request's line | Each call copies 61 bytes of it | Keeping the request, whose memory would then be freed later and on another thread |
| Peers' round trips | The pings that the leader sends anyway | TCP's estimate, which ends at a proxy and leaves out the queues |
| The number of leases | A scrape starts a scan, which then rests for 100 times as long | A row that every grant and expiry rewrites. So expiries have no counter |

## The cost

The new build has these, [the gateway](164-json-is-translated-to-grpc.md) and the locks, and nothing else. They were not measured apart. Figures are p50/p99 of gRPC writes in ms, on tmpfs.

| Run | Old | New |
|---|---|---|
| In turn: `harbor`, five nodes, 40,000/s | 1.09/4.2, 0.99/2.5, 1.14/5.2 | 1.28/6.2, 1.14/4.2, 1.18/6.1 |
| The floor in those runs | 0.17/0.9, 0.15/0.8, 0.15/0.7 | 0.22/1.4, 0.20/2.2, 0.20/1.2 |
| CPU for a write in those runs, in µs | 208, 210, 209 | 208, 212, 210 |
| In turn: `small`, five nodes, 40,000/s | 1.45/9.5, 1.54/9.4 | 1.85/12.9, 1.88/12.5, 1.77/10.8 |
| Both at once: `small`, three nodes, 24,000/s | 0.67/10.1, 0.56/2.7, 0.38/1.3, 0.39/1.2 | 0.69/10.9, 0.57/2.8, 0.38/1.0, 0.38/1.4 |

The new build was slower in every run in turn. But the VM's host stole 9 to 14 s of CPU from each of the first six, and the floor, which runs neither build, was slower too. So we ran both at once, under the same noise, and they were level.
In a profile, `api` and `observe` had 2.25% of the old nodes' samples and 2.46% of the new ones'. A run in turn on a quiet machine has yet to be made.
