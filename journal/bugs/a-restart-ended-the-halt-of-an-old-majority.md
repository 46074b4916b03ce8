# A restart ended the halt of an old majority

**Found by** a tester of the known bugs: `restart-ends-halt-for-renamed-successor`.

**How it showed.** A backup was restored under new names. The old majority met it and halted. Restarted out of its reach, it sold the same slots.

**Cause.** Such a successor looks like a stray rehearsal, and [we had chosen](a-false-successor-halted-a-cluster.md) to let a restart end that kind of halt.

**Fix.** There is one kind of halt for a successor, and only `recover --resume` or that member's removal ends it. A saved halt of the other kind is read as this one.

**Test.** The simulator's `an_old_majority_stays_halted_for_a_successor_that_it_has_met_once` fails with the mutant `RestartEndsHalt`.

**Cost.** After a rehearsal has strayed to a member's address, each halted node needs that command, and not only a restart.
