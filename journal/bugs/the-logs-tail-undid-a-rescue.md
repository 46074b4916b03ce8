# The log's tail undid a rescue's repairs

**Found by** a tester of the operator's tools.

**How it showed** After one flipped bit in a table and a `recover`:

- A lease of 30 s showed 0 s left, and never ended.
- 318 holds named a lease that did not exist.
- Every node warned of 151 lost values that no key had, and nothing ended that.
- A past read showed 83 holds that a large delete had removed, and a watch saw them deleted again.
- The preview told the operator to put a key again that a large delete had removed.

**Cause** A rescue repaired the snapshot's rows, and then applied entries whose effects had been computed for the undamaged ones. It also ignored open large deletes, and dated a remade attachment later than its key.

**Fix** A rescue copies the records, writes the tail over them as plain rows, and only then derives attachments, deadlines, lost values, garbage and the lock on the users. One rename publishes all of that.
A key that a gap has brought back goes if its lease is known to have ended. Hidden keys are not named. `tidemark verify` names the leases of a stopped node that an earlier rescue has broken.

**Cost** Up to three more passes over the rescued rows. Not measured.

**Tests** `store/src/tests/rescued_tail.rs`, which damages each block in turn, and the outside cases `rescue-shows-deleted-holds`, `rescue-lease-never-ends`, `rescue-leaves-*` and `recover-names-deleted-keys`
