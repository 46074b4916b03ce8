# Witnesses gave up the only copies of acknowledged writes

**Cases** `fork-erases-crashed-witness`, `fork-erases-lagging-witness`, `witness-behind-the-log`.

**How it showed** A majority was rolled back, sold the same slots again, and was restarted once. The nodes that held the first sales
returned after a crash, or after the log had been trimmed. They became ready on the false history, and nothing halted or was reported.

**Cause** There were three. A disk compared what a witness remembered only with its latest start, so one restart hid the rollback.
A node forgot at a crash what was committed, so a leader could overwrite it. And a node that was behind the leader's log dropped
its own, and installed a checkpoint, without comparing anything.

**Fix** A disk remembers its last 32 starts, with the id of each process. A witness saves a peer's start at once, and the rest when it
shuts down, and takes no directions from a disk that it can expose. A strict node recalls its saved commit when it starts. A strict
leader sends a node that is behind its log the terms of its committed entries, and a node that finds another term there halts.

**Tests** In `crates/cli/tests/e2e/rollback.rs`: `the_witnesses_recognise_a_rollback_after_the_three_have_gone_on_and_restarted`,
`witnesses_that_have_crashed_halt_and_keep_their_data` and `witnesses_that_are_behind_the_leaders_log_halt_and_keep_their_data`.
Each was seen to fail without the fix. In the simulator, `a_witness_exposes_an_old_copy_that_has_overtaken_it_and_restarted` fails with the
mutant `CompareLatestStart`. The other two rules have no mutant, because the simulator and the model end a run at the fork itself.

**Cost** Protocol: a status carries up to 32 starts. Format: the identity holds those and up to 128 terms, which an earlier build ignores.
