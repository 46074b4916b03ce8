# After a restart, compactions filled a nearly full disk

**Cases** `restart-makes-compactions-fill-the-disk`.

**Found by** a tester of the state on disk.

**How it showed** Nearly full nodes were restarted, and a client deleted 20 keys a second. Over a hundred compactions filled each disk within a minute, and nodes reopened and failed requests.

**Cause** RocksDB's list of live files counts no rows in the tables from before the open. So nearly every row seemed to be deleted, and the compaction seemed to need no room.

**Fix** The counts come from each table's own properties.

**Tests** `after_a_restart_a_compaction_begins_only_if_the_remaining_rows_fit`.

**Cost** While space is short, a node reads the properties of its tables once a second.
