# A large reply was dropped while its parts were still arriving

**Found by** a tester of the consensus core: `hand-over-drops-a-large-reply`. A delete had happened, and its client got `UNKNOWN`.

**Cause.** A follower gave up one election timeout after the sender had ceased to lead.

**Fix.** Each part extends that wait.

**Test.** `a_reply_is_waited_for_while_its_parts_arrive`.
