# An old log beside a later state was trusted

**Found by** a tester of the safety rules.

**How it showed** The logs had volumes of their own, which came back from snapshots. Each node made its log follow its state, and served. The sales after the states' last snapshots were sold again, with no alarm.

**Cause** A start took any state that was ahead of its log for a fetched one.

**Fix** After a reboot, a sole voter whose state is ahead of its log is in doubt up to the end of its term. Several voters notice such a rollback only by [their machines' records or the archive](../decisions/701-commits-that-are-known-outside.md).

We first applied the rule to every node, which saved a checkpoint's index as it began to install that. Random seeds then cut the power between the install and that save, and the needless doubt stopped the cluster.
The install would have to wait until the save is durable. That is left to try.

**Tests** `old-log-beside-a-later-state-of-one`, and `a_sole_voter_whose_log_ends_before_its_state_does_not_lead`. The case `-of-three` is expected to fail.

**Cost** None.
