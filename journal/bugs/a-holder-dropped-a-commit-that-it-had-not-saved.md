# The last holder dropped a commit that it had not saved

**Found by** the simulator, and on real processes by a tester of the known bugs: `holder-drops-unsaved-commit`.

**How it showed.** Three of five nodes sold 20 slots, and the power failed. Two booted on snapshots, and went on with the other two. The third returned, and let them overwrite the only copy without an alarm.

**Cause.** The commit index was saved only with the identity, every 2.1 s.

**Fix.** Each ack mark carries the commit, and a log that has been idle for a tick writes one more. Version 0.1 ignores the field.
A crash before that mark still looks like a write that never committed. Closing that gap would take a second round of replication before every reply.

**Test.** The scenario of `a_witness_halts_although_it_crashed_before_it_had_saved_its_identity` was an expected failure, and fails with the mutant `ForgetCommitInMark`.

**Cost.** One more fsync after a write that no other follows within 50 ms. No reply waits for it, but the next write may.
