# Under raft-rs, an emptied member passed for a founder

**Found by** a check of the accounts of version 0.1 (`raft-rs-emptied-member-meets-a-new-founder`).

**How it showed** A and B sold a slot before C had any entry. B was emptied and started as new, and B and C sold it again.

**Cause** An election among empty logs needed only a majority. B and C see exactly what two founders of three see, so one of the two must give way.

**Fix** That exception is gone.

**Test** `emptied_member_elects_nobody_with_a_founder_that_has_no_entry`. The outside case now ends at its first step, where two founders elect nobody.

**Cost** A new cluster needs three of three founders, or four of five, or else `Settings::vouch_for_disk`. A program for version 0.1 that starts fewer now waits.

**Looked at again,** because of that cost. The rule stays. To exempt only founders that started as `New` would not help, since the emptied member starts that way too.
Only the host knows the difference, and `vouch_for_disk` is how it says so. CHANGELOG.md has that step, and `bare_majority_of_new_founders_elects_a_leader_if_it_is_vouched_for` tries it.
