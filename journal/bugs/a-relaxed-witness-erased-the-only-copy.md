# A relaxed witness erased the only copy

**Found by** a tester of the comparison of rows: `relaxed-witness-returns-*` and `relaxed-rollback-meets-a-learner-without-its-log*`. Version 0.1 has it too.

**How it showed.** Four of five relaxed voters went back to copies from an orderly stop, sold 50 slots again, and trimmed their logs. The fifth returned, could no longer expose them, and took their state. It set nothing aside.

**Cause.** Only strict nodes recorded their terms, so nothing compared a relaxed node that was behind its leader's log.

**Fix, in part.** Relaxed nodes now record who opened each term. If the leader's record has another opening for a term up to this node's last commit, the node sets its data aside, as it would if an append had shown that.
No format changes, since the identity and the directive had that field.

**What remains.** Relaxed nodes still do not record where each term ended. So they miss a rollback after which no term was opened twice. That record would have to be cut back at each loss, and a mistake there would wipe sound voters. It was not built.

**Test.** `a_relaxed_witness_keeps_its_data_although_the_others_have_trimmed_their_logs`, with the mutant `NoOpeningsIfRelaxed`. The model of rollbacks has no trimmed logs, so the rule is not in it.

**Cost.** A relaxed node's identity and directives grow by one hash for each of up to 1,024 terms, as a strict node's do.
