# A sole voter waited for a removed node that could not answer

**Found by** the simulator, with the seeds 5342 and 10000009249. It came with [decision 200](../decisions/200-evidence-makes-a-node-wait.md).

**How it showed.** The only voter rebooted, and asked for a removed node that its settings still named. That node was up, on an empty disk, and never answered.

**Cause.** An empty disk called an unlisted node back only if that had a seat for it.

**Fix.** It also answers a sole voter that has removed its name, at the address on that cluster's record.

**Test.** `a_rebooted_sole_voter_hears_a_removed_node_that_runs_on_an_empty_disk`, which fails with the mutant `EmptyDiskIgnoresSoleVoter`. `sole-voter-asks-an-emptied-founder` has real processes.
