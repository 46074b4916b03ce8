# A removed raft-rs leader granted a stale read

**Cases.** `removed_leader_answers_no_stale_read`.

**How it showed.** A cluster of two removed its leader, whose host applied the change late. The other member was elected and committed
entry 5. The old leader's host then applied the change, asked for a read before its next poll, and was granted one at entry 3.

**Cause.** raft-rs leaves a removed leader in office, and grants a read at once if there is one voter, whoever that is. The adapter
[made it step down](raft-rs-panics-after-a-removal.md) in every call but `raw_mut`.

**Fix.** `raw_mut` makes it step down too. A host can apply the change and ask for the read through one borrow, so stepping down also
drops the reads that were granted and not yet handed out.

**Tests.** `removed_leader_answers_no_stale_read` failed without the fix. Its case with one borrow was added afterwards.

**Cost.** A read that was granted just before the removal can be dropped, and must be asked for again.
