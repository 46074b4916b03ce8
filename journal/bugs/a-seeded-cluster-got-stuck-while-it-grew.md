# One fault while a seed was being copied left the new cluster stuck

**Found by** a tester of the operator's tools. Neither case loses a write.

| Case | Cause | Fix |
|---|---|---|
| `restored-cluster-shrinks-and-never-serves` | The cluster waited for a majority of its first seats, although most had been removed. | A removal lowers that number. `a_seeded_cluster_that_shrinks_waits_only_for_a_majority_of_the_rest` tests it. |
| `restored-cluster-stuck-by-one-lost-disk` | The first learner to catch up is promoted at once, and two voters need both disks. | Nobody is promoted until enough learners for a majority have caught up, so two voters last only for a few commits. Until then the seed is the only donor. `a_cluster_comes_of_a_seed_although_its_first_copy_is_lost` fails with the mutant `PromoteBeforeMajorityHasSeed`. |

## `member remove` timed out

**How it showed.** The first case never reached that fix. `member remove` timed out, and the case took that for a refusal.

**Cause.** A change of members first checks its caller's right with a linearizable read. A cluster that waits for copies of its seed serves none.

**Fix.** While the seed is the only voter of such a cluster, it goes by its own policy. No write has been taken, so there is no later one.

**Test.** The case now requires each removal to succeed, and was seen to fail first.

**Cost.** Such a change may first wait 1 s for a majority. Once the seed has promoted a member, and until the cluster serves, a change still needs the operator's certificate.
