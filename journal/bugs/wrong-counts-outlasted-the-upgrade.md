# Wrong counts from version 0.1 outlasted the upgrade

**Found by** the tester of the operator's tools. The cases are `overwritten-rows-leave-wrong-counts` and `a-wrong-leader-leaves-wrong-counts`.

**How it showed** A node of version 0.1 had returned without some rows, which clients then overwrote. After the upgrade no row differed, but it counted 107,586 of its 110,000 keys.
If that node had led during the overwrites, the sound members were wrong instead. Backups and new disks inherited the error.

**Cause** A count is a sum of what the leader has said about each key's presence, which is false on a node whose row differed from the leader's. Nothing ever counted again.

**Fix** A record of counts now has a mark, and one without it is not believed. So the counts of version 0.1 are never served, whether they come from a disk, a donor or a backup.
Each pass of the scrub also counts every bucket again, and corrects it. Only forgetting the counts at each pass would make ranges scan to their ends for hours.

**Tests** `the_counts_of_version_0_1_are_not_believed` and `a_pass_of_the_scrub_corrects_a_wrong_count` were seen to fail without the fix.

**Cost** After an upgrade, counts need scans until the node has read all its rows. Version 0.1 takes a marked record for a stale one, so the same holds after a rollback. Each pass of the scrub reads the rows once more.

**Still open** A differing row that is overwritten under the new version, before a comparison finds it, leaves a wrong count until the next pass after a snapshot. Noticing it at once would need a read for each write that is applied.
