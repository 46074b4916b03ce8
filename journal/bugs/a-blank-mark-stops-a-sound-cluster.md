# An ack mark that a power cut left blank stopped a sound cluster

**Cases.** `torn-mark-is-blank`, both the case and the patch.

**How it showed.** All five nodes lost power during an fsync. On three, the sector of the ack mark that was being overwritten read as
zeroes. No entry was harmed, but those three were in doubt, and the cluster asked for a disaster recovery.

**Cause.** A blank mark block counted as wiped, and made the segment's other block worthless. The log's assumptions allow a power loss
to leave anything in a block that is being written. The rule was older than the intent, which already covers a lost newer block. The
crash tests missed it because `FaultDisk` only ever left noise.

**Fix.** The rule is deleted, so a blank block is unreadable like any other. `FaultDisk` leaves zeroes as often as noise. It draws the
same random numbers as before, so each seed keeps its other faults.

**Tests.** `a_mark_that_a_power_loss_left_blank_is_no_loss` failed without the fix. With the new `FaultDisk`, so did
`every_promise_survives_a_crash_at_every_file_operation` and `racing_rewinds_lose_nothing_acknowledged_and_bring_nothing_back`.
`garbling_leaves_noise_or_zeroes_in_a_sector_that_was_being_written` failed with the old `FaultDisk`.

**Cost.** None.
