# A snapshot that lacked a value counted as a good backup

**How it showed.** A value was damaged on a cluster of one. `etcdctl snapshot save` succeeded, and `tidemark_last_backup_timestamp_seconds` moved, so the alert for old backups stayed silent. Only `verify` and `restore` named the value.

**Cause.** `tidemark backup` judges its own result, and reports only a whole one to the node. `Snapshot` counted every stream that had ended.

**Fix.** It does not count while the node misses a value. The file is still given, since a refusal would leave no backup of all the rest.

**Test.** `snapshot-of-a-damaged-value`.
