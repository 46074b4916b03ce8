# An old copy of the tail's file opened as clean

**Found by** a tester of the library. Case: `library-old-tail-file`.

**How it showed** A strict log had 20 durable entries. The machine rebooted, and the last segment went back to when it had 10. The verdict was clean.

**Cause** The ack mark lives in the file that it describes ([decision 2](../decisions/002-log-mark.md)), so an old file brings an old mark.

**Fix** Before it reports anything durable, the log also syncs a copy of the mark in the file `mark`. The copy can only raise the mark, so version 0.1 can ignore it.
To write it without an fsync was rejected, since a power cut would take it. To move the mark there altogether would have made version 0.1 misjudge the log after a rollback.

The server turns the copy off. No quorum of it rests on one rebooted disk, and a sole server's rollback is among the faults that nothing detects. A log that waits for one fsync has no copy either.
A rollback of every file still goes unnoticed by the log alone.

**Tests** `an_old_copy_of_the_tail_alone_hides_no_durable_entry_after_a_reboot`. The crash test fails without any one of the three new fsyncs.

**Cost** One more fsync for each batch, which overlaps the segment's. On a very busy machine, the median of 500 lone appends went from 0.84, 1.30 and 1.75 ms to 1.14, 3.04 and 1.88 ms in three pairs of runs.
