# The fix for a restored leader's fork brought four bugs

That exchange of questions and answers has since been [replaced](a-fork-went-unnoticed-once-it-had-spread.md).

**Cases.** `fork-erases-former-leader`, `outsider-asks-for-samples`, `crashed-leader-returns-late` and `reboot-without-boot-id`. A reviewer found all four on real processes, in [that fix](a-machine-restored-with-its-memory-loses-writes.md#comparing-the-entries) and in the one for a clone.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| **A sound node removed the last copy of 50 acknowledged sales.** It had led and crashed. A majority was rolled back, and led its term again. | A node took every difference for its own fork. | It is contradicted, so a strict node halts and keeps its data. | `a_node_that_finds_a_fork_of_its_term_halts_and_keeps_its_entries` |
| A removed member took a node to 3 GB and 2,138 threads, or kept a former leader out. | Each of its questions began a read of the log. | Only a member is given a hash. | `a_removed_member_that_names_many_entries_does_not_keep_a_former_leader_out` |
| A restart in a bare majority stopped writes for 0.72 s, and not 0.07 s. | The read began on a runtime that nobody drove until the node was ready, or two election timeouts had passed. | The read starts at once, and its thread posts the result. | `the_log_is_read_before_anyone_drives_the_background_runtime` |
| Where the boot id cannot be read, rebooted nodes ignored each other until their uptime passed the old one. | They waited for an echo that was later than a comparison from the last boot. | A comparison that lies in the future makes a node ignore nobody. | `a_node_that_has_rebooted_without_a_boot_id_ignores_nobody` |

The first two tests fail with their mutants. The model cannot express a fork.

**Cost.** A strict leader that really was restored, and has forked, now waits for an operator. When the leader of a bare majority is killed and restarted under load, writes now stop for 0.13 s (the median of 20).
