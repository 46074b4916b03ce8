# A clone's volume halted a sound member

**Found by** the outside check: `staging-volume-same-term`.

**How it showed.** A real node booted on the volume of a test cluster that had reached the same term. The leader took the fork for its own, and halted. No write was lost.

**Cause.** The wrong volume gave up its id, and was admitted as a learner with the clone's log. A leader halted for any member's fork within its own term. We did not trace why the case passed on 49a78895, which had that rule too.

**Fix.** If the fork is that of a disk which stands in for a voter's, the leader has committed its side, and the other voters are a majority, then the leader only steps down. That disk is outvoted in the next term, halts, and keeps its data.
The others would have gone on with the same log anyway. With fewer than five voters the leader still halts, because there that stops a cluster whose history is in doubt.

The model needs no change. In it, the two sides of a fork only ignore each other, and no promise rests on a leader's halt.

**Test.** `a_leader_does_not_halt_for_a_fork_that_a_replacement_disk_has_brought_along`, with the mutant `HaltForStandIn`. The case passes again.

**Cost.** One election, as before.
