# The format check at a start read far past its limit

**Found by** the test of an upgrade, which counts the bytes that a node reads until it is ready.

**How it showed.** A node with 32 MB of state read 22 to 58 MB of its log at each start. The check of the newest entries is meant to read about 1 MiB.

**Cause.** It read 32 entries at a time, whatever their size, and looked at its limit only between reads. Each of those 32 reads also scanned the log from an earlier entry.

**Fix.** Each read is given what is left of the limit. The steps grow from one entry by a factor of eight, so there are at most five.

**Test.** `a_stored_cluster_serves_every_key_revision_and_event_and_its_backup_restores` failed on this.

**Cost.** Where entries are large, the check decodes fewer of them. It always decodes the last one.
