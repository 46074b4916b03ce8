# A pre-vote made a sound raft-rs member stop as diverged

**Found by** [an attack on the adapters](../runs/attack-on-the-adapters.md), by reading. It was never released, and never seen in a cluster.

**How it showed** A member stopped with `Error::Diverged` although no disk had gone back. The manual tells its operator to replace it.

**Cause** The check assumes that a leader of the member's own term has all that the member knows to be committed. But raft-rs takes a commit from a pre-vote that it refuses, and a pre-vote raises no term.
So a member in term 2 could learn what term 3 had committed, and then get a late append from the leader of term 2. The ack mark could likewise record a commit just before the save of the term that brought it.

**Fix** A member that learns a commit from a pre-vote takes its sender's term. It marks a commit only once its term is durable.

Ignoring the commit in such a pre-vote would be simpler. But a learner with the longest log may have no other way to learn of its promotion.

**Test** `deposed_leader_does_not_stop_a_member_that_has_heard_a_later_pre_vote` failed before the fix. The order of the mark and the term has no test of its own.

**Cost** One more save of the term, in an election that is under way already.
