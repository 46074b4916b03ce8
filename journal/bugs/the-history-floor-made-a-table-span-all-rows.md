# The history floor made a table without rows span them all

**How it showed.** `a_recovered_state_that_has_lost_its_latest_membership_is_not_taken_for_another_clusters` began to fail when history was merged. It damages a table that has no rows, and `recover` then named a missing span "from the first key through the last key". Nothing was lost, but the operator had to accept that any sale might be.

**Cause.** A rescue knows only the first and the last key of an unreadable table. Every start writes the history floor, whose key `c` sorted before the rows, and the progress, which sorts after them.

**Fix.** The floor's key is `q`. No released state has `c`. The test is unchanged.

**What remains.** The record `a`, which says how far undo records have expired, still sorts before the rows. It can widen a span in the same way, as blob tombstones always could.
