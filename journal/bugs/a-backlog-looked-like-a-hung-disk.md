# A node that applied a backlog said that its disk hung

**Found by** [a run at scale](../runs/return-to-a-sparse-state.md#at-2-tb).

**How it showed.** A node applied 100,000 entries/s from its log to a state in memory. In 5 of 17 statuses it said "applying entries hangs. Check its disk", and was not ready.

**Cause.** The store's pressure slows the clients, but not a backlog in the log. That is applied until the memtables are full, and the next batch waits for a flush. A flush took 2 to 4 s, and
a batch was allowed 0.9 s. We inferred this from the statuses, and did not trace it.

**Fix.** While a node catches up from its log and its store reports pressure, a batch may take as long as a snapshot, which is 9.6 s.

We did not make the backlog wait for the pressure to fall. The collector's debt is pressure too, and the watchdog would not see such a wait if it never ended.

**Tests.** `a_backlog_that_has_outrun_the_flushes_may_wait_for_one_without_a_stall` fails without the fix, and `any_other_batch_that_takes_long_is_soon_a_stall` bounds it. We did not repeat the run at 2 TB.

**Cost.** If the state's disk really hangs at such a time, the node notices after 9.6 s instead of 0.9 s. That holds for a leader too, if it is applying from its log.
