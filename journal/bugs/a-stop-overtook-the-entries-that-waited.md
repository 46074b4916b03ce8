# A clean stop overtook the entries that waited to be applied

**How it showed.** On a busy machine, `a_recovery_joins_no_state_to_the_log_of_another_cluster` failed once. A node had answered five writes and stopped cleanly, and its state had 3 of its 7 entries.

**Cause.** A write is answered before the store has it. A stopping node hands its last batch to the apply thread, but that thread takes commands before entries. If it had no core in between, it took its last snapshot without them. The log had them, so nothing was lost unless the log was too. The order was not new.

**Fix.** The thread applies one more batch, of up to 4 MiB, before its last snapshot. It leaves out entries that the log lacks, and applies nothing if compaction is behind, so a backlog still does not delay a stop.

**Test.** `stopping_saves_the_entries_that_wait_as_far_as_the_log_has_them`.
