# After a recovery, one revision named two writes

**Cases** None. [A check of the recovery](../runs/check-of-recovery-by-seeds.md) found it.

**How it showed** A leader was cut off with writes in its log that never committed, and the others acknowledged other writes at the same revisions. The cluster was recovered from that
leader. A client that compared `mod_revision` with the revision of its acknowledged write could succeed against the other one.

**Cause** A revision is a log index. A recovery keeps the entries that may have been acknowledged, and kept their indexes as revisions too.

**Fix** The kept writes that are not known to have committed get revisions just before the new cluster's first, in their old order. No row or value is rewritten: the state records
the shift when the cluster begins, in the same atomic write, and adds it to each row that it shows. A disk that was the only voter has no rival, so its writes keep their revisions. A first fix
also spared that voter's learners, which can hold entries that the voter has lost and replaced.

A first fix wrote the shift once, so one bad block made a second recovery move those revisions back. Every table now gets a copy. If the latest is unreadable all the same, a rescue
works the last shift out from the cluster's membership. `a_rescue_moves_no_revision_back_although_the_record_of_the_shift_is_bad` covers both, and was not run without them. A shift is lost only if
every copy is unreadable, and it is not the latest or no membership can be read either.

No recovery can both do this and keep the revision of every acknowledged write. A seed's disk is the same whether its last entries were acknowledged or replaced. A comparison
that fails makes a client read again, and one that wrongly succeeds sells a slot twice, so the first was chosen.

**Tests** `a_recovery_gives_no_uncommitted_write_the_revision_of_an_acknowledged_one` failed without the fix. `contested_writes_get_new_revisions_which_a_restart_and_a_rescue_keep`
calls the new code, so it cannot be run without it. Nor can `only_the_sole_voter_itself_keeps_the_revisions_of_its_last_writes`. A review's case with a learner failed with the first fix, and passes now.

**Cost** A node saves what is committed every few seconds, and when it is told to stop. If the seed was killed under load, the acknowledged writes of those seconds keep their values, but show new revisions. Both
revisions lie in `possible_loss`. The state of such a cluster has one more record, which is part of version 3 of its format.

## If every copy of an earlier shift is lost

Each table's properties now repeat the record too. If that copy is lost as well, the rescue moves every write from the first reported loss on that no known shift accounts for, and all writes if no membership can be read.
Those revisions change, within `possible_loss`, but none is a contested one again. `no_write_gets_its_contested_revision_back_although_an_earlier_shift_is_lost` shows the result with that rule and without.
