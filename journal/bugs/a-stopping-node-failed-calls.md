# A node that was told to stop failed calls, or paused writes

**How it showed.** A rolling restart at 40,000 writes/s failed thousands of requests. Most were due to [readiness](a-node-was-ready-while-far-behind.md). We found the causes below by reading.

| Cause | Fix | Test |
|---|---|---|
| The load generator learned of a GOAWAY only by failing a request on that connection | A request that its node has not received goes to the next connection | `a_rolling_restart_fails_no_request` |
| Our client took a call that had crossed the server's GOAWAY for one with an unknown outcome | It counts as not sent, and a new connection is tried | `call_that_a_stopping_server_has_not_taken_is_tried_on_a_new_connection` |
| The node gave its open calls 0.5 s, and then answered `UNKNOWN` | While it has a leader, it waits as long as a call may take | `a_stopping_node_finishes_a_slow_write` |
| A leader could hand over to a member that had just stopped, and asked no other | It asks only members that are connected, and asks again | The simulator's `a_stopping_leader_does_not_hand_over_to_a_member_that_has_just_stopped` |

**Cost.** A stop takes up to 4.6 s longer if a call hangs.
