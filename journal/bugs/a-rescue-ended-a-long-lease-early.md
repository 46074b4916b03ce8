# A rescue ended a long lease early

**How it showed** A test damaged each block of a table with one lease of a week among leases of a minute. After some rescues that lease had an hour left. Its keys, which were intact, would then have been deleted.

**Cause** [A rescue grants a lease again](a-rescue-left-leases-that-never-ended.md) if only its keys are left. It guessed the TTL from the other leases, although no lease may expire before its TTL.

**Fix** It takes an upper bound instead (`kv/src/commands/lease/repair.rs`). A deadline is one TTL after some time on a clock that began at 0, so it bounds the TTL. Without one, the lease gets the longest TTL that can be granted.

**Test** `the_longest_lease_gets_its_whole_ttl_whichever_block_is_lost`

**Cost** Such a lease lasts as long as the cluster has had leases, or in effect for ever. [The runbook](../../docs/runbook.md#a-damaged-disk-is-all-that-is-left) says how to find and revoke it.

**Still open** If a client has reused a lease's id, a gap can bring back the row or the deadline of the earlier lease, with a shorter TTL. This is from reading, and has no test.
