# The first member of a grown cluster held no lease

**Found by** the tester of the fix that spares a sole voter its [lease](../decisions/700-one-copy-of-a-disk-counts.md).

**How it showed.** A cluster grew from one member to three. The first froze, and a copy of its disk was adopted and sold a slot. The original woke with a hung disk, was restarted, and sold that slot again.

**Cause.** A sole voter released its log's lease, and nothing took it again when voters were added.

**Fix.** The replica says at each tick whether the log needs its lease, and the driver follows that both ways.

**Test.** The case `first-member-of-a-grown-cluster-outlasts-its-lease`, which takes over five minutes. There is none at a lower level yet.

**Cost.** None.
