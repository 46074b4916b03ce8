# Members ignored the members that were added after them

**Cases** `rollback-to-sole-again`, `rollback-to-sole-founder`, `rollback-before-growth`, `added-while-away`.

**How it showed** One node that was rolled back to when it was alone led a second cluster, and sold slots twice while the real
cluster called it. A node that was away while two members were added never made a majority with them, and they said that no action was needed.

**Cause** A member believed an outsider only if that was on its command line, or if it was the sole member and had never known the name.
And a sole member elected itself before anybody could call.

**Fix** After a reboot, a node listens for 1.5 s. A node that may be behind believes a caller whose later membership seats both of them.
It may be behind if it hears of no leader, and has no quorum or is still listening. A name on the command line gets no other trust any more.

**Tests** In the simulator, `a_node_that_is_rolled_back_to_when_it_was_alone_leads_no_second_cluster` and
`a_voter_that_was_away_makes_a_majority_with_two_that_were_added_meanwhile`. They were seen to fail with the mutants `ServeWithoutListening`
and `IgnoreLaterMembers`, which undo the fix. `a_follower_of_a_live_leader_never_believes_an_outsider` guards the limit of the rule. The model has no part in this.

**Cost** Availability: a cluster serves 1.5 s later after a power cut on every node. Security: a removed member with a valid certificate can
mislead a node that may be behind, even if it is on no command line.
