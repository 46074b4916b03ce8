# A member with a failed state held up the repair of its only donor

**Cases** None.

**Found by** a developer.

**How it showed** The only sound state had a damaged slot. Another member had applied as much, but had a corrupt table. That member never got a state: its donor said `it cannot list its values`.

**Cause** The donor asks every member for a list of its slots. That member could not read its tombstones, and gave no answer, so the donor waited for it.

**Fix** It answers that it has no list, as a failed member that is behind already did.

**Tests** `the_only_donor_repairs_a_slot_although_the_others_have_failed_and_are_level` was seen to fail without the fix.

**Cost** None.
