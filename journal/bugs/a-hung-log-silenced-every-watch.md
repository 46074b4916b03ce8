# One read of a hung log silenced every watch of a node

**Cases.** `hung-log-silences-watches`.

**How it showed.** A client started a watch from an old revision just as a follower's log disk hung. Another client's watch there, which required a leader, was
open and silent 30 s after a sale.

**Cause.** All streams share one thread, and read the log on it. While that read hung, no stream could be told to go elsewhere.

**Fix.** The log is read on other threads: one for recent entries, and one for watchers that catch up. A stream that waits for a read ends with `UNAVAILABLE` as soon as the node refuses watchers, and
after 15 s in any case, since a single bad sector can hang a read while the log goes on writing. A reviewer found that the first version asked for memory only before
that wait, so that 1,600 streams took 650 MiB. A stream now asks again after it.

**Tests.** `a_read_that_hangs_ends_the_streams_that_wait_for_it_and_takes_only_one_thread` fails if the read runs on the caller's thread. Only the case covers the whole path.
`bad_input::many_watch_streams_that_nobody_reads_stay_within_the_memory_limit` fails with the first version.

**Cost.** A node with watchers has up to two more threads, and each read of the log crosses to it and back. That was not measured.
