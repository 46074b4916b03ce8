# A sole voter served from an old disk, although its settings named other members

**Found by** a tester of the known bugs: `once-alone-boots-first-3` and `-5`, `clones-volume-relaxed` and `clones-volume-strict-boots-first`.

**How it showed.** After a power cut, one node booted five seconds before the others. Its disk was from when it had been alone, or from a clone that had removed the others. It sold a sold slot after 1.7 s.

**Cause.** A sole voter is its own quorum, and only listened for 1.5 s. After that, and always in relaxed mode, it ignored the members that its disk took for removed.

**Fix.** A rebooted sole voter waits until every other node in its settings or its membership has answered, and shown no later membership. It believes their testimony in both modes. After it has begun to serve, it still believes one that takes itself for a voter.
[Decision 200](../decisions/200-evidence-makes-a-node-wait.md) has the options and the cost.

**Tests.** The simulator's `a_disk_that_was_once_alone_waits_for_the_members_in_its_settings` fails with the mutant `SoleVoterAsksNobody`. `a_relaxed_sole_voter_that_boots_on_a_copy_believes_a_former_member` was an expected failure. The model has no settings, and cannot express this.

**What failed.** The first version also awaited removed seats that nobody dials any more, because their name may be needed again. Random seeds showed such a cluster waiting for ever.
