# A recovery left a rolled-back majority's sales out of `possible_loss`

**Found by** a tester of the operator's tools: `fork-hidden-by-recovery`.

**How it showed.** Two of three disks were rolled back, and sold slots again. The third returned, the cluster stopped, and it was recovered from the third. The reported loss began after the second sales' revisions.

**Cause.** Only a node that had halted remembered that its history was contested.

**Fix.** A node saves where its log ended when it sees a fork, or an old copy that has committed since its rollback. Unless it has committed beyond that, its seed reports every revision as uncertain.

**Test.** The simulator's `a_witness_that_has_met_another_history_makes_a_seed_that_reports_it`, with the mutant `ForgetOtherHistory`.

**Cost.** Such a recovery renumbers every write, also if the old copy had only caught up with the same history.

**The other side.** A later tester recovered from a rolled-back disk instead, whose seed reported too little (`outdated-seed-reports-too-small-a-loss`). A disk that is exposed, and has committed since its rollback, now saves the same record.
The test above checks all three disks, and was extended with the fix.

**The second holder.** One that returned only after the old copies had given up their ids recorded nothing.
A reviewer of the documents showed that in `second-holder-reports-too-small-a-loss`, where all 20 later sales lay outside `possible_loss`.
Now a disk without a seat sends its record of terms in each status, and a node without a leader compares that with its own. That needs no new field, which version 0.1 could not read.
The test is `a_witness_that_returns_after_another_makes_a_seed_that_reports_it_too`, with the mutant `IgnoreRecordOfUnseated`. The rule only widens a report, so the model is unchanged.
The record shows no fork within one leader's term, which needs a machine that was restored with its memory.
