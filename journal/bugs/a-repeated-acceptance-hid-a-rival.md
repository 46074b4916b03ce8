# A repeated acceptance of a loss hid a rival

**Found by** a tester of the adapters' fixes.

**How it showed** B accepted a loss, and sold a slot. A was also started with `AcceptLoss`, was killed before it campaigned, and was started that way again. It then sold the slot again, although it could reach B. Under raft-rs, that takes one order of two random numbers.

**Cause** The second start takes the first one's membership and term for those of the old cluster. So A no longer asks B, or takes B for an old member.

**Fix** A second acceptance [keeps the old cluster's term and members](../decisions/391-an-accepted-loss-waits-for-the-old-members.md) while the first has no write.

**Tests** `repeated_acceptance_does_not_stop_a_rival_that_has_writes` and `member_stops_at_a_rival_that_serves_however_its_acceptance_was_interrupted`, and the cases in `library_repeated_acceptance.py`.

**Cost** The raft-rs record of a replaced member begins with `raft-rsS` if it has more to keep. Earlier versions refuse it as undecodable.
