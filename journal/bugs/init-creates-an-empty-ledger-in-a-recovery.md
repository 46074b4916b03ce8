# `init` created an empty ledger in the middle of a recovery

**Cases** `init-without-its-seed`, `init-after-rejoin-everywhere`.

**How it showed** The seed's volume was not mounted, or the seed had been emptied along with the others. `init` created an empty cluster
and exited with 0, and a sold slot was sold again. The runbook's "highest term" could then pick a disk of that empty cluster as the next seed.

**Cause** Nothing told `init` that a seed was expected, and a disk that had just set the ledger aside counted as new.

**Fix** `init --from-seed` refuses unless one member is a seed, and the runbook uses it. A plain `init` refuses to create an empty cluster
while any member has data set aside. `recover` names the disk's cluster, and the runbook compares terms only within one.

**Tests** `no_empty_cluster_is_made_while_the_seeds_volume_is_not_mounted` in the simulator, which was seen to fail with the mutant
`InitWithoutSeed`. `data_that_was_set_aside_holds_up_an_empty_cluster_but_not_a_seed` and the end-to-end test
`init_makes_no_empty_cluster_in_the_middle_of_a_recovery` were not run without the fix.

**Cost** An operator who wants to start afresh on a used directory must first move its `aside` directories away. Protocol: one flag in a status, and one in a request.
