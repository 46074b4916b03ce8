# A hung disk, or a failed vote log, kept its lease

**Found by** a tester of the libraries.

**How it showed** A member's disk hung for 36 s. A copy of its volume sat out, and acknowledged a sale. The original woke, counted in full, and overwrote that sale. In a second case one fsync of a shared log's `votes/` failed, and the stopped group still counted as running.

**Cause** The heartbeat proved only that the syncer's thread ran. In strict mode the writer's thread has the fsync. And the stream's heartbeat knew nothing of the vote log.

**Fix** Each log notes since when operations have waited with none becoming durable, and a log that has failed waits for ever. A lease is renewed only up to that moment, and a shared log's lease depends on both of its logs. A group's close records that moment too.
A disk that refuses a write for lack of space has answered, so a full disk ends no lease. An idle log with a lease reads one block past the page cache before each renewal. An fsync of a clean file would not reach the disk, and a write would wear it.

**Tests** `a_busy_or_idle_log_keeps_its_lease_and_one_whose_disk_hangs_does_not`, `the_time_for_which_the_disk_has_hung_counts_as_part_of_the_stop`, `an_idle_log_does_not_renew_its_lease_on_a_disk_that_fails_its_reads`, `lease_lapses_while_either_log_hangs` and `group_counts_as_stopped_since_the_vote_log_failed`. The cases are `library-hung-disk-keeps-its-lease` and `shared-log-keeps-a-lease-after-a-failed-vote-log`.

**Cost** One more lock for each operation, and up to three readings of the clock for each fsync. An idle log reads 4 KiB each second. A member whose disk hangs for 30 s now stops, as the manual said.
