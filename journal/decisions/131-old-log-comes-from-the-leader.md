# Old log still comes from the leader alone

## The problem

A returning follower is sent 350 MB/s of old log by the leader, whose disk, link and driver every commit needs. Followers have the same entries, and less to do.

## Measurements

`tidemark-perf scenario away --seconds 5 --disks fast` at 40,000 writes/s, one run each. Latencies are medians of the p50 and the p99 of each 100 ms, in ms.

| Members apart | Time stolen by the host, s | Seconds for each second away | While it is away | While it returns |
|---|---|---|---|---|
| 2 ms | 0.1 | 0.24 | 6.3 / 10.1 | 7.7 / 13.1 |
| Not at all | 24 | 0.57 | 2.5 / 7.0 | 6.0 / 12.7 |
| Not at all, with batched writes | 5 | 0.66 | 1.5 / 3.7 | 2.4 / 6.6 |
| Not at all, with the disk's scheduler and our own memtables too | 1 | 0.27 | 1.1 / 2.2 | 1.7 / 4.3 |

The whole of the last run kept the budget, with a p99 of 4.9 ms. It missed the 0.25 s.

In the first second of the third return, the leader's readers took 0.24 of a core and its sender 0.38. The returning node's driver took 0.94, some of it polling, and its applier 0.71.
So the receiver is nearer to its limit than the leader is, and a second source would not shorten the catch-up.

A return by transfer takes nothing from the leader. One such return, on a shared disk at 20,000 writes/s, still raised the latencies from 1.3 / 3.0 to 3.0 / 6.6. So moving the work to followers does not by itself remove the cost,
at least where the nodes share cores and a disk.

## Options

Neither alternative was built then. [The first was later](147-old-log-from-a-follower.md), and lost.

| Option | Verdict |
|---|---|
| A follower sends its committed entries in the leader's name | It needs a new safety rule, and the leader must still track that window |
| The leader's host fetches the entries from a follower | No new rule, but it spares only the leader's disk, and doubles the bytes on its link |
| **The leader streams them** | Kept |

## When to look again

The leader sends 2.2 Gbit/s to four followers at the peak, and 0.25 s for each second away adds as much again. On a link of less than about 5 Gbit/s the link is the limit, and followers would help.
