# A value was called lost although a member had it among what it had set aside

**Cases** None in the repository. The tests below have the same set-ups.

**How it showed** A disk with the only good copy of a value was replaced, and later put back. Every node went on saying `damaged on every member`, and reads
got `DATA_LOSS`. The copy was in a log that `recover --rejoin` had set aside, or in a state whose `VALUES` was damaged.

**Cause** A node searched the states that it had set aside, but not the logs, and it found a state's blob files only through their list. It also stopped at the
first value with the right id and length, which could be of another history.

**Fix** A node searches every log and state that it has set aside. Without a list, it finds the blob files in their directory. A node that has the value's
hash goes on until a copy matches.

That first fix did not salvage. It missed a copy in a log that had lost both of its lists, behind a bad record in a log's tail, in `cut-off/`, and in a state that had lost
`VALUES` and also the first or last slot of that file. A kept log that is not whole is now salvaged, and a kept blob file is searched through all of its slots.

**Tests** In the store, each seen to fail without its fix:

- `a_lost_value_is_supplied_from_a_log_that_was_set_aside`
- `the_last_copy_of_a_value_is_supplied_from_a_state_whose_list_is_damaged`
- `a_value_is_supplied_from_a_log_that_was_set_aside_without_its_lists`
- `a_value_is_supplied_from_behind_damage_in_a_log_that_was_set_aside_or_repaired`
- `the_last_copy_of_a_value_is_supplied_from_a_state_without_its_list_or_the_ends_of_its_slots`
- `a_value_is_supplied_from_a_salvaged_log_once_its_disk_reads_again`, since the salvage at first remembered what a segment held although some of it could not be read
- In the log, `kept_segments_are_not_read_again_for_each_entry`, since two segments with bad sectors, or with the same entries, were at first read again for each value of a request
- In the log, `a_read_error_does_not_pass_for_an_entry_that_an_emptied_log_lacks`, since the salvage at first took what it could not read for absent. An installation could then have deleted the last copy

**Cost** While a damaged emptied log has an unreadable sector, no value that it may hold is called lost, so a transfer can wait until that key is overwritten.
A request for a value that a node lacks makes it read the last segment of each log that it has set aside, and two values of each blob file without a list.
The first such request after a start also reads all of each damaged log, and of `cut-off/`. The member that asked may give up meanwhile, and then asks again. Later requests read
only the segments with that entry, and those with a bad sector. A copy is not found if its own slot or record is damaged, or if its segment has lost all three blocks of its head and no list leads to the entry.
