# A repeated acceptance of a loss hid a rival

**Found by** a tester of the adapters' fixes. It is open.

**How it showed** B accepted a loss, and sold a slot. A was also started with `AcceptLoss`, was killed before it campaigned, and was started that way again. It then sold the slot again, although it could reach B. Under raft-rs, that takes one order of two random numbers.

**Cause** The second start takes the first one's membership and term for those of the old cluster. So A no longer asks B, or takes B for an old member.

**Not fixed** It was found too late to try. A second acceptance could keep a succession that is still pending, unless the member has stopped as replaced.

**Test** The cases in `library_repeated_acceptance.py` are expected to fail.
