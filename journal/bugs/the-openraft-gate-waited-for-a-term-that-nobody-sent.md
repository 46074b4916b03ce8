# The openraft gate waited for a term that nobody sent

**Found by** a developer, in longer runs of `the_same_holds_behind_gates`. On a busy machine, 4 of 441 histories hung before [the probation](../decisions/325-a-restarted-openraft-member-is-on-probation.md) was added, and 6 of 426 with it.

**How it showed** Members rebooted while a leader that was no voter changed the membership. All were up, and nobody was ever elected. In each case, a member had no entry yet.

**Cause** [A gate waits until every voter has left that leader's term](old-disks-got-past-the-openraft-gate.md). A voter that does not know it is one never campaigns, and the others could not while their gates were closed. So nothing brought it the term.

**Fix** The gate's call now carries a `Question` with that term, and a member that does not campaign takes it before it answers. To exempt such a voter would have let the old leader commit with it.

**A wrong attempt** At first every member took the term. One of 1,250 histories then hung, because a leader that votes for itself in a later term stays in openraft's leader state, and does nothing.

**Tests** `rebooted_member_is_confirmed_beside_a_voter_that_does_not_know_it_is_one` and `leader_that_is_asked_for_a_later_term_does_not_vote_itself_out_of_work`.

**Cost** `Gate::testify` and the closure of `Gate::run` take one argument more. Version 0.1 had neither.

**A livelock** With the fix, 1 of 1,616 histories failed in another way, at seed 495. It reached term 853, and member 2 never caught up. This cause is read from the members' last metrics, and was not reproduced.
The newest membership that anyone had was an uncommitted one without member 3, which the others kept electing. So the gate took each of its terms for a leaving leader's, and raised the term again.
The gate now outlasts only the leaders in each voter's first testimony, since a later one has no forgotten word of this member's. A commit without the member also counts in any term. The test is `leader_that_is_elected_after_the_first_answers_is_not_deposed`.
