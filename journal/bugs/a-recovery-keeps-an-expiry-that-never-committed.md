# A recovery keeps an expiry that never committed

**Found by** a tester of the operator's tools.

**How it shows** All nodes are killed when only the leader's log has a lease's expiry. The other two return, and acknowledge a renewal. Their disks are then lost, and the cluster is recovered from the old leader's. The hold is gone 6 s after a renewal for 20 s. The expiry's revision lies within `possible_loss`.

**Cause** A recovery applies every entry that it can read, and restarts only the leases that are left.

**Fix** None; it is open. The disk cannot tell whether that expiry committed. [Leaving it out](../decisions/265-a-recovery-reprieves-leases.md) was tried, and was worse. [A twin case](../decisions/286-a-recovery-keeps-every-expiry.md) shows that no rule can be right.

**Test** `recovery-keeps-an-uncommitted-expiry`, an expected failure.

**Cost** None.
