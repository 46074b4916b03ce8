# A removed member could give a node a false membership

**How it showed** A node without a leader took up any later membership that seated both it and the caller. In the model, the two then elect a leader that lacks an acknowledged write.

**Cause** A removed member looks just like one that was added again while the node was away.

**Fix** [One outsider's word is not enough](../decisions/073-one-outsider-is-not-enough.md).

**Tests** `a_node_that_is_cut_off_takes_no_membership_from_a_removed_member_that_lies` in the simulator, and `a_removed_member_that_lies_misleads_nobody` in the model. Both fail with the mutant `BelieveOneOutsider`.

**Cost** A node that has missed the addition of the only other member that is up waits for a second one, or for the operator.
