# The Rust client stayed with nodes that cannot serve

**How it showed.** No answer was wrong, but calls failed while the cluster was healthy.

| The client | What happened |
|---|---|
| Its first two endpoints were removed members, and it did not follow the leader, or the leader was no endpoint | It went back and forth between the two for ever. No call succeeded |
| It did not follow the leader, and its follower was cut off from the other members | Every write failed for 10 s or more |
| Its `timeout` was `Duration::MAX` | Its tasks panicked, and it never connected |
| The nodes had an `election-timeout` of 1 s | A node's "not applied" came after the client's deadline, so the caller was told "outcome unknown" |

**Cause.** A search took the first other endpoint that answered, and a ping counted any answer. Neither asked whether the node could serve.
Only a call limited the timeout, and not the connecting. The node's deadline was 100 ms before the caller's, and a node counts deadlines in ticks, which grow with the election timeout.

**Fix.** A ping and a search send `hasleader`. The client leaves a silent node that has no leader, and only for one that has. If its node is unreachable, any other will do, since serializable reads need no leader.
A search begins after the node in use. The timeout is limited once, to a day. The node's deadline is earlier by a tenth, and by 0.5 s at most.

**Tests.** `buyers::the_client_gets_past_two_nodes_that_refuse_every_call` and `buyers::the_client_leaves_a_follower_that_is_cut_off_from_the_others`, both with a timeout of `Duration::MAX`.
The first fails without the fix. The other three failures were seen with a separate program. The earlier deadline has no test.

**Cost.** A search takes one more round trip. A node has 4.5 s of a call's 5 s, where it had 4.9 s.

**What is left.** Answers to serializable reads hide a node's silence, so such a client leaves a cut-off follower only at its first "unavailable". A field in each response that says whether the node has a leader would mend that.
