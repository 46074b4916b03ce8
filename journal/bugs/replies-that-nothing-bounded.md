# Replies were made faster than they were charged, or were never refused

**Found by** the testers of the core and of heavy use. The writes were found by a developer, in reading.

**How it showed.** A burst of reads of a recent value took a node of 2 GiB to 3.1 GiB. 1,000 stalled `Observe` calls took one of 256 MiB to 1,001 MiB, and a burst of `Leader` calls to 561 MiB. 12,000 small transactions whose replies nobody read were all answered, with 28 KB each.

**Cause.** The driver answered every read that one confirmation released before any reply was charged. The election's calls overdrew the budget. A write that had been queued was made however many replies its client had left unread.

**Fix.** The driver makes 8 MiB of replies that are not yet charged, and leaves further reads to the workers. Each of those waits after 128 KiB. `Leader` is refused like any read. `Observe` drops a row that it has no room for, waits in line, and reads it again. A write begins only while its connection's unread replies are within its share.

**Tests.** `a_burst_of_reads_of_a_recent_value_stays_within_the_memory_limit`, `the_value_of_a_leader_is_sent_to_no_more_callers_than_there_is_memory_for` and `small_writes_whose_replies_nobody_reads_stay_within_the_memory_limit`. In the first three cases, the nodes now take 407, 49 and 55 MiB. Each test of the real program was written after the fix, and was seen to fail on version 0.1.

**Cost.** In such a burst, a read of a recent value takes the way through a worker. The writes that are under way can still overdraw the pool of calls.
