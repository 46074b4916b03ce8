# A rescue left leases that never ended

**How it showed** It was wrong_last_copies from reading the code. A test then damaged each block of a table with 600 leases in turn, and rescued it. Some keys were left with a lease that had no row.

**Cause** A lease is spread over four tables, and a rescue copied whichever rows it could read. Nothing ends a lease without its deadline, or a key without its attachment or its lease.
Without the clock's row, every lease was late by the cluster's whole age.

**Fix** If rows may be missing, the rescue derives the attachments from the keys and the deadlines from the leases (`kv/src/commands/lease/repair.rs`). It sets the clock to the last renewal at least.
A lease that only keys name is granted again, with the longest TTL of any other lease, and at least an hour.

**Test** `every_lease_and_every_held_key_ends_whichever_block_is_lost`

**Cost** Such a rescue holds the ids of all leases in memory. A lease that is granted again may have a longer TTL than before, or a shorter one if it was the longest.

**Since changed** A shorter TTL [broke the promise of leases](a-rescue-ended-a-long-lease-early.md), so it is no longer guessed.
