# A pause of every node passes for a surge (open)

**How it shows** All five processes were frozen for 1 s under a steady 40,000 small writes/s. Afterwards they refused 11,456 writes with "too many requests; not applied",
although the cluster has several times that capacity. That is one run. At 10,000 writes/s none was refused. Nor was any at 40,000 when every disk hung for 1 s, or one follower was frozen for 2 s.

**Cause** This is inferred, and shown only in the model of the test. A node counts a write when its driver takes it. The writes that waited in the sockets then arrive at
several times the usual rate for over 0.2 s, which is what [the manual](../../docs/etcd-api.md#overload) calls a surge.

**Fix** None yet. The time for which the process stood still could count towards the time over which a surge's rate is judged. Until then, resend after a pause. No refused write is applied.

**Tests** `the_writes_that_waited_in_the_sockets_during_a_pause_are_no_surge` in `crates/core/src/admission/overload/tests.rs`, which is expected to fail.
