# `recover` took a recovered cluster's own state for another cluster's

**Found by** a tester of the operator's tools.

**How it showed** Soon after a restore or a recovery, one bit flipped in the small table that has the new cluster's membership and no rows. `recover` said that the directory holds no data, although every row was intact.

**Cause** An older table had the membership of the cluster from before. That was excused only beside a gap among the rows.

**Fix** It is also excused if the record of the membership is in a gap.

**Test** `a_recovered_state_that_has_lost_its_latest_membership_is_not_taken_for_another_clusters` was seen to fail without the fix.

**Cost** A state that really is of another cluster is not recognised by its membership if it has that damage too. That was already so if no membership could be read.
