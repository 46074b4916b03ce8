# The database had no size before its first snapshot

**Cases** `status-size-is-zero`.

**How it showed** With 20 MB stored, `Maintenance.Status` gave a `dbSize` of 0.

**Cause** It counted only the state's files, as of the last snapshot or compaction. With the default sizes, the first comes after some 200 MB.

**Fix** `dbSize` also counts the rows and values that the state holds in memory, which `/status` gives as `state_unwritten_bytes`. The files are added up again after each flush of values.

**Tests** `the_size_of_the_database_includes_what_no_snapshot_has_written_yet` in `cli/tests/e2e/observability.rs` was seen to fail without the fix.

**Cost** `/status` has one more field. The sizes of the blob files are added up once for each segment.
