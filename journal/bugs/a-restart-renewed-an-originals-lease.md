# One restart gave a cut-off original five more minutes

**Found by** a tester of [the lease that ends while a process runs](a-hung-original-woke-with-its-lease.md).

**How it showed** A start was killed just after it had opened the log, or a frozen process was stopped as it woke. The node later counted in full beside its adopted copy, and sold a slot again.

**Cause** Opening the log renews the runtime directory at once, and the age of the lease was saved only by a later tick. After a pause, old statuses also passed for fresh ones.

**Fix** The first save of a start has the length of the stop. A process that wakes saves since when it has heard no majority at its first reading of the clock, and an answer's age is measured by that clock.

**Tests** The three cases of `renewed_leases.py`, `an_original_whose_starts_are_killed_counts_as_rebooted` and `an_original_that_is_restarted_as_it_wakes_counts_as_rebooted`.

**Cost** None. The same tester showed that a sole voter's log lapsed without need, and that a node which waited for room said that it was starting again. A sole voter now releases its log's lease, and a full or hung disk is named first.
