# A vote outlived the rollback of its disk

**Case.** The simulator's `a_vote_does_not_outlive_the_rollback_of_its_disk`.

**Found by** a review of the cases that had been listed as undetectable.

**How it showed.** We had listed this as undetectable, and a reviewer showed that it is not. C votes for D, and boots on a snapshot from before that vote. The old leader confirms it, and it helps to commit a sale.
E's late vote then elects D without that sale. So one disk lost an acknowledged write.

**Cause.** A candidate counted votes that had never all stood at one moment.

**Fix.** Once it has enough votes, a candidate asks each voter whether its vote still stands. Only the answers count. A disk that is rolled back after that finds the later term on some voter that it needs for its confirmation.
A single vote needs no recount, because the candidate is then that voter.

**Tests.** That scenario, and the model's `no_vote_outlives_the_rollback_of_its_disk`. Both fail with the mutant `NoRecount`.

**Cost.** An election that needs more than one other vote takes one more round trip, without an fsync. There are two new messages.
