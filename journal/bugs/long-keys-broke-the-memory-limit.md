# Long keys took a node to five times its memory limit

**Cases.** `long-keys`.

**How it showed.** 160 puts with keys of 1.4 MB took a node that was limited to 256 MiB to 1.1 GB, and to 1.35 GB after a restart with no client.

**Cause.** Keys had no limit. RocksDB's indexes are pinned in memory, and probably hold such keys whole. Keys of 4 KB did the same, and keys of 1,000 bytes did not.

**Fix.** A put whose key is over 1 KiB is refused with `INVALID_ARGUMENT`. Reads, compares and deletes take any key.

**Tests.** `a_key_of_over_one_kibibyte_cannot_be_put_but_can_be_read_and_deleted` fails without the check.

**Since then** [decision 160](../decisions/160-long-keys.md) has removed the cause, and raised the limit to 16 KiB.

**Cost.** etcd takes longer keys. A node that already stores some stays over its limit until they are deleted.
