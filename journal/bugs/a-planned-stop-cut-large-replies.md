# A planned stop cut large replies

**Found by** the tester of the core, after version 0.1.

**How it showed.** After SIGTERM, a client that was still reading 12 MB of previous values, or a range of 48 MiB, had its connection reset after a second. If the leader stopped, a follower's client lost a reply of 1.35 MB. The deletes had happened.

**Cause.** A stopping node waited only for the calls that its core had yet to answer for its own clients. It did not wait for replies that were being sent, to a client or in parts to a follower.
It also gave up at once if it knew no leader for a moment.

**Fix.** It now waits for those too, within the same 5.1 s. A connection counts while it has streams, or while the kernel holds much that is unsent. It then stays open until its client closes it,
since a window update to a closed socket makes the kernel drop the rest. A follower waits for up to four election timeouts for a new leader.

At first the connections had their own 5.1 s, and a deposed leader waited too. Two tests in `unanswered.rs` then failed, since a node without a majority kept its clients until their deadlines. The core alone now says how long calls are worth waiting for.

**Tests.** `a_stopping_node_finishes_a_reply_that_its_client_is_slow_to_read`, `a_stopping_leader_waits_for_a_large_reply_to_be_fetched` and `a_stopping_node_waits_for_its_calls_through_an_election` were written first, and failed.
The cases are `stopping-leader-drops-a-large-reply`, `stopping-node-cuts-a-writes-reply` and `stopping-node-cuts-a-long-range`.

**Cost.** A client that has stopped reading holds a stop up for about 6 s, and not 1 s.
