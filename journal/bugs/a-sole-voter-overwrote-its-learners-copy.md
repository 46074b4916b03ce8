# A sole voter overwrote the last copy of a write, on its learner

**Found by** the model, and then shown in the simulator.

**How it showed.** The only voter sold a slot, and booted on a snapshot. Its learner had the sale, but had yet to save how far the voter had come. The voter led at once, and overwrote the sale.

**Cause.** Rebooted voters waited only for voters with longer logs, since a learner cannot be elected.

**Fix.** A sole voter also waits for a learner's longer log, and [copies its end](../decisions/250-a-log-grows-without-a-leader.md).

**Test.** `a_sole_voter_that_is_rolled_back_takes_its_last_write_from_its_learner`, and the model's "unseen copy of a sole voter". Both fail with the mutant `IgnoreLongerLearner`.

**Cost.** After a power cut under load, such a cluster may serve 1.2 s later.

The model's other counterexamples lost only entries that the voter had committed alone, and that no other voter had. No rule can keep those.
