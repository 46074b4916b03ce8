# A raft-rs member panicked after a removal

**Cases.** `raft-rs-removed-leader`.

**How it showed.** A leader that was removed while it took writes panicked. So did a member that was left as the sole voter, and
campaigned while it still had entries to persist.

**Cause.** raft-rs 0.7 leaves a removed leader in office, and then expects to find it among the members. It lets a member that is
no voter campaign. It asserts that a new leader's log is persisted, which holds only if the election needs a message.

**Fix.** A node steps down as soon as it is no voter. It campaigns only as a voter, and only when its log is persisted.

**Tests.** `leader_is_removed_while_it_takes_writes`, `member_that_is_left_as_the_sole_voter_campaigns_while_it_persists` and
`member_that_was_removed_does_not_campaign`. All failed without the fix.

**Cost.** A campaign can begin one sync later. After a leader's removal, the others wait for an election timeout.
