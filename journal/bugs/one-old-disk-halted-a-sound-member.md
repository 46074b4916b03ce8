# One old disk halted a sound member

**Found by** a tester of the meetings.

**How it showed** The leader's disk was rolled back to just before its last save, which lost no entry. A member that had been away since, and was behind the log, halted on its return.

**Cause** It took the leader's forgotten meeting for a rollback of the majority, and asked nobody else.

**Fix** [It goes on if another member remembers the meeting and has the leader's history.](../decisions/702-a-byte-of-each-hash.md#one-disk-that-has-forgotten-a-meeting)

**Tests** `meeting-is-forgotten-by-one-disk`, and `one_disk_that_has_forgotten_a_meeting_halts_no_member`.

**Cost** A member that must halt does so 0.9 s later.
