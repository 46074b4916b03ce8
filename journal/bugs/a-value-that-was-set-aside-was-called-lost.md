# A value was called lost although a member had it among what it had set aside

**Cases** None in the repository. The tests below have the same set-ups.

**How it showed** A disk with the only good copy of a value was replaced, and later put back. Every node went on saying `damaged on every member`, and reads
got `DATA_LOSS`. The copy was in a log that `recover --rejoin` had set aside, or in a state whose `VALUES` was damaged.

**Cause** A node searched the states that it had set aside, but not the logs, and it found a state's blob files only through their list. It also stopped at the
first value with the right id and length, which could be of another history.

**Fix** A node searches every log and state that it has set aside. Without a list, it finds the blob files in their directory. A node that has the value's
hash goes on until a copy matches.

**Tests** `a_lost_value_is_supplied_from_a_log_that_was_set_aside` and `the_last_copy_of_a_value_is_supplied_from_a_state_whose_list_is_damaged` in the store.
Both were seen to fail without the fix.

**Cost** A request for a value that a node lacks makes it read the last segment of each log that it has set aside, and two slots of each blob file without a list.
It does not salvage. So a copy is still not found if its log has lost both of its lists of segments, or if its state has lost `VALUES` and also the first or
last slot of that file. Nothing deletes those, and `recover` reads them.
