# 78. Tables say whose they are

## The problem

One record, in one block of one table, said which cluster a state was of. With that block damaged, `recover`
[took another cluster's state for the node's own](../bugs/recover-took-a-state-for-another-clusters.md), and the new cluster served the wrong ledger.

## The options

None of these was timed. They differ in what they can tell.

| Option | Why it lost, or won |
|---|---|
| Compare a row with the log | It was the rule until now. It cannot tell if the state is ahead of the log, or if both clusters wrote the same key |
| A file beside the tables | One more single copy, which transfers, backups, mends and rescues would each have to carry |
| RocksDB's `db_host_id` | It needs no C++, but is fixed when the database opens. A new node learns its cluster only later |
| RocksDB's id of the database, which old tables have too | The log would have to record it, and every transfer or mend changes it |
| The cluster's id as a record in each batch | A compaction leaves one copy |
| **A copy of the membership in each table's properties** | Flushes, compactions and `SstFileWriter` all add it, and it travels with the table. It takes 80 lines of C++ |

The label is the whole record and not the cluster's id. The store need not decode it, and it has the cluster's root, which a recovered cluster
needs: that begins with its seed's tables, under a new id. So the latest label counts, and an earlier cluster's passes only if it fits the node's own lineage.

## What it cannot tell

A state that no later build has written to has no label. If its membership is unreadable too, nothing names its cluster. To refuse it could give up the last copy of a ledger,
so one of its rows is still compared with the log. Deleting that test was a wrong guess: labels do not replace it on old tables. If it finds nothing, the preview says that it cannot tell. The first snapshot after an upgrade ends that case, so old tables are not rewritten.
