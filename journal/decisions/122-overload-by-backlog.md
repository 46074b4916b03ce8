# 122. A node sheds when it goes on falling behind

## The problem

The more a cluster was offered, the less it committed: 39,000 writes/s of 160,000, and 23,000 of 320,000, at a p99 of 470 ms. A node waited for 1.2 s of backlog,
or 3.6 s after an election, then fell to a limit of 8 units and climbed back. It decoded every write and passed it to the driver before it refused it. Its controller had
two estimates, a floor with generations, runs and trials, and a doubled limit around elections ([the bug that grew them](../bugs/an-overload-did-not-end.md)).
Two known issues came from counting its times in ticks, and from keeping its refusals through the loss of a slow leader.

## What was built

[The manual](../../docs/etcd-api.md#overload) has the rules. These are the reasons.

- **Writes beyond the fixed 3,072 wait, and are not refused.** Those that wait at their own node can still be refused later, so the first 0.2 s of a surge cost little.
  A change of leader needs no larger limit and no rule of its own: it only turns refusals back into waits. The limit itself stays, which spares a successor on a narrow link.
- **The start is decided by growth, and not by latency.** A burst, a stall and a slow disk all make writes slow, but the backlog then shrinks or stays. Only a load above
  what the node has served lately is shed within 0.2 s. A lesser one is held up by something that may pass, and gets half a second of queue.
- **The usual latency is measured by draining.** Nodes that share one queue take each other's writes for the usual latency, and outbid each other. All of them see the commit index,
  so they drain when it passes a multiple of a power of two, without any message. A sample counts only if the cluster committed little during it.
- **The allowance grows as a node's share shrinks,** as the target of the congestion control Swift does. Without that, the node with the longest estimate takes the whole capacity.
- **The connections refuse.** After each round the driver publishes its room, and a write that finds none is not decoded.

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
