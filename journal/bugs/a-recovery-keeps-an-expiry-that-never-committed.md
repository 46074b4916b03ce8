# A recovery keeps an expiry that never committed

**Found by** a tester of the operator's tools.

**How it shows** All nodes are killed when only the leader's log has a lease's expiry. The other two return, and acknowledge a renewal. Their disks are then lost, and the cluster is recovered from the old leader's. The hold is gone 6 s after a renewal for 20 s. The expiry's revision lies within `possible_loss`.

**Cause** A recovery applies every entry that it can read, and restarts only the leases that are left.

**Fix** The lease and its keys are [in quarantine](../decisions/370-a-seed-refuses-what-it-cannot-know.md) until the operator releases them. The disk cannot tell whether that expiry committed. [Leaving it out](../decisions/265-a-recovery-reprieves-leases.md) was tried, and was worse. [A twin case](../decisions/286-a-recovery-keeps-every-expiry.md) shows that no answer can be right.

**Test** `recovery-keeps-an-uncommitted-expiry`, and `a_lease_whose_end_may_not_have_committed_is_neither_held_nor_free`.

**Cost** A recovery just after a lease has ended needs `tidemark release-spans`.
