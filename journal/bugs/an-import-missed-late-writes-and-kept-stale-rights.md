# An import missed late writes, and kept stale rights

**How it showed** Two new outside cases failed.

- A forgotten client sold a slot in etcd while `tidemark import` was copying the leases. The import succeeded without that sale.
- An import was rehearsed, and its keys were deleted. The real one then left in place a permission and a role that etcd had since revoked. A lease whose id etcd had reused kept its TTL of 600 s, in place of 3,600 s.

**Cause** The comparison read etcd at one revision, and nothing looked at etcd afterwards. A repeated import only added rights, and only renewed a lease that it found.

**Fix** The last step reads etcd's revision. If that has moved, a watch shows why, and anything but the deletion of a leased key fails the import. Another comparison would have left as long a gap as the first.
A repeat now replaces each lease, revokes what etcd's roles and users no longer have, and names the users that etcd lacks. It leaves those, because the operator may have added them.

A write that etcd takes after the import has ended is still missed, so the manual still says to stop the clients first.

**Tests** `import-beside-*`, `import-after-a-rehearsal`, and for the lease `keys_and_leases_arrive_at_revisions_that_etcd_never_used`
