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
`a_count_is_right_as_soon_as_a_missed_row_is_overwritten` is expected to fail.

**An attempt that failed** We had the store look up each key as it applied a write, which is what a correction needs, and measured 4,000 overwrites among 600,000 keys with the tests' small block cache, on a busy machine.

| | Time to apply a write |
|---|---:|
| Without the lookup | 1.5 µs |
| With it, and the tables in the page cache | 24 µs |
| With it, and cold tables | 139 µs |

So a node with a large state would apply 7,000 writes a second, against a target of 40,000, and would do so during the upgrade. We left that out.
To believe no count until the first comparison has ended would make every page of a range scan to its end, for as long as a member is down or the scrub is off. We did not build that.

**Closed since.** [Version 0.1 no longer runs beside this one](../decisions/330-version-0-1-no-longer-runs-beside-us.md), and a state keeps no counts until it has been compared with every member (`a_count_is_right_as_soon_as_a_missed_row_is_overwritten`).
