# A relaxed witness erased the only copy

**Found by** a tester of the comparison of rows: `relaxed-witness-returns-*` and `relaxed-rollback-meets-a-learner-without-its-log*`. Version 0.1 has it too.

**How it showed.** Four of five relaxed voters went back to copies from an orderly stop, sold 50 slots again, and trimmed their logs. The fifth returned, could no longer expose them, and took their state. It set nothing aside.

**Cause.** Only strict nodes recorded their terms, so nothing compared a relaxed node that was behind its leader's log.

**Fix, in part.** Relaxed nodes now record who opened each term. If the leader's record has another opening for a term up to this node's last commit, the node sets its data aside, as it would if an append had shown that.
No format changes, since the identity and the directive had that field.

**What remained.** Relaxed nodes did not record where each term ended. So they missed a rollback after which no term was opened twice. That record would have to be cut back at each loss, and a mistake there would wipe sound voters. It was not built.

**Test.** `a_relaxed_witness_keeps_its_data_although_the_others_have_trimmed_their_logs`, with the mutant `NoOpeningsIfRelaxed`. The model of witnesses has this rule and the two below, each with its mutant.

**Cost.** A relaxed node's identity and directives grow by one hash for each of up to 1,024 terms, as a strict node's do.

## Two gaps of that fix

A second tester of the core found both. In each, a term was opened twice, and the witness still erased its copy.

| Case | Cause | Fix | Test |
|---|---|---|---|
| `relaxed-witness-crashes-soon-after-an-election` | It compares only the terms up to its saved commit, and that save could wait for 2.1 s. | A term's first commit is saved at the next tick, unless the disk hangs. | The simulator's `a_relaxed_witness_keeps_its_data_although_it_crashed_soon_after_the_election`, with the mutant `SaveCommitTermLate` |
| `relaxed-witness-ran-the-released-version` | Version 0.1 recorded no openings in relaxed mode. | A start takes the state's last opening, unless it knows a later one. | `a_relaxed_node_takes_an_opening_from_its_state_unless_it_knows_a_later_one` |

That costs one earlier save in each term. A term that version 0.1 has only in its log, and not in its state, is still not compared.

## A rollback that opens no term twice

`relaxed-leader-returns-to-a-rolled-back-majority` showed what had remained. A node now compares its state with the one that it has fetched: see [decision 360](../decisions/360-a-checkpoint-must-descend-from-the-state.md).

**Tests.** `a_relaxed_witness_keeps_its_data_although_no_term_was_repeated`, with the mutants `IgnoreLandmarks` and `ForgetCommitBeforeGap`. `a_witness_notices_a_trimmed_fork_by_the_rows_that_it_has_left`, with `IgnoreContradictedRows`.
On real processes, `relaxed_witnesses_that_are_behind_the_leaders_log_set_their_data_aside`.
