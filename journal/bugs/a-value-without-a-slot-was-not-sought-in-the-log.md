# A value whose slot was damaged was given up although the log had it

**Cases** None.

**Found by** a developer.

**How it showed** A cluster of one lost the end of a `.slots` file. Those keys gave `DATA_LOSS`, although their entries were in the log. `recover` then called nothing lost,
but kept the state as it was, so the new cluster did not serve them either.

**Cause** A value in the log was used only if it matched its slot. And `recover` counted the log's copy, but wrote it only into a state that had some other fault.

**Fix** An entry that is known to be committed needs no slot to vouch for it. At a start, that covers all that the state has applied, if the log has the last such entry.
`recover` rewrites a state whenever the log has a value that its files lack.

**Tests** `a_value_whose_slot_every_member_has_lost_is_taken_from_a_members_log` in the store, and `a_node_serves_the_values_whose_slots_it_has_lost_from_its_log` and
`a_recovery_keeps_the_values_that_the_node_has_called_lost_and_its_log_has` in `cli/tests/e2e/last_copy.rs`, were seen to fail without the fix.

**Cost** None.
