# A stopping node made etcd's Go client apply a write twice

**Cases.** `failed-disk-doubles-write`, `stop-doubles-write`.

**How it showed.** `etcdctl put` printed `OK`, and the key's version was 2, in 6 tries of 6. One failed fsync or one SIGTERM was enough.

**Cause.** When the driver ended, its open calls were dropped. h2 resets such a stream with `CANCEL`, which the Go client takes for the
timeout of one attempt. It then sends even a write again. Changes of members had the same fault.

**Fix.** A call that is dropped sends a status: `UNKNOWN` once it may take effect, and `UNAVAILABLE` before. That covers every way in which
the driver can end. The threads that serve connections now outlive the driver, so that the status is really sent.

**Tests.** `crates/cli/tests/e2e/unanswered.rs` ends etcdctl's calls in every way that we found, and counts how often it sent the write.
The three tests of a stop and a failed log fail without the fix. The others pass either way: a kill, a connection that moves between threads,
a GOAWAY for an error, the closing of a greedy connection, and a refused stream. A panic has
`a_write_that_is_dropped_by_a_panic_has_an_unknown_outcome`. A restart in place ends the driver as a failed log does, and has no test of its own.

**Cost.** A stop or a restart in place takes up to 0.5 s longer if some client ignores the request to leave.
