# A restored lease showed its old time

**Found by** the tester of the operator's tools: `restored-lease-shows-its-old-time`. Version 0.1 has the bug too.

**How it showed** A backup had a lease of 20 s with 3 s left. The restored cluster's first answer to `LeaseTimeToLive` was 3 s, and a second later it was 18 s. The lease did not end early.

**Cause** A loss of writes restarts every lease, but the clock's row says so only after the leader's first advance. Writes were told of the loss in their context, and reads were not.

**Fix** Reads get the same context. If the row has yet to note the last loss, `LeaseTimeToLive` counts the lease as restarted, as any command that could end it does. This covers recoveries and relaxed losses too.

**Test** `the_first_answer_after_a_loss_shows_that_the_lease_has_restarted`. The simulator's checker had required the old answer, and now also takes the one that a reported loss gives.

**Cost** None.
