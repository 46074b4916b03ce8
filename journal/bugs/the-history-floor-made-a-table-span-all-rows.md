# The history floor made a table without rows span them all

**How it showed.** `a_recovered_state_that_has_lost_its_latest_membership_is_not_taken_for_another_clusters` began to fail when history was merged. It damages a table that has no rows, and `recover` then named a missing span "from the first key through the last key". Nothing was lost, but the operator had to accept that any sale might be.

**Cause.** A rescue knows only the first and the last key of an unreadable table. Every start writes the history floor, whose key `c` sorted before the rows, and the progress, which sorts after them.

**Fix.** The floor's key is `q`. No released state has `c`. The test is unchanged.

## Again, with other records

The record `a`, blob tombstones and the sign of users sort before the rows too, and the counts sort after the clears. So an idle node's table still spanned all keys. A developer knew this from reading.

**Fix.** Moving more keys would change the format. A flush that changes no key now ends with the deletion of a highest key, which names what kinds of rows it has. The MANIFEST records that as the table's last key,
and its sequence numbers show whether a compaction has mixed it with others. Version 0.1 sees only a deletion of nothing.

**Test.** `a_lost_table_that_changed_no_key_leaves_no_span` was seen to fail first.

**Cost.** One record in such a table. Nothing can say what an unreadable table of version 0.1 held.
