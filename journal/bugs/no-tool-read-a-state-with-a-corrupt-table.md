# No tool could get the rows out of a state with a corrupt table

**Cases** `table-rot-everywhere`. The cluster now also [heals unaided](a-bad-table-on-every-node-stopped-the-cluster.md).

**How it showed** One bit flipped in a table on each of five nodes. The cluster stopped, and `recover`, `backup` and `backup --local` all refused every disk.

**Cause** RocksDB stops at a table's first bad block, and cannot say which keys that held.

**Fix** `recover` reads the tables itself, and merges every block that matches its checksum. A skipped block can hide a put or a delete, so it names the span of keys
between that block's neighbours. It keeps the other rows in the span, and any write to them that the log still has. The operator must accept the spans with
`--missing-spans`, and the new cluster reports every revision as possibly lost. [Decision 69](../decisions/069-rescue-what-can-be-read.md) has the alternatives.

**Tests** `missing_rows_need_their_own_consent_and_a_sale_that_the_log_still_has_is_kept`, which failed on the binary from before the fix.
`a_flipped_bit_in_any_file_costs_only_what_is_named` checks every key against a model, in a state whose newer tables replace and delete rows of the older.

**Cost** The store now knows the format of RocksDB's tables. `our_reader_of_tables_finds_the_same_records_as_rocksdb` fails if an upgrade changes that.
