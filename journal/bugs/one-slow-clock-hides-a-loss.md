# One slow clock at a second recovery hid lost sales

**Cases** `clock-behind`.

**How it showed** A backup was restored twice, the second time while the seed's clock was an hour behind. The 50 sales of the first
recovered cluster lay outside the reported loss, and one of its nodes then halted the new cluster.

**Cause** A recovered cluster began at the time of day of the one node that `init` called.

**Fix** Every status carries its sender's clock. A cluster is made from a seed only while its members' clocks agree within 60 s, and begins
at the latest of them. If every clock is behind, nothing can tell.

**Tests** `no_cluster_is_made_from_a_seed_while_the_clocks_disagree` in the simulator, which was seen to fail with the mutant `IgnoreClocks`.
`a_recovery_goes_by_the_latest_clock_and_needs_the_others_to_be_near_it` was not run without the fix.

**Cost** Protocol: one number in a status.
