# A leader that could not commit kept its seat

**Cases** None. A review of [decision 70](../decisions/070-unconfirmed-voters.md) found it.

**How it showed** A leader reached only two of its four followers, and one of those rebooted. It committed nothing. The other follower
could reach the remaining two, but refused to vote for them, so a confirmed majority did not serve.

**Cause** raft-rs keeps a leader while any majority answers, and knows nothing of unconfirmed voters.

**Fix** A leader steps down after two election timeouts with a majority that is no quorum.

**Tests** `a_leader_that_cannot_commit_makes_way_for_a_confirmed_majority`, which was seen to fail with the mutant `LeadWithoutQuorum`.

**Cost** Such a cluster now has no leader, and needs an election once one more voter returns.
