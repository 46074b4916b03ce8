# Members that were too far apart said that no action was needed

**Cases** `far-elections-160`.

**Found by** a tester of elections.

**How it showed** With round trips of 320 ms and the default election timeout of 300 ms, one leader followed another and no write succeeded. A quarter of the readiness checks passed,
and the others said "no action is needed" for as long as we watched. From 400 ms on, nodes also said that their peers were silent, and pointed to the recovery from a disaster.

**Cause** A leader steps down if no majority has answered it within one election timeout. [Operating](../../docs/operating.md) asks for a timeout above ten round trips, but no status named
that setting. And a node began to count its time without progress anew under each leader, so the count never reached its limit.

**Fix** The time without a commit is counted across leaders, from the start of a term. After 16 election timeouts the node is not ready until something commits. The reasons that it can then give name `--election-timeout`.

**Tests** The simulator's `nodes_that_are_too_far_apart_for_their_election_timeout_say_so`, which fails with the new words and the old count.

**Cost** After an outage of over 16 election timeouts, a node is ready only at the new leader's first commit, which is about one round trip and a write later.

## They now serve

A node that has lacked a leader, and finds a majority's echoes an election timeout old, counts only every second tick (`agreement/distance.rs`). That doubles all its timeouts together,
including the age at which a status stops counting. A longer wait for a new leader alone would only have moved the limit to about 400 ms.
The limit is now 600 ms by default, and beyond it the status gives the same advice as before. The factor stays at two, so that a node which has not doubled its own still hears enough heartbeats and statuses.

`nodes_whose_round_trip_is_somewhat_over_their_election_timeout_serve` has the distance at which the test above used to require the advice. That test now has twice its distances.
