# Segments that a repair kept spoiled later salvages, filled the disk, or were not kept at all

**Cases.** The tests in `crates/log/tests/promises/cut_off.rs`, from a review of
[the fix that kept segments by hard links](a-repair-destroys-entries-that-could-be-salvaged.md).

**How it showed.** After a second repair, a salvage found 182 of 2,000 entries, or offered 1,700 that the log had given up. It brought back
entries that were truncated before or after a repair. Without hard links, or without room for a directory, a repair destroyed 1,909 intact
entries in silence. Each repair pinned three whole segments, so that on a full disk the next append stopped the log. The server never
mentioned `cut-off/`.

**Cause.** Kept files were outside the list of segments, which alone says what is in the log. So nothing recorded how far they counted or
that the log had gone on, and only a second name protected them. The repair also kept files without looking into them.

**Fix.** The list names each kept segment, with its last valid index, in the same save that cuts the entries off. That protects the file
until an open can put it into `cut-off/`. The first append or truncation marks the kept entries as abandoned, durably and beforehand, and a
salvage reads only those that are not. A kept file is cut behind its last record, and one without a record is free. The server counts
`cut-off/` among the data that it has set aside, and says when it may be deleted.

**Tests.** These failed without the fix: `a_salvage_after_a_second_repair_brings_back_nothing_that_the_first_gave_up`,
`a_salvage_after_a_second_repair_keeps_entries_that_were_fetched_again`, `a_salvage_leaves_out_entries_that_were_truncated_before_a_repair`,
`a_salvage_leaves_out_entries_that_were_truncated_after_a_repair`, `no_crash_leaves_a_new_entry_before_those_that_a_repair_cut_off`,
`a_repair_without_hard_links_or_room_opens_the_log_and_destroys_nothing`, `a_segment_that_is_kept_in_place_is_not_reused_and_a_later_open_moves_it`,
`repairs_do_not_fill_the_disk` and `on_a_full_disk_a_repaired_log_still_takes_entries`. The server's
`what_a_repair_cut_off_is_counted_and_may_be_deleted_only_once_nothing_is_missing` was not run without the fix, since it calls a new function.

**Cost.** Format: the list has a new last field, which earlier builds ignore. Speed: an open that finds damage reads the tail's segments to
their ends, one at a time in memory, and saves the list twice. The first append after it saves the list once more. Abandoned entries can be
salvaged only from a directory of their own. A file that cannot go into `cut-off/` is not counted in the server's status.
