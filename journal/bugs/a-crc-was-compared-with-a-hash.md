# After an upgrade, a CRC was compared with a hash

**Found by** a tester of the operator's tools.

**How it showed** A value was damaged on every member when they converted their states of version 2. An old disk that was put back to supply it installed a hole, and
deleted that last copy. If the members had not yet called the value lost, the transfer never ended. A backup did not take such a value from its base.
And two members that each had another damaged slot in one file never repaired them, so backups from both failed.

**Cause** What cannot be read during the conversion keeps its CRC, and every other copy gets a hash. The two never compare as equal. The rules that protect
a value whose check the donors have lost did not apply either, since a CRC counted as a check.

**Fix** Only a hash identifies a value. A CRC counts as no check, except that it rules out the values that fail it (`Slot::admits`). So a node keeps a value that it
has applied, and a file is believed if a later value in it has the listed hash. Any other copy that an installation would delete is saved in `state/aside`.
Two lists of slots contradict each other only where checks of one kind differ. A slot that has just matched its value is listed or copied with its hash.

A rescued backup believes its base by the same rule.

**Tests** Each was seen to fail without the fix:

- `a_disk_that_returns_keeps_and_supplies_a_value_of_which_the_others_have_only_a_crc`
- `a_last_copy_for_which_only_a_crc_speaks_is_saved_for_the_operator_and_holds_up_no_transfer`
- `a_value_that_was_damaged_before_the_conversion_is_taken_from_a_base_of_either_version`
- `a_rescue_takes_a_value_that_has_only_a_crc_from_a_base_that_agrees_on_a_later_one`
- `a_file_that_could_not_be_converted_lists_the_hashes_that_its_peers_list`
- `a_slot_is_repaired_although_one_peer_lists_a_crc_and_the_other_a_hash`

**Cost** A transfer may write a blob file twice if its donor lists a CRC in it.

## What is still open

If no later value in the node's file has a hash that the base shares, nothing shows that the base's copy is of the same history. That holds for the last value of a file, and for a state
that was never converted. The rescued backup then lacks the value and names its key, and the base keeps its copy.
`a_rescue_takes_the_last_value_of_a_file_from_a_base_although_it_has_only_a_crc` is expected to fail.
