# Short values, keys and revisions in memory were served without a check

**Found by** the developer who [added checks for long values](values-in-memory-were-not-checked.md).

**How it showed** A bit of a short value was flipped in a running node's memory, and the node served it (`short-value-rots-in-the-cache`). A snapshot would have saved it under a sound checksum.

**Cause** A row can stay for days in three places, and had no hash in any.

**Fix** Each place now keeps a hash of each row. A node whose row fails it stops, and says "corrupt in memory". Its next start reads the disk, which is sound.

| Place | Hash | Test |
|---|---|---|
| The recent rows, and the leader's overlay | 4 bytes for each effect, checked at each lookup | `a_short_value_that_is_corrupted_while_it_is_a_recent_row_is_not_served` |
| The memtables | 4 bytes for each version, checked by lookups, scans and flushes. RocksDB's option for this is of no use, since the memtables are our own | `a_row_that_is_corrupt_in_a_memtable_is_not_served` |
| The block cache | RocksDB's `block_protection_bytes_per_key`, with 2 bytes. Its error does not count as damage to the table | `a_row_that_is_corrupt_in_the_cache_is_not_served_and_its_table_is_kept` |

Each test, and the case, was seen to fail without its check. The first two checks are assertions, and the outside runner fails any case in which a node panics, so only the third has a case.

**Cost** The store's `throughput` example with small values made 224,000 and 177,000 writes/s before, and 192,000 and 188,000 after, on a busy machine. So the cost is within that noise.
Each block is now hashed as it is read from a table, which we did not measure on a state beyond the cache.

## Before the first hash

A bit could still flip between the leader's encoding and the recent rows, and a long key was never checked there. [Entry format 6](../decisions/341-a-write-carries-its-own-hash.md) closes both
(`a_short_value_that_the_memory_has_corrupted_is_not_served`, `a_key_that_the_memory_has_corrupted_hides_no_row`). [No check can close the rest](../decisions/343-bytes-that-nothing-can-prove.md).
