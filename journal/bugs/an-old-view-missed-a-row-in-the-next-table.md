# An old view missed a row that lay in the next table

**Found by** a tester, who read the [lookups without RocksDB](../decisions/500-resident-tables.md) beside RocksDB's rule for ending a table. No release had it.

**How it showed.** In a state that had outgrown its cache, a view found a sold slot free. Had a lower level kept an earlier row, it would have shown that.

**Cause.** The lookup took one table from each level, as if all versions of a key in a level lay in one table. But a compaction ends a table wherever that is full, even between two versions of a key.
The first table then ends with the later version. If all its records were later than the view, the lookup passed over it, and went on to the next level. The view's own version began the next table.

That takes a view which outlives a flush and a compaction, and a run of new keys as long as a table before a replaced one. The seeded test draws its keys evenly, so each of its tables had some old record. We did not see it on real nodes.

**Fix.** A lookup goes through every table between whose ends the key lies.

**Test.** `an_old_view_finds_a_version_that_lies_in_the_next_table_of_its_level` found no row without the fix.

**Cost.** One more comparison of keys for each level.
