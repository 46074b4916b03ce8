# A fault during a promotion holds up an election

**The first case is open.** Neither case loses a write or gives a wrong answer.

**Cases.** Simulator seeds 601057951 and 615572281, as of the commit "Take no late message for lost time after a reboot either".

| Scenario | How it shows | Cause | The way out |
|---|---|---|---|
| `a_majority_serves_although_it_has_yet_to_learn_of_a_promotion` | A fifth voter's promotion commits, and two of the first four then fail. Three of five are up, and elect nobody. | A membership takes effect on a node when that node knows it to be committed. None of the three does, so they need three of the first four. The operator has not yet been told that the promotion succeeded. | Bring back either node. |
| `two_voters_elect_a_leader_although_their_third_holds_more` | Two voters are promoting a third, and one reboots. The third holds an entry that neither of them does. All are up, and elect nobody. | That looks like [a rollback of the leader](two-voters-forgot-their-third.md), so the two wait. The third is still a learner, and cannot campaign. | `tidemark recover --adopt`, which the status now also names for a node that is up. |

**Fix of the second.** A leader proposes nothing behind its own promotion of a third voter until that has committed (`may_propose`). Any later entry then brings that commit with it, so a third that holds more knows that it votes.
No rule about quorums changed. Writes wait for one commit, which they did anyway. If a second leader's first entry reaches only the third, the two [copy it](../decisions/250-a-log-grows-without-a-leader.md) (`two_voters_elect_a_leader_although_two_leaders_have_promoted_their_third`).

**What would fix the first.** Two rules were worked out, and neither is safe by itself.

| Rule | Counterexample |
|---|---|
| A candidate counts the voters of a promotion in its log, as in Raft's dissertation | A, B and D have added C, and D has yet to learn that this has committed. A proposes E's promotion, and loses it in a power cut. A elects D as two of three, while C and E elect B as three of five |
| A promotion commits on two voters of four, since those meet every majority | The same: D's two of three replace that entry |

Both also need to know that every voter has durably adopted the membership before. That would be two more rules, for two failures within one message's delay, which either node's return ends.
Even a safe rule would only move the window: if the same two nodes fail just before the promotion is proposed, two of four voters are left, and nothing can help.
The simulator's check of a bare majority excuses exactly this case, since seed 1315 came to meet it.
