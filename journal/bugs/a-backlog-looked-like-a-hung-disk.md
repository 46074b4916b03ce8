# A node that applies a backlog says that its disk hangs

**Found by** [a run at scale](../runs/return-to-a-sparse-state.md#at-2-tb).

**How it showed.** A node applied 100,000 entries/s from its log to a state in memory. In 5 of 17 statuses it said "applying entries hangs. Check its disk", and was not ready.

**Cause.** The store's pressure slows the clients, but not a backlog in the log. That is applied until the memtables are full, and the next batch waits for a flush. A flush took 2 to 4 s, and
a batch was allowed 0.9 s. We inferred this from the statuses, and did not trace it.

**What we tried.** We gave such a batch as long as a snapshot, which is 9.6 s. A tester of that fix found it worse than the bug: a node with a slow disk then looked well, won elections, and stopped the cluster for 9.6 s each time. So we undid it.

**Fix.** Such a batch has those 9.6 s only while its node follows another leader. Its time is counted all along, so a node that loses its leader, or is elected, is stalled at its next tick and steps aside.

**Tests.** `a_backlog_that_has_outrun_the_flushes_may_wait_for_one_without_a_stall`, and `a_wait_for_a_snapshot_is_a_stall_as_soon_as_the_node_follows_nobody`.

**Since then.** Those flushes were paced, from 32 MiB/s on. [The scheduler](../decisions/125-one-scheduler-for-the-disk.md) no longer paces the flushes of a node that is behind, or whose memtables are filling up.
That should shorten the wait, but the run has not been repeated, and one flush can still take over 0.9 s on a slow disk.
