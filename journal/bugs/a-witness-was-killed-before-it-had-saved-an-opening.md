# A witness was killed before it had saved an opening

**Case.** `witness-killed-after-catch-up`.

**Found by** a tester of [an earlier fix](a-witness-with-an-empty-log-appends-before-it-compares.md).

**How it showed.** E caught up by a checkpoint while clients wrote, and was killed within a second. Three disks of five were rolled back, led that term again, and trimmed their logs. E took their checkpoint over the only copies of 50 sales, without any alarm.

**Cause.** A node that skips the first entry of a term learns who opened it from the leader's directive. It saved that only within two seconds, and only if it was behind the leader's log.

**Fix.** A node that has been compared with its leader takes the openings of all later terms from each directive, and saves any new one at once. It starts no fetch while that save is under way.

**Tests.** `a_witness_that_is_killed_just_after_a_checkpoint_knows_who_opened_its_term` fails with the mutant `SaveOpeningsLate`. `a_node_that_is_not_behind_saves_the_openings_of_later_terms_at_once` has the other case.

**Cost.** One more save for a node that has missed an election.
