# Three statuses gave wrong advice

Nothing was lost, and no node was held up. Each status named a cause that the node had not checked.

**Found by** testers of other fixes, and the outside check.

| The node | It said | Cause | It now |
|---|---|---|---|
| A leader that cannot read an entry, while every voter is up | "Bring back the other voters" | The text was fixed | Names the voters that are absent. If none is, it says to check its disk |
| A follower that catches up at a low `--background-rate` (`throttled-catch-up`) | To look for members whose logs hang | It did not ask whether the leader had committed more | Says that it lags, and names that flag |
| A sound node just after a power cut | For one poll, "this node is not a member", and to stop it | A peer was still connected to its old process, and refused the new one until it had dialled again | Says so only once one member has gone on refusing it for five election timeouts |

**Tests.** Each was seen to fail without its fix.

- `a_leader_keeps_the_only_copies_behind_an_entry_that_it_cannot_read` and `a_relaxed_leader_keeps_the_last_copies_that_a_power_cut_has_left`
- `a_follower_that_lags_behind_what_has_committed_does_not_blame_hung_logs`
- `a_node_is_told_that_it_is_no_member_only_once_a_peer_has_gone_on_refusing_it`

**Cost.** A real copy, or a member that was moved while it was down, learns why it is refused 1.5 s later by default. Until then it says that no majority answers.
