# A past read was called "compacted" while the member that had it was down

**Found by** the tester of the core, in `past-read-is-compacted-for-a-moment`.

**How it showed** Two of three nodes had just fetched their states, and the third restarted. A revision that was seconds old was "compacted", and readable again once that node was back.

**Cause** A node asked only the members that it was connected to, and took silence for a refusal.

**Fix** Such a read now fails with `UNAVAILABLE`. Doing that always would hide every true compaction while any member is down, and clients would never list again.
So a node still says "compacted" if its own marks of time show that the revision is older than the retention.

**Test** `a_recent_revision_is_not_called_compacted_while_the_member_that_has_it_is_down`, which failed before the fix.

**Cost** A fetched, restored or repaired state has no such marks for ten minutes. While a member is down, that node then says `UNAVAILABLE` of expired revisions too, unless a `Compact` covers them.
