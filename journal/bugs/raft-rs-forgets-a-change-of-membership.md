# A raft-rs cluster forgot a change of membership, and waited for ever

**Cases.** `raft-rs-forgets-membership`.

**How it showed.** Members 2 and 3 were replaced, and then switched off. The other members restarted before their next
compaction, came back in the joint configuration, and waited for the votes of 2 and 3. A cluster that had shrunk to one voter did the same.

**Cause.** raft-rs applies a change of membership once it is committed. The adapter saved the commit index only before it
appended a change, so a restart never knew that the last change had been committed.

**Fix.** The adapter also saves the commit index when a change is committed, and hands the change out only once that save is
durable. An operator who has seen a removal can therefore rely on it.

**Tests.** `cluster_that_restarts_does_not_wait_for_members_that_it_has_replaced`, `last_voter_leads_after_a_restart` and
`change_of_membership_that_was_handed_out_survives_a_power_loss`. All failed without the fix.

**Cost.** Each change of membership costs one more save of the meta record, which is two fsyncs. The change and the entries
behind it are applied that much later.
