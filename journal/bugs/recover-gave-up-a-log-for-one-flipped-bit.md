# `recover` gave up the rest of a log for one flipped bit

**Found by** a developer, among the relatives of [a flipped bit that condemned its segment](one-flipped-bit-condemned-its-segment.md).

**How it showed** One bit had flipped in a sealed segment of the only disk left, in an entry that its state had not applied. `recover` gave up that entry and all later ones, and said so.
The same flip in the last segment cost nothing.

**Cause** Only damage that had cut the log's tail led to a salvage, which corrects single bits.

**Fix** Any entry that the recovery needs and cannot read leads to one.

**Tests** `a_flipped_bit_in_a_sealed_segment_costs_a_recovery_no_write` fails without the fix. `corruption_in_the_log_is_lost_only_by_an_operator_who_has_been_shown_it` required that loss, and now flips two bits.

**Cost** Such a recovery reads the whole log once more, and copies the entries from the bad one on to `$TMPDIR`.

**The first fix left out emptied logs**, as a tester of the fixes found. One was salvaged only if not even its first entry could be read, so a flip in entry 21 of 610 cost 590.
Its salvage now goes on from its last readable entry. `a_log_that_was_emptied_to_follow_the_leader_still_continues_the_state` was seen to fail without that.
Each recovery that needs an emptied log now reads it once more.
