# A mend could not cross deleted rows

**Cases** `mend-cannot-cross-deleted-rows`.

**Found by** a tester of the state on disk.

**How it showed** 3,000 keys were deleted, and one bit then flipped on each node, in deleted rows that lay 1,000 keys apart. No live row was damaged, yet no node mended, and the cluster stopped.

**Cause** A page got further only by a live record. So each member began at the last live key, passed over the deletions, and met its own bad block before any record.

**Fix** A page says before which key it is complete. RocksDB's iterator does not say how far it has come, so a member that meets a bad block before any record
searches for the highest upper bound at which the iterator stops in time. The next member goes on from there. This also holds for collected blob tombstones and expired undo records.

**Tests** `members_mend_although_each_has_a_bad_block_among_the_same_deleted_rows`. It first shows that the same members fail with the pages of version 0.1.

**Cost** One more kind of reply, so the fix works only from cluster version 11 on. The search takes about nine bounded scans for each byte of the key, and happens only at a bad block.
