# 44. Reads in one round trip

## The problem

A linearizable read was as slow as a write. The leader used its next commit as proof that it still led, so a read waited
for an fsync. A follower asked the leader first, which added a round trip.

## The design

The read index is still the leader's commit index. The leader now asks the voters for their term at once. A follower asks
the leader for the index and, at the same time, enough other voters. [The architecture](../../docs/design.md) lists
the five rules that make this safe, each of which has a mutant. Early commits need no rule, because only the leader counts
them. When anything does not fit, such as a membership that differs, the follower forwards the read to the leader.

Three other things made a read wait for an fsync or for bulk data. Reads shared a queue with refused claims. The follower's
request used the bulk connection. And the leader saved up entries for its slowest follower until that had synced the last.

## Round trips

Five processes, 20 ms apart, under `tidemark-perf scenario harbor --round-trip 20ms` on a busy machine. Each cell is the
median latency of reads in ms. The first two rows give the range of three runs, and the others are single runs.

| | Before | After |
|---|---|---|
| Clients at the leader, 500 writes/s | 23.9 to 24.5 | 20.6 to 20.9 |
| Clients at the followers, 500 writes/s | 44.3 to 44.5 | 20.7 to 21.0 |
| Clients at all nodes, with 40 ms added to each `fdatasync` | 58.4 | 20.7 |
| Clients at all nodes, 8,000 reads/s | 50.7 | 27.7, or 36.1 with one round at a time |

## What it costs the writes

`harbor` at 40,000 writes/s and 10,000 reads/s, with clients at all five nodes, on one quiet 32-core AMD EPYC VM. Each
variant ran three times for 4 s, in turn. Latencies are in ms, and CPU time is in µs for each write, on all nodes together.
Commit `818ed0d` has the variants, chosen by the environment variable `TIDEMARK_READS`.

| Members 1 ms apart | Write p50 | Write p99 | Read p50 | Read p99 | CPU |
|---|---|---|---|---|---|
| Before | 6.53, 6.59, 6.30 | 14.1, 11.0, 9.5 | 6.40, 6.43, 6.11 | 14.4, 10.8, 9.4 | 265, 245, 263 |
| **Four rounds for each round trip** | 6.50, 6.69, 6.94 | 9.3, 10.1, 12.4 | 2.64, 2.75, 2.86 | 4.7, 5.3, 6.0 | 289, 290, 289 |
| One round at a time | 6.11, 6.53, 6.53 | 8.3, 10.9, 10.0 | 3.20, 3.49, 3.49 | 5.0, 6.4, 6.5 | 264, 268, 277 |
| Four rounds, and refused claims ask too | 7.74, 6.50, 6.88 | 13.4, 10.8, 11.2 | 3.01, 2.72, 2.85 | 6.7, 5.7, 6.0 | 279, 289, 288 |

| No added delay | Write p50 | Write p99 | Read p50 | Read p99 | CPU |
|---|---|---|---|---|---|
| Before (the sender was late in the third run) | 3.82, 3.44, 3.71 | 6.4, 5.3, 5.8 | 3.66, 3.28, 3.57 | 6.5, 5.2, 5.8 | 250, 245, 249 |
| **Four rounds for each round trip** | 3.81, 3.66, 4.09 | 6.5, 5.6, 6.8 | 1.32, 1.25, 1.35 | 2.6, 2.4, 2.8 | 268, 268, 271 |

The median read is more than twice as fast. That costs 8 to 10% more CPU, and probably 0.1 to 0.2 ms of the median write,
although those ranges overlap. One round at a time gives back most of that cost, and adds 0.7 ms to the median read, which
then takes one and a half round trips. We kept four rounds, because the aim is one round trip. If the writes come to need
that CPU, `ROUNDS_PER_ROUND_TRIP` is the number to lower.

Refused claims gain nothing by asking. Their answer reflects every entry before them, so they wait for a commit anyway.

## Not tried

- A refused claim whose keys no uncommitted entry touches could be answered at the commit index, like a read. The
  sequencer would have to report what a request really saw.
- A follower's question could ride on its acknowledgements, and the leader's on its appends, to save messages.
- We did not find out why a read at peak takes 2.7 ms when the members are 1 ms apart.
