# `recover` took a recovered cluster's own state for another cluster's

**Found by** a tester of the operator's tools.

**How it showed** Soon after a restore or a recovery, one bit flipped in the small table that has the new cluster's membership and no rows. `recover` said that the directory holds no data, although every row was intact.

**Cause** An older table had the membership of the cluster from before. That was excused only beside a gap among the rows.

**Fix** It is also excused if the record of the membership is in a gap.

**Test** `a_recovered_state_that_has_lost_its_latest_membership_is_not_taken_for_another_clusters` was seen to fail without the fix.

**Cost** A state that really is of another cluster is not recognised by its membership if it has that damage too. That was already so if no membership could be read.

## The reverse: it took another cluster's state for its own

**Found by** a tester of the fixes.

**How it showed** Cluster A's state lay beside cluster B's complete log, and one of its tables was damaged. `recover` preferred that state, which was further on. The new cluster served A's rows and none of B's.

**Cause** Only the membership told a state's cluster. If that could not be read, or lay beside a gap, the state passed for the node's own.

**Fix** One row of such a state is compared with the entry that should have put it, if the log holds that as committed. If the entry did not write the row's key, the state is foreign.

**Test** `a_recovery_takes_no_state_with_a_row_that_its_log_contradicts` was seen to fail without the fix.

**Cost** The rows of such a state are read up to once more.

## What is still open

A damaged foreign state still passes if the log has no committed entry at the revision of any of its rows, or if both clusters wrote the same key at the revision that is tried
(`a_recovery_takes_no_foreign_state_whose_rows_are_all_beyond_its_log`). The preview says only that the state is damaged.
Refusing every state that the log cannot confirm would give up a node's own state when that is ahead of its log, as it is after a transfer or a lost tail.
