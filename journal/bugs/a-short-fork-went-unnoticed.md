# The last holder of a short fork gave it up unnoticed

**Found by** our own tests. A tester then showed that the last fix had been rejected too soon.

**How it showed** A majority was restored with its memory, sold three slots again, and trimmed its logs. The holder of the first sales had been with them only for a moment, and took their state without an alarm.

**Cause** No hash that either side had kept lay among so few entries.

**Fix** [The members keep one byte of each entry's hash while one of them is away.](../decisions/702-a-byte-of-each-hash.md) That narrows the bug to the cases which the decision lists.

**Tests** `a_witness_that_came_back_for_a_moment_notices_a_short_fork`. `a_witness_notices_a_short_fork_without_the_leaders_trail` is expected to fail.

**Cost** 3.5 GB a day at the peak while a member is away, and 0.3 s before its catch-up.
