# What the builds with one fsync missed

These figures are from builds that acknowledged a write after one fsync, before [decision 68](../decisions/068-one-way-to-commit.md).
[The manual](../../docs/benchmarks.md#measuring-it-yourself) describes the scenarios and their targets.

- Writes paused for 27 to 47 ms after the leader was killed, and for 308 to 317 ms after it fell silent. Both meet their targets, which [an earlier build missed](main-job-against-47201f2.md) for a kill.
- The p99 of `harbor` was 3 to 4 times the floor's, because five logs share one disk's queue.
- `small` [missed the budget](benchmark-runs.md#results) at 150,000 writes/s, where the leader's driver thread is saturated.
- `untuned` missed it during bursts, and with many reads and scans.
- Beside each of eight hostile clients no write failed, but the [p99 was 5 to 13 ms](main-job-against-84ff2b0.md#hostile-clients).
- In an overload no outcome was unknown, but [admitted writes had a p99](main-job-against-84ff2b0.md#overload) of 140 ms or more
  when the CPU was full, and of 1.6 s when the links were. Once the nodes had begun to refuse writes, it was 24 ms on full links.
- `overload` lost 10.8% of its throughput at twice its capacity, against a limit of 10%.
- `quiet` had a median of 1.1 to 1.7 times the floor's, against a limit of 1.5.
- On [five separate VMs](five-machines.md#a-third-time) the p99 was 13 to 35 ms, and the floor missed 5 ms there too.

The same build on the same VM had a p99 of 3.4 ms, and ten minutes later of 5.0 ms. On a busy host it was up to 17 ms.
