# A seed that had lost over a million values could not be copied

**Found by** a tester of the operator's tools.

**How it showed** The last disk had lost 1.1 million values. `recover` named them, but the new cluster of three never served. Its other members logged `too many values are lost`, and began again.

**Cause** A rescue records any number of lost values. A transfer or a backup stopped at 1,048,576, which is the limit on what reads and repairs record.

**Fix** A transfer records every hole that it writes.

**Test** `a_seed_can_be_copied_however_many_values_it_has_lost` was seen to fail without the fix. In the store's tests that limit is 8,192.

**Cost** A receiver needs memory for each missing value, as the seed does. We calculate about 100 bytes each, which `--memory-limit` does not count.

## What is still open

A tester of the fix recovered a node with 1.1 million lost values, and then flipped a bit in one more. That key answered `UNAVAILABLE` and not `DATA_LOSS`, and `backup` failed without naming it, until the key was put again.
The holes count towards the limit on what reads and repairs record, so that value is never called lost. By the code, a transfer from that node fails too. No fix was tried, and no test shows it.
