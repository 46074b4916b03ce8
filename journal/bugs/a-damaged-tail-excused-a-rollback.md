# A damaged tail excused the rollback of another disk

**Cases.** `rollback-beside-a-flipped-tail` and `rollback-beside-an-unreadable-tail`.

**Found by** a tester of the core.

**How it showed.** In a cluster of three, A and B sell a slot while C is down. The power fails. B boots on a snapshot from before the sale, and A's copy of it has a flipped bit.
B and C elected a leader and sold the slot again, although A was up and said that it had acknowledged more than they held.

**Cause.** Rebooted voters need one voter more than a majority. So that one damaged tail would not stop a cluster of three, a voter that was in doubt beyond the candidate's log counted as that one more.
But its doubt was the very evidence that the extra voter is asked for.

**Fix.** That exception is gone. The status names the voter in doubt, and says when `recover --adopt` is safe.

**Tests.** The simulator's `a_voter_in_doubt_completes_no_quorum_for_an_old_copy`, and the model's `one_disk_that_is_rolled_back_beside_a_damaged_tail_loses_nothing`. Both fail with the mutant `ExcuseDoubt`.

**Cost.** If all three voters reboot, and one has lost synced entries that neither of the others has, or its whole last segment, the cluster waits for `recover --adopt`. The same goes for two such voters of five.
A torn last write is no such loss, so an ordinary power cut costs nothing.
