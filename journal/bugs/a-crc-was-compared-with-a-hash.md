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

A rescued backup believes a base of its cluster by the same rule.

**Tests** Each was seen to fail without the fix:

- `a_disk_that_returns_keeps_and_supplies_a_value_of_which_the_others_have_only_a_crc`
- `a_last_copy_for_which_only_a_crc_speaks_is_saved_for_the_operator_and_holds_up_no_transfer`
- `a_value_that_was_damaged_before_the_conversion_is_taken_from_a_base_of_either_version`
- `a_rescue_takes_a_value_that_has_only_a_crc_from_a_base_that_agrees_on_a_later_one`
- `a_file_that_could_not_be_converted_lists_the_hashes_that_its_peers_list`
- `a_slot_is_repaired_although_one_peer_lists_a_crc_and_the_other_a_hash`

**Cost** A transfer may write a blob file twice if its donor lists a CRC in it.

## What a rescue takes from its base

**Found by** a developer.

**How it showed** A rescued backup lacked a value that its base had, if that was the last one of its file and had only a CRC, or if its slot was damaged or gone.
And it took a wrong value from a base of another cluster, if that had the same CRC and a later value was the same in both. One script that loads staging and production with self-checked records can give that.

**Cause** The rescue looked only at slots. It ignored the hash in the row and the base's running hash, and applied the rule of the later value to any base, although the tool had said that it was of another cluster.

**Fix** A value is sought by the hash in its row, if that has one. A base whose running hash leads through the log to the state's has applied the same entries, so its values are believed (`descends_from`).
The rule of the later value applies only to earlier tries, and to a base of the same cluster.

**Tests** `a_rescue_takes_the_last_value_of_a_file_from_a_base_although_it_has_only_a_crc` was an expected failure. Its rows had hashes, which those of version 2 cannot have, so it now removes them. It was seen to fail without the fix, and so were
`a_rescue_takes_a_value_whose_slot_is_lost_from_a_base_by_the_hash_in_its_row` and `a_rescue_takes_no_value_that_has_only_a_crc_from_another_cluster_that_agrees_on_a_later_one`.
`a_rescue_takes_no_last_value_from_a_base_that_has_forked_there` guards against a wrong answer.

**Cost** A rescue that lacks values reads its rows once more. If one of those has no hash, it also reads the log from the base on. The rule of the later value no longer
serves a base from before a recovery, a base whose tables do not open, or a node that has forgotten its cluster.

## What is still open

Nothing: both rules [were removed](a-backup-took-another-buyers-record-from-its-base.md) once the last paragraph below had come true. This is what they had left open.

A value that has no hash is still not taken from a base if no later value in its file has a hash that the base shares, and no log links the base to the state. The backup then lacks the value and names its key, and the base keeps its copy.

- **The rescued node's log does not lead from the base to its state** (`a_rescue_takes_a_last_value_with_only_a_crc_from_a_base_that_is_older_than_the_log`, an expected failure). The CRC, the length and every other value are then the same
  for the right base and for one that forked at that value, as `a_rescue_takes_no_last_value_from_a_base_that_has_forked_there` shows. The running hashes differ, but cannot be compared without the entries between them.
  Only what is left of the damaged bytes could tell, and that may be nothing. So no rule can always take the one and refuse the other.
- **The base is newer than the node's last snapshot** (`a_rescue_takes_a_last_value_with_only_a_crc_from_a_base_that_is_newer_than_the_state`, an expected failure, found by a tester of the fix). The state's hash could be advanced to the base's.
  But the value may be garbage in such a base, and nothing has compared the garbage in a linked file with its history. A fix must also check that the base's rows still refer to it, and was not built. An older base serves.
- **The state is otherwise sound** (`a_backup_of_a_sound_state_takes_a_last_value_with_only_a_crc_from_its_base`, an expected failure). The same holds there. While the node's log still reaches the base, the node could check the base's running hash for the tool.
  That needs a new request, and was not built.

The rule of the later value is evidence, and no proof. It could still take a wrong value from a base with the same cluster's id, if the cluster has since lost acknowledged writes unnoticed, and has put the same later value at the same index again.
So it was not widened to other files.
