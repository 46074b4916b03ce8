# Under the adapters, a replaced majority served again

**Found by** a tester of the library. Cases: `raft-rs-replaced-serves-again`, `openraft-replaced-serves-again` and `raft-rs-two-accepted-losses`.

**How it showed** A accepted a loss. B and C heard of it and stopped. Their supervisors started them while A was out of reach, and they sold A's slot again.
Or A and B both accepted a loss, and both sold the slot, although they could reach each other.

**Cause** The stop was only in memory. And a member that has accepted a loss has no peers, so it spoke to nobody.

**Fix** Both adapters save the stop before they report it, and only `AcceptLoss` opens such a log. Under raft-rs, the new cluster announces itself to the old members at its start, and once in each election timeout.
Of two new clusters, one with writes beats one without, and two with writes both stop. To let the higher generation win was rejected: it is random, so a mistaken second acceptance would stop the cluster in use half of the time.

Under openraft, the gate of a member that accepts a loss asks the old members once, before it campaigns. If one is in another new cluster, it stops as replaced (`of_two_members_that_accept_a_loss_and_can_meet_at_most_one_takes_writes`). Two that accept at the same moment may both stop.

**Still open** A member that gets no answer cannot tell a rival from a dead member, and must serve. An openraft gate does not ask again later, and a store without a gate sends nothing. Under raft-rs, two such members meet [until both have regrown and restarted](a-restart-hid-an-accepted-loss.md).
A loss that was accepted before generations existed is not noticed either, and no fix for that was tried.

**Tests** `old_member_keeps_the_last_copy_whatever_the_new_leader_sends`, `old_member_takes_nothing_from_the_new_leader_although_its_host_checks_nothing` and `of_two_members_that_accept_a_loss_and_then_meet_at_most_one_goes_on`.

**Cost** A host gets messages for members that it has removed. The raft-rs adapter of version 0.1 refuses a replaced member's record as undecodable.
