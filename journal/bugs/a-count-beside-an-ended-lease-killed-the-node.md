# A count killed its node while a large lease was swept

**Found by** the tester of the fixes of leases, in the cases `*-beside-a-large-leases-end`. It came with [decision 270](../decisions/270-a-large-lease-hides-its-keys.md), and was in no release.

**How it showed** A count or a first page with over 2,048 further keys ended each node that it was sent to.

**Cause** The count follows the lease's attachments. The layer of a request's own effects asserted that only keys are read through it. The test had called the count directly, and its requests had too few keys to need one.

**Fix** That layer lets attachments through.

**Test** The cases, which failed before the fix, and `a_request_counts_many_keys_while_an_ended_lease_is_swept`.

**Cost** None.
