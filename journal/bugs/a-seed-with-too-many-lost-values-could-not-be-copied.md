# A seed that had lost over a million values could not be copied

**Found by** a tester of the operator's tools.

**How it showed** The last disk had lost 1.1 million values. `recover` named them, but the new cluster of three never served. Its other members logged `too many values are lost`, and began again.

**Cause** A rescue records any number of lost values. A transfer or a backup stopped at 1,048,576, which is the limit on what reads and repairs record.

**Fix** A transfer records every hole that it writes.

**Test** `a_seed_can_be_copied_however_many_values_it_has_lost` was seen to fail without the fix. In the store's tests that limit is 8,192.

**Cost** A receiver needs memory for each missing value, as the seed does. We calculate about 100 bytes each, which `--memory-limit` does not count.

## One more bad value then stopped backups

**Found by** a tester of the fixes.

**How it showed** On such a node, one bit flipped in another value. Its reads answered `UNAVAILABLE` for good, and a backup failed without naming the key.

**Cause** The values that the node had begun with used up the limit, so the new one was never recorded as lost.

**Fix** The limit leaves out the missing values that a database was opened or copied with.

**Test** `holes_do_not_count_towards_the_limit_on_missing_values` was seen to fail without the fix.

**Cost** Each start allows another 1,048,576 missing values, with the memory for them.
