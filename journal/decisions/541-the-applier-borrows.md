# 541. The applier borrows an entry's bytes, and values are hashed with AVX2

## The problem

Applying and making blob files took 16 of a write's 110 µs on [the busy machine](540-a-batch-is-not-one-entry.md). Every node does both.

## What was built

- **`Progress::apply` lends each write to a closure.** The iterator before it took up to six references to the payload, whose count the driver and the log's writer change too. `writes_of` is now built on it, for callers that keep the writes.
- **XXH3 comes from `twox-hash`** in `kv`, since that picks AVX2 when it runs. The hashes are the same, and the tests still compute them with the other crate.
- **A sealed segment's values are checked by their hashes.** They were compared with the applied bytes, which had long left the cache.

## What it gains

The load is the stream at 100,000 writes/s. Figures are µs for a write on five nodes, from `perf`. The old and the new build ran in turn.

| | Before | After |
|---|---|---|
| The appliers | 11.7, 11.3 | 9.1, 10.9, 10.4, 9.9 |
| Blob files | 4.9, 4.8 | 4.2, 4.7, 4.7, 4.4 |
| All threads | 112, 102 | 110, 106, 111, 103 |

**So the sum shows no gain beyond its noise.** The changes were not built alone. By the functions' samples in one earlier pair, AVX2 saves the appliers about 0.9 µs, borrowing about 1, and the check by hash saves the blob files 0.4.

## A faster merge, which lost

Merging the memtable's runs takes 3 µs, in the applier and in snapshots. We tried a tournament in place of the heap, and then [one that compares offset-value codes](541-offset-value-codes.patch).
Each cell has the ns for writing a version and for the final merge, with 300,000 versions in writes of 320. It is the median of three runs.

| Keys | Heap | Tournament | With codes |
|---|---|---|---|
| A hash after 7 bytes | 322 + 92 | 359 + 129 | 251 + 68 |
| A hash after 31 bytes | 432 + 105 | 405 + 126 | 329 + 117 |
| 50 rising sequences after 31 bytes | 323 + 69 | 403 + 138 | 415 + 105 |
| One rising sequence | 152 + 32 | 216 + 104 | 180 + 50 |

The codes win on the keys of our own load, and lose on keys that count upwards, as a ledger's often do. A heap whose top stays on top makes only two comparisons, and those are predicted. **The heap stays.**
