# 70. No quorum rests on one rebooted disk

## The problem

[One volume that booted on a snapshot](../bugs/one-rolled-back-disk-loses-writes.md) could lose acknowledged writes. Three nodes
that boot together, one of them on a snapshot, hold exactly what three honest nodes hold after an earlier power cut. So no design
keeps every write and also serves from any three rebooted nodes.

## The options

| Option | Against |
|---|---|
| Witnesses save what they see before each commit | A third fsync, and it fails if the witnesses are down |
| A rebooted node takes a new id, like an empty disk | A power cut on a majority would always need the operator |
| A majority with a rebooted voter needs one voter more | Three rebooted nodes of five wait |

## What we chose

The third, which is [rule 11](../../docs/design.md#invariants).

- **The rebooted node confirms itself.** It already gets every voter's term in a status that proves to be later than its start. So
  the leader needs no extra round, and no record of when its campaign began.
- **A disk that is known to be bad does not count as asked.** At first a copy did, and so did a disk in doubt, so that one fault would not stop a cluster of three.
  That was a wrong guess: beside a second disk that was rolled back, it [lost writes](../bugs/a-damaged-tail-excused-a-rollback.md). An empty disk never counted, since its volume may be unmounted.
- **Three voters shrink to two only on both of those.** The model found that the change could otherwise
  leave a write on one of them alone. We first refused a candidate whose log ends before its membership, and the model broke that too.
- **raft-rs no longer counts commits.** With its commit groups enabled and none assigned, it commits only what every voter holds. That was [still too much](../bugs/two-voters-and-three-shared-only-an-old-disk.md), so it no longer hears of the leader's own log.
  The leader counts the rest, and a unit test would notice if an upgrade of raft-rs changed that.

## What it costs

After a power cut on every node, four of five must return, or three of three, or the operator runs `recover --adopt`. A cluster
of three also needs that command if, in a power cut, one disk is lost, is restored from a backup, or loses entries that no other log has.
