# A disk without a size got no base

**Found by** [a tester of the store](../runs/attack-on-collection-and-restores.md), who used ramfs for its lack of direct I/O. It was never released.

**How it showed** Each base failed with "is on this node's own disk, which is nearly full". An archive that was added to a cluster with data so never began.

**Cause** ramfs and some FUSE file systems report no blocks at all. The node takes that for an unknown size, but the archive measured the disk for itself.

**Fix** It uses the node's measurement. No other code measures free space without that rule.

**Cost** None.

**Tests** `base-on-a-disk-without-a-size`
