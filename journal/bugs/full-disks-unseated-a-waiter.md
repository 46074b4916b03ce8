# Full disks unseated a waiter

**Found by** the tester of stock clients, in `full-disks-unseat-a-waiter`.

**How it showed** On full disks, a waiter whose lease had under 2 s left got "database space exceeded" when its turn came.

**Cause** A time to live of 0 does not tell such a lease from a closed one. So the waiter proved its lease by a put.

**Fix** A new read, `CheckOpen`, asks exactly what that put did. A read can be passed to the leader, and version 0.1 lacks this one. So the put stays until `upgrade finish`.

**Test** `a_waiter_wins_without_a_write_however_little_time_its_lease_has_left`, which failed before the fix.

**Cost** None.
