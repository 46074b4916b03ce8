# One old disk got past the raft-rs adapter's gate

**Found by** a tester of the library. In each case one rolled-back disk lost a committed entry, or made two members apply different ones.

| Case | Cause | Fix | Test |
|---|---|---|---|
| `raft-rs-old-disk-after-a-replacement` | Only the applied membership needed one voter more. A majority of the next could share only the old disk with it | The next one counts too, and its new voters are asked. The record notes where the last change is, so that no election scans the log | `old_member_elects_nobody_with_one_that_has_missed_the_commit_of_a_promotion` |
| `raft-rs-old-disk-of-a-sole-voter` | A sole voter gets no votes, so it never met the gate | Unconfirmed, it first needs a pre-vote from each learner | `old_sole_voter_waits_for_the_voters_that_its_learners_have_become` |
| `raft-rs-vote-outlives-its-disk` | The counted votes had never all stood at one moment | A recount, [as in the server](a-vote-outlived-the-rollback-of-its-disk.md). It repeats the request, which version 0.1 answers too | `vote_does_not_outlive_the_rollback_of_its_disk` |
| `raft-rs-old-disk-leads-a-term-twice` | Voters grant a term again to whom they have granted it | They refuse that pre-vote, and an unconfirmed member takes no hand-over, which has none | `old_member_does_not_lead_a_term_twice` |

**Cost.** An election that needs more than one other vote takes one more round trip. A rebooted sole voter whose learner is gone needs `Settings::vouch_for_disk`.
A learner cannot campaign, so one that an election needs must not have the longer log. During a change of members, and while it is the only voter, a leader therefore syncs before it sends.

**A wrong guess.** At first a learner refused its sole voter for any longer log. One of 200 random histories then stayed stuck, since a leader that demotes itself keeps entries that never commit.

**A tester of these fixes** got past two of them.

| Case | Cause | Fix | Test |
|---|---|---|---|
| `raft-rs-recount-spans-a-rollback` | A disk that was rolled back during the recount gave a new vote, beside stale answers | Only the starts that gave the first votes count | `recount_takes_no_answer_from_a_later_start` |
| `raft-rs-restarted-learner-drops-a-sale`, `raft-rs-sole-voter-leads-a-term-twice` | A learner judged by its commit index, which a restart lowers, and by a vote that it never casts | It judges by whether the sole voter has led the term of its last entry | `old_sole_voter_waits_while_a_restarted_learner_has_what_it_forgot` |

`raft-rs-old-disk-from-before-any-learner` got past all of that. That disk knows no other member, and so sees just what a cluster that never grew does: the same bytes, an empty runtime directory, and no message. Nothing that is written later can help, since the rollback takes it. So [an unconfirmed sole voter now waits for the operator](../decisions/390-the-adapters-sit-out-a-lease.md), and no longer asks its learners (`disk_from_before_any_other_member_sells_nothing_again`).
