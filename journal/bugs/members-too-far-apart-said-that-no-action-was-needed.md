# Members that were too far apart said that no action was needed

**Cases** `far-elections-160`, which is still open.

**Found by** a tester of elections.

**How it showed** With round trips of 320 ms and the default election timeout of 300 ms, one leader followed another and no write succeeded. A quarter of the readiness checks passed,
and the others said "no action is needed" for as long as we watched. From 400 ms on, nodes also said that their peers were silent, and pointed to the recovery from a disaster.

**Cause** A leader steps down if no majority has answered it within one election timeout. [Operating](../../docs/operating.md) asks for a timeout above ten round trips, but no status named
that setting. And a node began to count its time without progress anew under each leader, so the count never reached its limit.

**Fix** The time without a commit is counted across leaders, from the start of a term. After 16 election timeouts the node is not ready until something commits. The reasons that it can then give name `--election-timeout`.

**Tests** The simulator's `nodes_that_are_too_far_apart_for_their_election_timeout_say_so`, which fails with the new words and the old count.

**Cost** After an outage of over 16 election timeouts, a node is ready only at the new leader's first commit, which is about one round trip and a write later.

## What is still open

Such a cluster still needs the operator to raise the timeout. With 3.2 s, three members that were 320 ms apart elected a leader and took writes. `far-elections-160` keeps the default, and so is expected to fail.
We did not let a new leader wait longer. That would only move the limit to about 400 ms, where statuses become too old to count.
