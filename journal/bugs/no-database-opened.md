# No database opened, and the cluster stayed down

**Found by** the developer of the mend, by reading.

**How it showed** Each node had a flipped bit in a table's footer, index or filter. Each started with an empty state, and waited for a donor.

**Cause** A mend read only through RocksDB, which does not open such a database.

**Fix** A node that finds no donor reads `damaged/` with the rescue's reader of tables, which has gained a seek. It takes its own pages from there, up to each gap, and gives them to other members too.
The rest is the mend as it was. The tables' sequence numbers show whether the progress that can be read is the latest. If it is not, the database is not used.

**Tests** `a_member_mends_although_no_state_opens` was an expected failure, and now also has a bad block on each member. `a_cluster_heals_although_no_state_opens` runs real nodes, and fails with the program from before the fix.

**Cost** None while any node has a whole state.

**Still open** if every node has lost its latest progress, its `MANIFEST` or its list of values: see [the plan](../plans-for-open-bugs.md#healing).
