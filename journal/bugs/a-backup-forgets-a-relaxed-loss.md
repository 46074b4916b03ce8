# A backup or a snapshot forgot a relaxed cluster's loss

**Cases** `backup-forgets-loss`, `earlier-loss-forgotten`, and the simulator's seeds 91000329, 91013204, 91072741, 91092098 and 93068761 at `e089171`.

**How it showed** A relaxed cluster lost power, and reported a range of revisions as void. A backup went through as soon as it served again.
The cluster that was restored from it no longer reported that range.

**Cause** A loss reaches the state in a membership entry, which follows the void entries. A snapshot can fall between the two.

**Fix** Every relaxed leader writes the membership, with all losses, early in its term. So a state whose membership is of an earlier term than
its last entry may have missed a loss, and its seed reports every revision since that membership. To hold snapshots back would not have
covered the one that a node takes as it shuts down.

**Tests** `a_state_that_ends_with_void_entries_makes_a_seed_that_reports_them` in the simulator, which was seen to fail with the mutant
`TrustLossesOfEarlierTerm`, and `a_relaxed_state_vouches_for_nothing_after_a_membership_of_an_earlier_term`.

**Cost** One more entry after each relaxed election. A backup from the moment after such an election reports more than was lost, and so may a
backup of a relaxed cluster that an earlier build took.
