# A backup or a transfer replaced a good value by a hole

**Cases** `resume-drops-last-copy`.

**How it showed** A backup with `--resume` had fetched a value, which then rotted on the node. The next try deleted that last good copy, and recorded the value as lost. So could
a node's transfer. With `--base`, the new backup lacked a value that its base had, and a local backup that had to be rescued used neither its base nor an earlier try.

**Cause** A blob file was used whole or not at all. One that had a hole, a bad slot or a bad value, or that lacked a value of a donor that was further behind, was deleted, and all of
its values were fetched again. All fetched files were deleted if their list was damaged, or if the node no longer knew its cluster's id.

The case failed in 2 runs of 8 when it was written, and in none of 56 later runs on the same code. So which of these it met is not known. It would also fail if its first try were
killed before it had finished one file, since an unfinished file is not kept.

**Fix** No value that is held intact is replaced by a hole. A file that does not serve is written again, and each value that matches its hash is taken from the old file, the base or the old
state. Only the others are fetched. A fetched file waits in `replaced/` until its successor is durable and whole. A rescued backup takes its lost values from the same places.
A damaged list is made again from the files. (A first fix moved them all to `replaced/`, and so needed room for the state twice: `a_bad_list_of_the_fetched_values_costs_no_room`.)
A resumed backup keeps `BACKUP.partial` if it lacks anything.

If the donors have lost the value's slot too, a fetch takes it from a file that agrees with them on a later slot, and so is of their history. A rescued backup takes a copy only for its
hash [or its CRC](a-crc-was-compared-with-a-hash.md#what-is-still-open), so it lacks a value whose slot is gone on the node, although its base may have it.

**Tests** Each was seen to fail without the fix:

- `a_value_that_a_base_or_an_earlier_try_has_is_kept_although_the_node_has_lost_it`
- `a_fetched_value_outlasts_damage_beside_it_and_a_node_that_has_forgotten_its_cluster`
- `a_transfer_keeps_a_fetched_value_that_every_member_has_lost_since`
- `a_last_copy_whose_slot_the_others_have_lost_is_used_if_a_later_slot_of_its_file_agrees`
- `a_rescued_backup_takes_a_damaged_value_from_its_base_or_from_an_earlier_try`

**Cost** A fetch needs room for one more blob file, of at most 64 MiB, and for each one that it had to write again with a hole. It reads the values that it keeps twice, and is sent fewer.
