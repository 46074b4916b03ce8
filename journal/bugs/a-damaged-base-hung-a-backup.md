# A damaged base hung a backup

**How it showed** `tidemark backup --base` spun for ever if one bit had flipped in the type of a record of the base's `MANIFEST`. Six of the 56 bits in those bytes did that.

**Cause** RocksDB's reader loops on such a record. A node checks its `MANIFEST` before RocksDB sees it, but the backup opened its base without that check, to learn its cluster.

**Fix** `Backup` makes the same check first. The base is then reported as damaged, and the backup goes on without it.

**Test** `a_flipped_bit_in_the_manifest_of_a_base_is_an_error_and_no_hang`
