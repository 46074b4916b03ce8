# Collected files stayed on the disk once the trash was removed

**Cases** `trash-removed`.

**How it showed** After `rm -r DIR/state/trash` under a running node, no overwrite gave any space back until a restart.

**Cause** A collected file was renamed into that directory, and a failure was ignored.

**Fix** If the rename fails, the file is deleted at once. So is the second link to a table that RocksDB has dropped.

**Tests** `collected_files_are_deleted_although_the_trash_was_removed` and `the_link_to_a_dropped_table_is_deleted_although_the_trash_was_removed` were seen to fail without the fix.

**Cost** None.
