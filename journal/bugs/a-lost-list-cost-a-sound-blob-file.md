# A lost list of blob files cost a rescue a whole sound file

**Found by** a tester of the operator's tools.

**How it showed** A node had once been killed under load. Later one bit flipped in its `VALUES`. `recover` named up to 1,329 damaged values, although each was intact on that disk.

**Cause** After a crash, the last blob file may go on beyond the rows' snapshot, and the replay writes those entries to the next file again. Only the list says where the first one ends.
A list that was made from the files took the two for the input and the output of a rewrite, and left the later one out.

**Fix** A rescue searches all of the database's files for each value that it lacks. A copy must match the hash in its own slot, and that in its row if there is one. A value that has a tombstone is not sought, since its row is an old one.
That covers any overlap, also that of a rewrite whose inputs were partly deleted. A transfer's mirror already searched the files that it had left out.

**Test** `a_lost_list_costs_no_value_of_blob_files_that_overlap` was seen to fail without the fix. `a_rescue_gives_no_value_to_a_row_that_is_known_to_be_replaced` failed with its first version.

**Cost** Such a rescue writes those values again, where it links the other files. A state that lacks values has its rows and tombstones read once more.
The search passes over slots that have only a CRC, so it does not help a state of version 2 that was never converted.

## A damaged slot cost its neighbour too

**Found by** the same tester.

**How it showed** One bit flipped in a slot's offset or length. `recover` gave up that value and also the next one, which was intact. So did a running cluster in which no member had a sound copy of that slot.

**Cause** A slot of an unsound file was read only if it lay between its neighbours, and the damaged one seemed to overlap it.

**Fix** A slot whose value matches its hash is right, wherever it lies. A rescue finds it by the search above, and a repair tries it. So does a read, which at first gave `DATA_LOSS` until the repair had ended.

**Tests** `a_flipped_bit_in_a_slot_costs_no_other_value`, `a_slot_that_is_damaged_on_every_member_costs_no_other_value` and `the_first_read_beside_a_slot_that_is_damaged_on_every_member_finds_its_value` were seen to fail without the fix.

**Cost** None.

## That fix cost a whole file of equal values

**Found by** a tester of the fixes.

**How it showed** A cluster of one had 200 keys with the same value, and a trimmed log. One bit flipped in a slot's offset, and the repair gave up all 200.

**Cause** The hash does not cover the offset, so the damaged slot matched another key's value. An unsound table without a gap is taken for one that was written over, and none of its slots is believed.

**Fix** A slot that matches but is out of place is kept, and has a gap on each side, which the peers or the rows fill.

**Test** `a_damaged_slot_among_equal_values_costs_no_value` was seen to fail without the fix.

**Cost** None.

## A slot that was written over another cost the whole file too

**Found by** a tester of that fix.

**How it showed** In a cluster of one, a slot or a sector of slots was copied over another. Most keys still read right, and the repair then gave up all 200. For a whole sector, earlier builds did so too.

**Cause** Slots that are out of order do not show which others are missing, so the peers or the rows list all of the file's values. The repair then no longer looked for those in the file itself.

**Fix** A listed value is taken from the file if one of its slots still matches.

**Test** `a_slot_that_is_written_over_another_on_every_member_costs_only_that_value` was seen to fail without the fix.

**Cost** None.
