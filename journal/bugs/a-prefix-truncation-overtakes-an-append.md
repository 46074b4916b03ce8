# A prefix truncation overtook the append before it

**Cases.** `trim-overtakes-append`.

**How it showed.** A host appended an entry that replaced the older ones, and then truncated those. A power loss kept the truncation
and lost the append, although the log promised to keep operations in order.

**Cause.** The writer passed the request to the allocator at once, which saved the shorter list before the append was synced.

**Fix.** Nothing is removed until all that was submitted before the request is synced. That also holds for a request that only retains
fewer bytes than the one before it, which a first fix missed. One exception remains, and `Op` now states
it: an append that meets a full disk takes its room from a later truncation, since it would otherwise stop the log. That puts no entry
of the server or the adapters at risk, because they truncate only what a snapshot covers, and no truncation overtakes a save.

**Tests.** `a_prefix_truncation_does_not_overtake_an_append`, `a_prefix_truncation_that_retains_less_does_not_overtake_an_append` and
`prefix_truncations_take_effect_although_each_is_replaced_before_its_sync`. All failed without the fix.

**Cost.** Old segments are removed one sync later. No fsync is added.
