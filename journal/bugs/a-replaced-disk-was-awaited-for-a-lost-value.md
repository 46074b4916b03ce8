# A rebuild waited for the very disk that it was replacing

**Cases** `rebuild-past-lost-value`.

**How it showed** One of three disks was replaced while one value was corrupt on both others. The new disk did not catch up until that key was overwritten.

**Cause** A value is lost only once every member has answered. The old disk stays a member until its successor has caught up, and can never answer.

**Fix** A member that answers at its address with another disk counts as having no copy. It is still asked at each retry, in case the old disk returns.

**Tests** `a_value_that_both_other_members_have_lost_holds_up_no_replaced_disk` was seen to fail without the fix.

**Cost** None.
