# One transaction stalled a node

**Found by** A tester of the core.

**How it showed** A transaction named a range whose start had 1.3 MB, and thousands of keys within it. Without any login, it stopped a node's API thread for 9 s, so that a renewed lease expired. With a put, it deposed the leader.
The cases are `one-transaction-stops-logins-and-renewals` and `one-transaction-deposes-the-leader`.

**Cause** For each span that began within a range, `KeyRanges::insert` copied that range's start twice.

**Fix** The range is extended in place. It costs nothing.

**Test** `a_span_within_a_range_does_not_copy_that_ranges_start`, which failed without the fix.
