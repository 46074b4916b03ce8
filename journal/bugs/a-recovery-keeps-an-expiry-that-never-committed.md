# A recovery keeps an expiry that never committed

**Open.** **Found by** a tester of the operator's tools.

**How it shows** All nodes are killed when only the leader's log has a lease's expiry. The other two return, and acknowledge a renewal. Their disks are then lost, and the cluster is recovered from the old leader's. The hold is gone 6 s after a renewal for 20 s. The expiry's revision lies within `possible_loss`.

**Cause** A recovery applies every entry that it can read, and restarts only the leases that are left.

**What was weighed** Nothing was built. The disk cannot tell whether that expiry committed.

- Ending the seed's log before the expiry would lose later writes that may have been acknowledged.
- Leaving out the expiry's effects keeps the lease. But if it had committed, a waiter has won its lock without any further write, and would be behind the old holder again. A restore already has that effect, so this is the one to try. `store/src/readable/rewrite.rs` can write a tail without some of its effects.

**Test** `recovery-keeps-an-uncommitted-expiry`, whose set-up depends on timing
