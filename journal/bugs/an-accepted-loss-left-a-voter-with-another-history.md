# An accepted loss left a voter with another history

**Found by** a tester of the clients and connectors.

**How it showed.** Three raft-rs members were in doubt, and all were started with `Start::AcceptLoss`, as the guide said. Two with short logs elected one of them. The third had a snapshot beyond the new leader's log.
It acknowledged new entries without storing them, answered reads from its own history, and never caught up. Nothing reported that.

**Cause.** raft-rs compares nothing below a follower's commit index, since in Raft every leader has those entries. An accepted loss breaks that rule.

**Fix.** The adapter drops an append, a snapshot or the grant of a read that contradicts its committed log. Once the leader has committed such an entry, the member stops with `Diverged`, and keeps its data.
The guide now says to accept the loss on one member at a time, the most up to date first. A bare majority then has to agree, so the longest log wins.

**Tests.** Both in `raft-rs/tests/members/diverged.rs` fail without the fix.

**Cost.** Such a member must be replaced.

## openraft

openraft skips those entries in the same way, and then applies the leader's later entries to the member's own state.

**No store can prevent that.** For such a request openraft only saves the leader's vote, as it does for the heartbeat of a leader that agrees, and the store must allow that. The member may
have been down while the loss was accepted, so its disk shows nothing either.

**Fix.** The adapter has `check_append` and `check_snapshot`, which a host's transport calls before openraft gets a request. They apply the same rule, and shut the member down at the first contradiction.

**Tests.** The two `openraft_member_acknowledges_no_…` tests in `openraft/tests/store/diverged.rs` fail without the checks. The random histories show that no member is stopped unless a loss was accepted.

**Cost.** Each request takes one more trip to openraft's core task, which we have not measured. **A host that does not add the two calls still has the bug,** as `openraft_needs_the_check` shows. Only openraft itself could change that.
