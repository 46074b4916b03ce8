# A salvage without the list of segments brought back truncated entries

**Cases** `entries_that_were_truncated_stay_out_although_both_lists_are_lost`.

**How it showed** A log of 2,000 entries was truncated from entry 501, and then lost both copies of its list. A salvage found all 2,000.

**Cause** Only the list recorded a suffix truncation. The records stay in their segments until those are reused. The same was true of a reset, of a torn tail, and of the entries that
a repair had cut off and the log had gone on without.

**Fix** Each of those first writes the segment's salt and its last entry into the mirrored files `cuts.a` and `cuts.b`, which a salvage reads if it has no list. An open takes back a cut that never reached the list.
The segments cannot hold this record, since the log must not change one that it shares with its host. The meta record could, but only in a new version that earlier builds refuse.

A truncation must work on a full disk. A first fix wrote a new file each time, and so left the record out then, or if the process had no free descriptor. The files are now kept open
and overwritten in room that was reserved, as the list is.

**Tests** That test and `entries_that_a_repair_cut_off_stay_out_without_lists_once_the_log_has_gone_on` failed without the fix, and so did
`a_salvage_without_lists_agrees_with_the_log_whenever_a_truncation_was_interrupted`. `entries_that_were_truncated_during_a_shortage_stay_out_although_both_lists_are_lost` failed with the first fix.

**Cost** Two more fsyncs for each suffix truncation, reset and open. A log has two more files and descriptors. Earlier builds ignore those files.
