# Replies were made faster than they were charged, or were never refused

**Found by** the testers of the core and of heavy use. The writes were found by a developer, in reading.

**How it showed.** A burst of reads of a recent value took a node of 2 GiB to 3.1 GiB. 1,000 stalled `Observe` calls took one of 256 MiB to 1,001 MiB, and a burst of `Leader` calls to 561 MiB. 12,000 small transactions whose replies nobody read were all answered, with 28 KB each.

**Cause.** The driver answered every read that one confirmation released before any reply was charged. The election's calls overdrew the budget. A write that had been queued was made however many replies its client had left unread.

**Fix.** The driver makes 8 MiB of replies that are not yet charged, and leaves further reads to the workers. Each of those waits after 128 KiB. `Leader` is refused like any read. `Observe` drops a row that it has no room for, waits in line, and reads it again. A write begins only while its connection's unread replies are within its share.

**Tests.** `a_burst_of_reads_of_a_recent_value_stays_within_the_memory_limit`, `the_value_of_a_leader_is_sent_to_no_more_callers_than_there_is_memory_for` and `small_writes_whose_replies_nobody_reads_stay_within_the_memory_limit`. In the first three cases, the nodes now take 407, 49 and 55 MiB. Each test of the real program was written after the fix, and was seen to fail on version 0.1.

**Cost.** In such a burst, a read of a recent value takes the way through a worker. The writes that are under way can still overdraw the pool of calls.

## Replies that were delivered one by one

**Found by** the outside check, in which `burst-of-gets-of-a-recent-value` once took a node of 256 MiB to 283 MiB. Version 0.1 has it too.

**Cause.** A worker waited only after a batch of over 128 KiB. But a read that takes over 100 µs is delivered at once, so replies of 120 KB went alone, and no worker ever waited.
That needs a busy machine, or a value that is read from its file: `burst-of-gets-of-a-stored-value` took 281, 373 and 406 MiB in three runs.

**Fix.** Each pool of workers counts its replies until they are charged or refused. Beyond 4 MiB, a worker waits after any batch of over 4 KiB.

**Tests.** That case, and `a_thread_waits_once_replies_that_were_delivered_one_by_one_add_up`.

**Cost.** One allocation and two atomic operations for each such batch, which we did not measure.
