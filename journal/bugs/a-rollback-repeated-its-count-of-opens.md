# A rolled-back follower was confirmed without a write that it had acknowledged

**Cases** None. A review of [decision 70](../decisions/070-unconfirmed-voters.md) found it.

**How it showed** C restarted, acknowledged a write, and booted on a snapshot from just before that restart. The leader confirmed it
without that write, and C later elected a leader with two voters that lacked it. After two restarts and a rollback, a peer instead
dropped all of C's messages as old, and no leader was elected.

**Cause** The leader knew a restart by the disk's count of opens, which a rollback repeats. And a witness recorded a new process only
once its commit index was back, so it had nothing with which to expose the disk.

**Fix** The leader also forgets a follower's progress when a status shows a new process. A witness records every sound start at once.

**Tests** `a_follower_that_repeats_its_count_of_opens_is_not_confirmed_without_a_write`, which was seen to fail with the mutant
`IgnoreNewProcess`. That undoes both changes, and neither has a test of its own. The model has no processes.

**Cost** One more probe of a follower that has restarted.
