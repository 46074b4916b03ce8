# A witness without a log had nothing to compare

**Cases.** `witness-without-log` and `witness-without-log-trimmed`.

**Found by** a tester of [an earlier fix](a-witness-with-an-empty-log-appends-before-it-compares.md).

**How it showed.** E had the only copies of 50 sales in its state, and lost its log. Two disks of five were rolled back, and led E's last term again. E applied their entries, or took their checkpoint without any alarm.

**Cause.** The record of who opened each term is kept with the log. Where one side has none, the terms count as the same.

**Fix.** The state keeps the hash of the entry that opened its last term. A node whose state is ahead of its log takes that into its record.

**Test.** `a_witness_that_has_lost_its_log_halts_although_the_others_have_repeated_its_term` fails with the mutant `ForgetOpeningWithLog`.

**Cost.** One more record in the state, which earlier builds ignore. A state has none until the first election after its upgrade.
