# A full node asked for the wrong amount of room

**Cases** `thin-garbage`, `tables-counted-twice`, and two tests in `crates/cli/tests/e2e/full_disk.rs` that failed now and then.

**How it showed** A node got the room that it asked for, filled it, and asked again. Another was killed while its tables arrived, and then
asked for room for all of them again.

**Cause** A fetch named only its next file, and did not count the tables that it had. A follower that was too full to take entries named only
its reserve, because it did not know how much it had missed.

**Fix** A fetch requires room for all that is still to come, less the tables that have arrived, and names that. A follower that takes no
entries asks the leader in each tick how large the log is that it lacks, and adds that to its reserve.

**Tests** `a_node_without_room_asks_once_for_all_the_blob_files_that_it_has_lost` and `tables_that_have_arrived_need_no_room_again` were seen
to fail without the fix. `a_full_node_asks_for_room_for_the_log_that_it_has_missed` tests a new parameter, so it cannot be run without it.
One of the two end-to-end tests was itself wrong: its node could sometimes free enough log to need no room. Its set-up now rules that out.

**Cost** Version 7 of the peer protocol, whose summary of a state has one more number. `backup` must be of the same release as the node.
