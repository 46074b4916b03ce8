# One fault while a seed was being copied left the new cluster stuck

**Found by** a tester of the operator's tools. Neither case loses a write.

| Case | Cause | Fix |
|---|---|---|
| `restored-cluster-shrinks-and-never-serves` | The cluster waited for a majority of its first seats, although most had been removed. | A removal lowers that number. `a_seeded_cluster_that_shrinks_waits_only_for_a_majority_of_the_rest` tests it. |
| `restored-cluster-stuck-by-one-lost-disk` | The first learner to catch up is promoted at once, and two voters need both disks. | Nobody is promoted until enough learners for a majority have caught up, so two voters last only for a few commits. Until then the seed is the only donor. `a_cluster_comes_of_a_seed_although_its_first_copy_is_lost` fails with the mutant `PromoteBeforeMajorityHasSeed`. |

The first case does not reach that fix on real processes. In its one run since, `member remove` timed out while the cluster was not yet established, which the case takes for a refusal. We have not traced why.
