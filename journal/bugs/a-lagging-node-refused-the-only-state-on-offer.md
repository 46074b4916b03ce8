# A lagging node refused the only state on offer

**Found by** a tester of the fixes.

**How it showed** A and B could not read entry 60, and neither could send C its next entry. C could not read entry 30. Every entry had a good copy, yet all three waited for a state, and served nothing.

**Cause** A node that the leader calls behind took only a state that reaches the leader's log. A state at 59 would have let C apply entry 60 for the others.

**Fix** If no voter has the state that it needs, a node takes one that gets it past the gap in its own log (`StateTracker::useful`).

**Tests** The simulator's `a_node_that_is_behind_takes_a_state_that_only_gets_it_past_its_own_damage` was seen to fail without the fix.

**Cost** Such a node may install two checkpoints. The second reuses the values of the first.

## What is still open

With real processes, 2 runs of 12 stayed stuck, where 7 of 9 had. In the one whose logs we read, C had been killed before it saved its commit index. The leader found its own damage before it had sent C any append,
and names only its floor as committed, which C does not hold. So C applies nothing, and never finds its gap. Nothing is lost.
`a_node_that_is_behind_learns_that_its_own_entries_are_committed` shows it, and is expected to fail.
