# A node said that it was ready while no write could succeed

**Cases.** `ready-while-logs-hang` and `ready-while-mute`.

**How it showed.** With a majority's logs hung, every write failed for 25 s, and every `/readyz` was 200. So it was on a follower whose own connections to its
peers were dropped. A node that could not finish an election or a join said "no action is needed" for ever.

**Cause.** Readiness asked only whether the node had a leader and a state that moved. Heartbeats need no fsync, and no answer.

**Fix.** A node [is not ready](../operating-details.md#a-node-that-makes-no-progress) once its log, its exchange with the leader or its commit index has stood still for
16 election timeouts while it should have moved. After as long in waits that should end by themselves, it stops reassuring the operator. This only reports, and decides nothing.

**Tests.** The simulator's `no_node_is_ready_while_the_logs_of_a_majority_hang` and `a_follower_whose_own_messages_are_lost_is_not_ready` fail without the fix.
`a_node_says_that_no_action_is_needed_only_for_some_seconds_until_it_has_been_ready` tests new code, and `nodes_stay_ready_while_they_are_idle_or_far_away_or_sync_slowly`
guards against false alarms.

An [earlier check](../runs/check-of-the-safety-fixes.md) once saw `/readyz` at 200 while no disk had any space and a delete timed out. We could not repeat that: when the first delete
timed out, every node said that it had run out of space. `no_node_is_ready_once_full_disks_have_stopped_even_the_deletes` in `cli/tests/e2e/full_disk.rs` keeps that so.

**Cost.** While nothing commits, a load balancer takes every node out, although they could still serve reads.
