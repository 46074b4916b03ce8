# Removing members during a transfer left one copy of the ledger

**Found by** a tester of the core: `shrink-during-fetch-leaves-one-copy`.

**How it showed.** Two of five voters were fetching the state, and two others were removed. The loss of one more disk then lost acknowledged writes.

**Cause.** A follower skips entries because a majority has them. A removal only required that one remaining voter had the state.

**Fix.** A voter that has the state is removed only if a majority of the rest has it. The first fix exempted a silent voter, and another tester lost the ledger that way (`stopped-members-removal-leaves-one-copy`).
Now only a voter that is known to lack the state is exempt. The cost is that a dead member's removal waits for a fetch. `stopped_voters_are_not_removed_down_to_one_copy_of_the_state` was written with that fix, and fails with the same mutant.

**Test.** The simulator's `voters_are_not_removed_down_to_one_copy_of_the_state` fails with the mutant `RemoveLastCopies`. The model of skips has no changes of members.
