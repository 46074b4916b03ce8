# A mend used only its own log

**Found by** a review of [the first mend](a-bad-table-on-every-node-stopped-the-cluster.md).

**How it showed** Every node had a bad table, and the furthest had trimmed entries that the others had yet to apply. Nothing mended, and `recover` would have lost rows that had good copies.

**Cause** The furthest node brings the others' rows up to date with the entries in between, and looked for those only in its own log.

**Fix** It asks the members for them. The running hash must lead from the giver's state through those entries to the mender's, which proves both, so the replica needs no rule.
That is now checked before a page is used. So a member of another history is passed over, where it used to spoil the whole try.

Each applied entry was logged by a majority, and no log is trimmed beyond its own state. If no log has the entries all the same, a member that is behind has no good copy of any row:
one that was put or deleted since cannot be told from one that was not.

**Tests** `a_member_mends_although_the_others_are_behind_its_log` was an expected failure. `no_entries_are_taken_from_a_log_of_another_history` guards against a wrong row. No case shows this on real processes.

**Cost** One more request, so the fix works only from cluster version 11 on. The entries are read twice.
