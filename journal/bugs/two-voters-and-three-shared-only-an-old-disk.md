# A quorum of two voters and a quorum of three shared only an old disk

**Cases.** The simulator's `a_deposed_leader_of_two_commits_nothing_without_the_third_that_they_have_promoted` and `a_voter_that_is_being_removed_shares_no_term_with_the_two_that_remain`.

**Found by** a reviewer, whose random faults gave one term two leaders. A developer then gave the model a third election, and it found the lost write.

**How it showed.** A and B promote C. A is elected without knowing that this has committed, and stands still. C elects B, and they acknowledge sales. B boots on a snapshot, and A and B commit other entries in their place.
So one disk lost acknowledged writes. In the other direction, B elects C while C is being removed, is rolled back, and elects A in the same term. Every replacement of a disk in a cluster of three passes through both changes.

**Cause.** Two voters are a quorum after a reboot, since there is no other to ask. [An earlier fix](two-voters-forgot-their-third.md) made an exception for elections while two grow, and another for commits while three shrink. Each left out the other half.
raft-rs also still committed by itself whatever every voter had, which for two voters bypassed our count.

**Fix.** While the log changes two voters into three or three into two, commits, confirmations and elections all need the new voters as well as the old. raft-rs no longer hears of the leader's own log, so it commits nothing.

**Tests.** Those scenarios, and the model's `two_voters_and_three_share_more_than_a_disk_that_is_rolled_back`. They fail with the mutants `CommitWithoutThird`, `ConfirmWithoutThird` and `ElectWithoutPair`.

**Cost.** If one of two voters reboots during a promotion while the third is down, the cluster waits for the third or for `recover --adopt`, even if its leader is still up.
While a removal waits for one of the last two voters, there is no leader. Nothing could commit then before, either.
