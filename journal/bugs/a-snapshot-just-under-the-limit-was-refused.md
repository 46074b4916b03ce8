# The raft-rs adapter refused a snapshot just under its limit

**Found by** a tester of the library. Case: `raft-rs-snapshot-under-a-mebibyte`.

**How it showed** `compact` failed with 20 bytes less than the stated 1 MiB.

**Cause** That was the limit of the whole meta record, which also has a header and the membership. A new member's copy of a snapshot has a longer membership still.

**Fix** The record may have 64 KiB more, and `compact` checks the data alone against 1 MiB.

**Test** `snapshot_of_the_largest_size_reaches_a_new_member`.

**Cost** Version 0.1 cannot open a log whose record is beyond its own limit.
