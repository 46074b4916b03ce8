# A rescue ended a long lease early

**How it showed** A test damaged each block of a table with one lease of a week among leases of a minute. After some rescues that lease had an hour left. Its keys, which were intact, would then have been deleted.

**Cause** [A rescue grants a lease again](a-rescue-left-leases-that-never-ended.md) if only its keys are left. It guessed the TTL from the other leases, although no lease may expire before its TTL.

**Fix** It takes an upper bound instead (`kv/src/commands/lease/repair.rs`). A deadline is one TTL after some time on a clock that began at 0, so it bounds the TTL. Without one, the lease gets the longest TTL that can be granted.

**Test** `the_longest_lease_gets_its_whole_ttl_whichever_block_is_lost`

**Cost** Such a lease lasts as long as the cluster has had leases, or in effect for ever. [The runbook](../../docs/runbook.md#a-damaged-disk-is-all-that-is-left) says how to find and revoke it.

## Again, with a reused id

**How it showed** By reading, and then in a test. A lease of a minute was revoked, and one of a week was granted with its id. With a block of the newer table lost, that lease had 59 s left.

**Cause** A gap also uncovers older rows. The repair trusted any row of a lease, and any deadline, that it could read. An older row could have a shorter TTL, or say that the lease was closed.

**Fix** Only a row that is known to be the latest limits a lease's life. That is one outside every gap, or one that an undamaged log has given back. A lease with any other row is granted again like one without a row. Deadlines give a bound only if their table has no gap. They then also name the leases that have no keys, which a lost row used to end at once. If both tables have gaps, a lease with neither a readable row nor a readable key is gone.

The other rows of leases do no harm when they are older. An older clock is behind, and every lease counts as renewed at its time. An older attachment is checked against its key. An older key is in a missing span.

**Test** `a_lease_whose_id_was_used_before_gets_its_whole_ttl_whichever_block_is_lost`, `only_rows_that_are_known_to_be_the_latest_limit_a_lease`

## A lease that has left no trace

No fix is possible: its id is one of 2^64, and is in no byte that can be read. So the new cluster [calls no lease expired](../decisions/370-a-seed-refuses-what-it-cannot-know.md) until the operator releases it: see `no_bad_block_makes_a_lease_without_keys_pass_for_expired`.

We then looked for another copy, on a real node with five leases and no keys. A search of its files found each id only in one table, and in the log. With those rows zeroed and the log whole, `recover` kept all five leases.
So the loss also needs a log that has dropped the grant. Only a second copy of every lease, in a new format of the state, would outlast that, and a second bad block would take it too. The other members' disks are those copies.
