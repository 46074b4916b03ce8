# A flush waited on the time of day

**How it showed.** If the clock was set back while RocksDB wrote a table, that flush hung for as long as the step. The node took no writes,
blamed its disk, and needed 45 s to stop. Members usually share a time server, so one step could stop a cluster.

**Cause.** RocksDB's rate limiter waits for its next refill on a condition variable, until an absolute `CLOCK_REALTIME`.

**Fix.** RocksDB asks a closure of ours before each piece that it writes (`store/src/rocks/write_hook.rs`). The closure sleeps on the monotonic clock,
by much the same policy as before (`rocks/pace.rs`): 32 MiB/s at rest, and 5% more every 100 ms while RocksDB uses it.

| Other option | Why not |
|---|---|
| No pacing | A flush's burst would queue ahead of the log's fsyncs |
| Sleeping in a listener or a compaction filter | The C API has no callback for a file's writes, and a flush calls no filter |
| Replacing `pthread_cond_timedwait` in the program | It would change every library's waits |

None of those was built. We read RocksDB's other timed waits. They belong to its timer for statistics, which a close signals, and to features that the store does not use:
the pacing of deletions, recovery from errors, and waits with a timeout.

**Tests.** The case `clock-steps-back-in-a-flush`, and `every_byte_of_a_flush_passes_the_hook_in_pieces_and_the_hook_ends_with_the_database`.

**Cost.** 45 lines of C++, because the C API cannot define a limiter. They must be compiled with RocksDB's own flags.
