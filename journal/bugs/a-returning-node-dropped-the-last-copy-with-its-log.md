# A returning node dropped the log that had the last copy of a value

**Cases** `last-copy-in-log`, `no-room-for-last-copy`.

**How it showed** C was down, with a value in its log only, and the value rotted on A and B. The operator started C, as the runbook says.
C emptied its log 200 ms later to follow the leader's, and the value was lost for good.

**Cause** A node may skip its log once a majority has both state and log, but nobody had checked that majority's values. Nor would C give a
value from an entry that it did not know to be committed.

**Fix** The driver holds back a reset of the log until the log's segments have a second name in `log/emptied`. They are deleted when a new
state is installed, which has then fetched every live value intact. A node offers those values, the ones in `state/damaged` and the ones of
uncommitted entries as *unconfirmed*. A peer takes one only if it matches its own 64-bit hash.

The first fix copied the last segment's values into the state's directory, and emptied the log anyway if there was no room for them. That lost the value
again. Links need only a few blocks. If even those fail, the node warns, keeps its log, and tries again each second.

**Tests** `a_value_whose_last_copy_is_in_the_log_of_a_node_that_falls_behind_is_not_lost` and `a_log_is_not_emptied_while_its_entries_cannot_be_kept` in
`cli/tests/e2e/repair.rs` were seen to fail without the fix. `the_values_of_a_log_that_was_emptied_are_given_only_for_the_hashes_that_they_match`
calls the new functions, so it cannot be run without them.

**Cost** Until it has kept its segments, a node acknowledges nothing and cannot vote. They then stay on its disk until the installation. The log's file
system must have hard links.
