# A test took a forwarded read for a local one

**Cases** `a_sector_of_values_that_cannot_be_read_is_repaired_and_the_node_stays_up` failed once in CI. With 60 ms for each fsync of the damaged node, it failed in 7 of 18 runs.

**How it showed** The read was answered, but the node never repaired its file, and the test gave up after 90 s.

**Cause** The test was wrong. A node that has restarted serves no read from its own state until it has applied the new leader's first entry, and passes the read to the leader
if that takes two ticks. So the read never met the bad sector, and the test had turned the scrub off. Every test of repairs read in that way.

**Fix** The tests read again if the node's metrics show that it forwarded the read. The first answer from its own state is final, as before. [etcd's API](../../docs/api.md#revisions-and-transactions) now mentions that case.

**Tests** With the slow fsyncs, the test passed 24 of 24 runs.

**Cost** None.
