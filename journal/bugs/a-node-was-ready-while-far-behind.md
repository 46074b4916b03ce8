# A node said that it was ready while it was far behind

**How it showed.** A follower that had been away for 6 s at 40,000 writes/s was ready within 0.3 s of its start, about 230,000 entries behind. A rolling restart that
waited for `/readyz` therefore stopped members until the majority needed one that was behind. Writes paused for up to 2.9 s, and 125,059 requests failed.

**Cause.** Readiness asked whether a node made progress, and not how far it had to go.

**Fix.** A node is ready only while it is [level with its leader](../decisions/085-readiness-and-stopping.md).

**Tests.** The simulator's `a_restarted_node_passes_calls_on_and_is_not_ready_until_it_has_caught_up_whoever_is_down` and `a_follower_that_falls_far_behind_is_not_ready`.

**Cost.** A rolling restart takes as long as the catch-ups do. It does not end while they are slower than the writes.
