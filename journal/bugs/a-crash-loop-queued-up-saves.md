# A member's crash loop held up the others

**Cases.** `loop-0.25-slow-*`.

**Found by** a tester of other fixes.

**How it showed.** One node of five restarted four times a second, and the others' disks took 0.1 s for a write. After the loss of the leader, no write succeeded for 40 s.

**Cause.** A node saves each start of a peer at once. Those saves came faster than the disk took them, and each kept the node from helping to confirm any other peer.
The looping node also campaigned right after each start. That interrupted the others' slower campaigns, and it never lived to finish its own.

**Fix.** One such save is under way at a time, and a node tracks for each peer which start it has saved. A node that starts in the middle of an election lets the others campaign first.

**Tests.** `starts_that_are_witnessed_during_a_save_wait_for_it_and_withdraw_no_other` and `a_node_that_starts_in_the_middle_of_an_election_lets_the_others_campaign_first`.

**Cost.** If all nodes stop during an election, the next begins 0.6 s later.
