# A repeated import kept leases whose keys were gone

**Cases** `repeated-import-keeps-an-expired-lease`

**Found by** a tester of the operator's procedures.

**How it showed** An import failed, its keys were deleted as its message said, and it was repeated. Leases that had meanwhile expired in etcd lived on without keys, so Ada renewed hers while Ben took her key.

**Cause** A cluster without keys counted as empty, and only the leases that etcd still had were replaced.

**Fix** The import first revokes all of the cluster's leases. None has a key then.

**Tests** `keys_and_leases_arrive_at_revisions_that_etcd_never_used`

**Cost** A write for each such lease.
