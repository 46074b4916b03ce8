# A fault during a promotion holds up an election

**This is open.** Neither case loses a write or gives a wrong answer.

**Cases.** Simulator seeds 601057951 and 615572281, as of the commit "Take no late message for lost time after a reboot either". Each has a scenario that is expected to fail.

| Scenario | How it shows | Cause | The way out |
|---|---|---|---|
| `a_majority_serves_although_it_has_yet_to_learn_of_a_promotion` | A fifth voter's promotion commits, and two of the first four then fail. Three of five are up, and elect nobody. | A membership takes effect on a node when that node knows it to be committed. None of the three does, so they need three of the first four. The operator has not yet been told that the promotion succeeded. | Bring back either node. |
| `two_voters_elect_a_leader_although_their_third_holds_more` | Two voters are promoting a third, and one reboots. The third holds an entry that neither of them does. All are up, and elect nobody. | That looks like [a rollback of the leader](two-voters-forgot-their-third.md), so the two wait. The third is still a learner, and cannot campaign. | `tidemark recover --adopt`, which the status now also names for a node that is up. |

**What would fix them.** The first needs a membership to count from when it is appended, as in Raft's dissertation. That changes every rule about quorums. For the second, two voters could take a promotion that both hold for committed,
and need not wait if a confirmed one lacks it. Neither has been tried. The simulator's checks excuse neither seed, so a long soak can fail.
