# A seed trusted an old log to know of every loss

**Cases.** Simulator seed 710019907, as of the commit "Record that writes which hang on a disk count as a backlog", and `a_state_that_is_ahead_of_an_old_log_makes_a_seed_that_reports_its_void_entries`.

**How it showed.** A relaxed node's log was replaced by an old copy, and its state was made a seed. `possible_loss` missed acknowledged writes that a power cut had taken.

**Cause.** A member was trusted to have noted every loss whose void entries it had stored. But that note is in the log's directory, and the state had applied void entries since the copy.

**Fix.** We deleted that exception. A relaxed seed whose membership is of an earlier term than its last entry reports every revision since that membership, as a backup does.

**Test.** The scenario fails with the mutant `TrustLossesOfLog`.

**Cost.** If a relaxed cluster dies just after an election, its recovery can report more revisions than were lost.

## The fix renumbered too much

**Found by** a tester of this fix (`relaxed-stop-then-recover`). A clean stop hands over leadership, so it usually comes just after an election. `recover` then reported every write of the last leader's term as possibly lost, and gave each a new revision.
The wider report now applies only if the log has not itself stored the later term's entries, and it never moves a revision (`a_relaxed_stop_just_after_an_election_puts_no_committed_write_in_doubt`).
