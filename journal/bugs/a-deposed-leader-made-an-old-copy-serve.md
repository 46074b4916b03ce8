# An old copy showed an older state after it had caught up with a deposed leader

**Case.** The simulator's `an_old_copy_that_catches_up_with_a_deposed_leader_shows_no_older_state`.

**Found by** the project's own work on old disks. Its scenario came with the fix, and who first saw it was not recorded.

**How it showed.** A node showed revision 9, was rolled back, and met a deposed leader that had been paused. A serializable read then showed revision 5.

**Cause.** To catch up with any leader let a node serve from its own state.

**Fix.** It must also be [confirmed](../../docs/design.md#invariants), which a deposed leader cannot bring about.

**Test.** The scenario fails with the mutant `ReplayUnconfirmed`.

**Cost.** After a reboot, a node passes serializable reads to the leader until it is confirmed.
