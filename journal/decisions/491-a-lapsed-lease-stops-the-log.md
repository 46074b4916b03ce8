# 491. A lease that has lapsed stops the log

**Problem.** [The adapters' lease](390-the-adapters-sit-out-a-lease.md) was checked only at a start. A frozen member woke after its copy had sat out and sold a slot, renewed its lease, and helped to elect a leader without the sale (`raft-rs-frozen-original`).

**Rule.** Once a member holds a lease, the log compares the uptime with the last renewal before it renews and before each notice. A gap of over 30 s stops it, and the next open counts the gap as part of the stop.
The adapters ask too, at each `poll` and each request at the gate, since a pre-vote or a testimony needs no disk.

| Option | Why it won or lost |
|---|---|
| Sit out in place after a pause | Not built. Both adapters would need a second way into that stage, with a live leader's state to undo |
| Hold the lease from the open, also while sitting out | Safer, since a member that is frozen while it sits out goes unnoticed. But hosts' tests skip those 31 s in one jump of the clock, as the manual tells them to |
| **Hold it from an open that keeps it, or from the end of sitting out** | Chosen |

A pause between the examination and the open would have hidden itself, because the open renews. So `Found::keep_lease` makes the open check too. A shared log is open before its members are, so it remembers its longest pause, which counts as a stop of each group that it has yet to open.

**Cost.** A pause or a hung fsync of over 30 s now costs a restart and 31 s more. The ledger holds no such lease, and pays one uncontended lock for each notice.

**Still undetected:** a hypervisor that stops the guest's clock.

**Since revised.** [A freeze while sitting out lost an entry, and a group kept its lease while it was closed](../bugs/leases-and-marks-of-a-shared-log.md).
