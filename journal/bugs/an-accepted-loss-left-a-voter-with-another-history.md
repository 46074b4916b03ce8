# An accepted loss left a voter with another history

**Found by** a tester of the clients and connectors.

**How it showed.** Three raft-rs members were in doubt, and all were started with `Start::AcceptLoss`, as the guide said. Two with short logs elected one of them. The third had a snapshot beyond the new leader's log.
It acknowledged new entries without storing them, answered reads from its own history, and never caught up. Nothing reported that.

**Cause.** raft-rs compares nothing below a follower's commit index, since in Raft every leader has those entries. An accepted loss breaks that rule.

**Fix.** The adapter drops an append, a snapshot or the grant of a read that contradicts its committed log. Once the leader has committed such an entry, the member stops with `Diverged`, and keeps its data.
The guide now says to accept the loss on one member at a time, the most up to date first. A bare majority then has to agree, so the longest log wins.

**Tests.** Both in `raft-rs/tests/members/diverged.rs` fail without the fix.

**Cost.** Such a member must be replaced.

**Still open for openraft,** which skips those entries in the same way. That adapter is only a store: openraft answers such an append without calling it, so it has nothing to refuse.
A fix needs a check in openraft, or in each host's transport. The guide's order avoids the bug. `openraft_member_acknowledges_no_entry_that_contradicts_what_it_has_committed` is expected to fail.
