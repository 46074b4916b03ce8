# 122. A node sheds when it goes on falling behind

## The problem

The more a cluster was offered, the less it committed: 39,000 writes/s of 160,000, and 23,000 of 320,000, at a p99 of 470 ms. A node waited for 1.2 s of backlog,
or 3.6 s after an election, then fell to a limit of 8 units and climbed back. It decoded every write and passed it to the driver before it refused it. Its controller had
two estimates, a floor with generations, runs and trials, and a doubled limit around elections ([the bug that grew them](../bugs/an-overload-did-not-end.md)).
Two known issues came from counting its times in ticks, and from keeping its refusals through the loss of a slow leader.

## What was built

[The manual](../../docs/api.md#overload) has the rules. These are the reasons.

- **Writes beyond the fixed 3,072 wait, and are not refused.** Those that wait at their own node can still be refused later, so the first 0.2 s of a surge cost little.
  A change of leader needs no larger limit and no rule of its own: it only turns refusals back into waits. The limit itself stays, which spares a successor on a narrow link.
- **The start is decided by growth, and not by latency.** A burst, a stall and a slow disk all make writes slow, but the backlog then shrinks or stays. Only a load above
  what the node has served lately is shed within 0.2 s. A lesser one is held up by something that may pass, and gets half a second of queue.
- **The usual latency is measured by draining.** Nodes that share one queue take each other's writes for the usual latency, and outbid each other. All of them see the commit index,
  so they drain when it passes a multiple of a power of two, without any message. A sample counts only if the cluster committed little during it.
- **The allowance grows as a node's share shrinks,** as the target of the congestion control Swift does. Without that, the node with the longest estimate takes the whole capacity.
- **The connections refuse.** After each round the driver publishes its room, and a write that finds none is not decoded.

## What it gained

Five nodes on tmpfs and the load generator shared 20 cores. Each row is one run of 2 to 4 s, after 1 or 2 s of the same load. No run had an unknown outcome, a wrong answer or an election.
The new builds also had [batches](109-a-batch-is-the-unit.md) and [our own memtables](113-memtables-of-our-own.md), so **the controller's gain by itself is not measured.** A latency includes the generator's lateness.

| Load, and its capacity | Offered, writes/s | Served | Admitted p50 / p99, ms | Generator: threads, lateness p99 in ms |
|---|---|---|---|---|
| `harbor` on links of 500 Mbit/s, which carry about 9,300/s by arithmetic | 27,000 | 8,631 | 34 / 51 | The default, 0.07 |
| `harbor`, of which 110,000/s are all served | 330,000 | 119,600 | 144 / 309 | A quarter of the cores, 274 |
| The same | 330,000 | 83,700 | 78 / 174 | 10, 63 |
| The same, at `5f80f5fb` | 330,000 | 47,700 | 639 / 979 | A quarter, 315 |
| `small`, of which 177,000/s are served when 180,000 are offered | 400,000 | 177,600 | 61 / 249 | A quarter, 221 |
| The same | 400,000 | 169,300 | 26 / 72 | 10, 17 |
| The same | 540,000 | 149,300 | 391 / 1,073 | A quarter, 1,020 |
| `small` without reads | 540,000 | 206,000 | 81 / 561 | A quarter, 276 |

**The target is about met where the links are the limit, and missed where this machine's cores are.** At three times the capacity of the CPU, the generator takes 3 to 4 cores, and
the client threads 7, mostly in `h2` for calls that they refuse ([123](123-untuned-shapes.md)). Those cores are taken from the commits. A late generator also offers less than it should,
which flatters the rows that served most. Nodes with cores of their own were not measured.

The outside check's seven cases about overload pass. With every fsync at 400 ms, a node refused 83% and then 8% of a light load in two spans of 10 s, and none after that.

## What failed on the way

All but the last of these showed in the models of `admission/overload/tests.rs`, which were written for the old controller.

| Rule | What went wrong |
|---|---|
| Lift the limit once it is four times what is open | A probe empties the queue, so the limit was lifted after each. On a narrow link, writes then took 10 s |
| Believe any write that had few others beside it at its own node | It had waited behind other nodes' writes. On a narrow disk the usual latency went from 70 to 540 ms |
| Lower the limit after one slow period | A leader that stands still for 150 ms of every 200 kept the limit at 8 to 16 for good |
| Shed whenever writes have taken over 0.5 s and the node is not catching up | On disks that take a second, nodes began to shed one by one, by chance, up to 50 s late |
| Keep the lowest limit after a stall, and let it rise | A load that needs batches of 20 ms stayed partly refused |
| No shedding for 2 s after an election, whatever the load | A real cluster that was offered 360,000 writes/s from its start filled its memory for calls. It served 89,000/s at a p50 of 0.9 s, and refused half of the reads |

## Considered, and not built

- **Timing the leader's queue, and telling the followers.** It is exact when the leader's CPU is the limit. But on a narrow link or disk the writes wait behind that queue, and
  a window small enough to move them into it would hide a slow leader.
- **A fixed target.** Disks whose writes take longer would be held at the lowest limit for good.
- **Judging each change of the limit by the throughput.** Compaction moves the throughput by more than the changes do.
