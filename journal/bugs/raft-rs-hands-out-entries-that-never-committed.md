# The raft-rs adapter handed out entries that had never committed

**Cases.** `raft-rs-unsynced-state`.

**How it showed.** A host installed a leader's snapshot without syncing it, and was killed. It restarted with that state, and
then lost power. The member either handed out its replaced entries as committed, or refused every start with `StateBehindLog`.

**Cause.** `poll` handed out a snapshot before the log had stored it, so the host's state could be ahead of the log. At the
restart, the adapter saved the state's index as its commit index, and only then reset the log. A power loss between the two left
that commit index beside the old entries. One after both left a log that began beyond the synced state.

**Fix.** A snapshot is handed out only once the log has it durably. The saved commit index is never raised to the state's
index, so it vouches only for the log's own entries. A damaged log can still be shorter than the state, so `resume_after` now says
that the state must be synced.

**Tests.** `kill_during_an_install_and_then_a_power_cut_commit_no_stale_entry` and
`kill_during_an_install_and_then_a_power_cut_leave_a_member_that_starts`. Both failed without the fix.

**Cost.** The host gets a leader's snapshot one save and one reset of the log later.
