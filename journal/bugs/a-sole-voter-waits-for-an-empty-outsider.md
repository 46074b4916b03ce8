# A rebooted sole voter waits for a removed node that is up, but empty

**This bug is open.** It loses nothing. The labels are model-labelled.

**Found by** the simulator's seeds 10000009249 and 5342. It has not been shown on real processes.

**How it showed** The only voter's settings still named a removed member, which ran on an empty disk. After a reboot, the voter waited for it for good.

**Cause** [The voter awaits every node in its settings](../decisions/200-evidence-makes-a-node-wait.md). An empty disk calls an unlisted node back only if that node's cluster has a seat for it.

**Fix** None has been tried. Calling back any caller would let a rehearsal capture an empty disk, so it needs an answer that commits to nothing.

**Test** `a_rebooted_sole_voter_hears_a_removed_node_that_runs_on_an_empty_disk` is expected to fail.

**The random runs are milder for it.** Their operator now takes that node out of the voter's settings, as the guarantees and the status say. It does so only for an empty non-member that does not list the voter, and the run must then heal.
