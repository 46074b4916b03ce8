# A restore hid behind a member's long absence

This is fixed: the node asks for a second opinion after a long absence, and [after a vouch](../decisions/351-a-vouch-covers-the-members-that-it-meets.md). The reasoning below, that no rule helps, was wrong.

**Found by** a tester of the core, who put back a node's disk, runtime directory, boot id and monotonic clock together.

**How it showed.** B was away. C was restored with its memory to five minutes earlier, before some sales by A and C. A failed, B returned, and B and C sold a slot again.

**Cause.** C notices lost time only against an earlier comparison with B's clock. In one run that was a week old, and sound clocks can drift by 10 minutes in a week. In the other there was none, because C had rebooted and been adopted while B was away.

**Why no rule helps.** B and C see exactly the same if nothing was restored or sold, and their clocks drifted, or C's machine booted five minutes later. They are then a majority that has not rebooted or has been adopted, and must serve.
To close it, a member that returns after some minutes could not be allowed to complete a bare majority. An ordinary failure would then need an operator, to guard against a restore that the [documents advise against](../../docs/guarantees.md#what-nothing-can-detect).

**Tests.** `a_restored_machine_loses_no_write_beside_a_member_that_was_away_for_hours` and `a_restore_after_an_adoption_loses_no_write_beside_a_member_that_it_has_never_met`.
