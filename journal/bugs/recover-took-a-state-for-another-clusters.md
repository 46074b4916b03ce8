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

## A label in each table

**How it showed** A damaged foreign state still passed if the log had no committed entry at the revision of any of its rows, or if both clusters had written the same key at the revision that was tried.

**Fix** [Each table has a copy of the membership in its properties](../decisions/078-tables-say-whose-they-are.md), and the test by rows is gone. The membership of another cluster is excused
only if the node's cluster was recovered from that one. The preview names a foreign state, and says so if nothing shows whose a state is.

**Tests** `a_recovery_takes_no_foreign_state_whose_rows_are_all_beyond_its_log` was an expected failure. `only_its_own_tables_and_those_of_its_seed_pass_for_a_recovered_clusters` has the rule's cases.

**Cost** Each table is longer by one membership. Tables that earlier builds wrote have no label.

## Tables without a label passed again

**Found by** a review of the changed tests.

**How it showed** Cluster A's state, from an earlier build and with its membership in a bad block, lay beside B's complete log. `recover` warned, and then served A's 60 rows and none of B's 20. 6aff338 kept B's.

**Cause** The test by rows had been deleted, although old tables have no label. Its own test went on passing, because that writes labelled tables.

**Fix** A state that no membership or label proves to be the node's own is compared with the log again.

**Case** `foreign-state-of-an-old-build`.

**Cost** Two mechanisms remain. The row tells nothing if the log's identity has no saved commit, as under e089171.
