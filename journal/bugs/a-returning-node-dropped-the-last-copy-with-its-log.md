# A returning node dropped the log that had the last copy of a value

**Cases** `last-copy-in-log`.

**How it showed** C was down, with a value in its log only, and the value rotted on A and B. The operator started C, as the runbook says.
C emptied its log 200 ms later to follow the leader's, and the value was lost for good.

**Cause** A node may skip its log once a majority has both state and log, but nobody had checked that majority's values. Nor would C give a
value from an entry that it did not know to be committed.

**Fix** The driver holds back a reset of the log until the store has put the log's values into `state/logged`. They are deleted when a new
state is installed, which has then fetched every live value intact. A node offers those values, the ones in `state/damaged` and the ones of
uncommitted entries as *unconfirmed*. A peer takes one only if it matches its own 64-bit hash.

**Tests** `a_value_whose_last_copy_is_in_the_log_of_a_node_that_falls_behind_is_not_lost` in `cli/tests/e2e/repair.rs` was seen to fail without
the fix. `the_values_of_a_log_that_was_emptied_are_given_only_for_the_hashes_that_they_match` calls the new function, so it cannot be run without it.

**Cost** Before it skips, a node reads the log that no snapshot covers, usually some hundred MB. It acknowledges nothing and cannot vote
meanwhile. Those segments then stay on its disk until the installation. If the disk has no room for the copy of the last segment, or it takes
over a minute, the node warns and skips with what it has kept by then. That is still open, as `no-room-for-last-copy`.
