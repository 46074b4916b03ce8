# Old disks got past the openraft gate

**Found by** a tester of [the gate](../decisions/287-a-gate-for-openrafts-network.md). In each case, one rolled-back disk counted in full.

| Cause | Fix | Test |
|---|---|---|
| A leader that removes itself is no voter, so it was not asked, and yet it counted a forgotten acknowledgement (`openraft-old-disk-beside-a-leaving-leader`) | A voter's testimony counts only once it has left that leader's term. The rebooted member raises the term itself. To ask that leader would wait for a member that may be gone | `rebooted_member_is_confirmed_only_once_a_leaving_leader_can_commit_nothing` |
| The sign that a log is unconfirmed was named after its path, and the file that vouches for it after its id. A restart under another path found only the second | Both are named after the id | `rebooted_member_stays_unconfirmed_under_another_path` |
| A sole voter ignored its learners' logs | It must reach whatever anybody knows to be committed | `rebooted_sole_voter_waits_for_the_operator_and_not_for_its_learner` |

**Cost** A reboot beside a leader that is no voter causes an election. A sole voter that a salvage has left behind its learner needs `Gate::vouch_for_disk`.

## A leaving leader that no vote showed

**Found by** reading. A's electors may have voted again, and another voter may never have heard of A. No testimony then named A, and the gate opened while that voter would still follow it.
The voters must now leave their terms unless they share one vote, or the highest has elected a voter (`voters_must_leave_every_term_that_a_member_which_is_not_asked_may_lead`). A voter in doubt is no longer exempt.

## What needs the operator

In each pair of runs the members see the same, so a rule that stops the first stops the second too. [The gate now waits in all three](../decisions/390-the-adapters-sit-out-a-lease.md), and is required.
The tests are `disk_from_before_any_other_member_sells_nothing_again`, `old_disk_elects_nobody_while_the_last_holder_is_in_doubt` and `host_without_a_gate_fails_at_its_first_start`.

- **A sole voter whose learner has restarted,** and so has forgotten the commit. The learner has one entry more. Either the voter was rolled back, or it lost power before its own fsync, since openraft sends an entry before that. The second is a plain power cut.
- **Beside a damaged log.** All three have rebooted, and A has lost entry 10, which B and C lack. Either B was rolled back, or A never sent it. [Waiting was tried](../decisions/287-a-gate-for-openrafts-network.md), and stopped clusters for one damaged disk.
- **A host without the gate.** [Its store gets the same calls](../decisions/240-unconfirmed-members-under-raft-rs.md) in both runs.

The sign behind `HasRun` is still named after the path, because an emptied directory has no id. To resolve links would miss a link that now points to an empty volume.
