# A repair destroyed intact entries that a salvage could have read

**Cases.** `repair-destroys-entries`.

**How it showed.** A sole voter's log had one flipped bit, and the adapter repaired it at the start. A crash at 15 of 52 points then
cost entries that a salvage could have read, usually 1,922 of 2,000. With 2 MiB zeroed and no crash, 6,364 intact entries were destroyed.

**Cause.** The repair saved its list, copied the bytes behind the damage without a sync, and then shortened the segment. The copy
stopped at the first MiB of zeroes. Each repair also deleted or overwrote what an earlier one had kept, and forgot the salt of a
segment whose first blocks were destroyed.

**Fix.** The list that cuts the entries off also names their segments as kept, with their salts, and the log leaves such a file alone.
The open then moves it into `cut-off/`, or links it there, and nothing there is ever replaced or deleted. A kept segment still has its bad
sectors, so a salvage now reads around them. A first fix relied on hard links alone, and
[had bugs of its own](kept-segments-spoil-salvages-and-fill-the-disk.md).

**Tests.** These failed without the fix: `a_crash_during_or_after_a_repair_destroys_nothing_that_a_salvage_could_read`,
`a_repair_keeps_the_entries_behind_a_zeroed_range`, `a_later_repair_keeps_what_an_earlier_one_kept` (in its first form) and
`a_repair_keeps_the_entries_of_a_segment_whose_first_blocks_are_destroyed`. The random crash test checks that a salvage finds the same
entries at every point of a repair, and catches the removal of either new sync. `a_disk_that_fails_for_a_while_does_not_pass_for_missing_entries_in_a_salvage`
and `a_piece_that_an_earlier_build_cut_off_is_still_read` guard the changes to the salvage.

**Cost.** Space: each repair of a damaged tail keeps the used part of the damaged segments until an operator deletes `cut-off/`.
Format: files in `cut-off/` have new names, and the old ones are still read.
