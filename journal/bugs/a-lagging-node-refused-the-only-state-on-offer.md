# A lagging node refused the only state on offer

**Found by** a tester of the fixes.

**How it showed** A and B could not read entry 60, and neither could send C its next entry. C could not read entry 30. Every entry had a good copy, yet all three waited for a state, and served nothing.

**Cause** A node that the leader calls behind took only a state that reaches the leader's log. A state at 59 would have let C apply entry 60 for the others.

**Fix** If no voter has the state that it needs, a node takes one that gets it past the gap in its own log (`StateTracker::useful`).

**Tests** The simulator's `a_node_that_is_behind_takes_a_state_that_only_gets_it_past_its_own_damage` was seen to fail without the fix.

**Cost** Such a node may install two checkpoints. The second reuses the values of the first.

## It had also forgotten its commit index

**How it showed** With real processes, 2 runs of 12 stayed stuck, where 7 of 9 had. C had been killed before it saved its commit index. The leader found its own damage before it had sent C any append,
and named only its floor as committed, which C did not hold. So C applied nothing, and never found its gap.

**Fix** The leader's status gives the hash of the last entry that it may share with such a node, even if that takes a read. The node takes that entry for committed, since it lies before the floor.
At first that was only the entry at which the node's log ends, and a tester of the fix got it stuck again with one write that had never committed.

**Tests** `a_node_that_is_behind_learns_that_its_own_entries_are_committed` was expected to fail until then. `a_member_whose_last_entry_was_replaced_is_told_of_the_one_before` has the second case. Random seeds catch the mutant `CommitAnySample`, which ignores the floor.

## It had also led a term alone

**How it showed** Only in the simulator. C's log ended in a term of which nobody else had an entry, and the leader had more of the term before than C.

**Cause** The leader knew only where C's log ends, and so named an entry of that earlier term which C lacked.

**Fix** A status says where each of the last 16 terms of its log ends, and the leader finds the last shared entry from both lists. That adds up to about 250 bytes to a status.

**Tests** `a_node_that_is_behind_learns_what_is_committed_although_it_has_led_a_lone_term`.
