# A power cut that tore the MANIFEST destroyed snapshots on every node

**Cases** `manifest-torn`, and the test patch `manifest-noise.patch`.

**How it showed** Five strict nodes lost power while each was writing to RocksDB's MANIFEST, and that sector was left as noise.
The cluster never served again, and 10 of its 20 tables were deleted at the next start.

**Cause** RocksDB appended to the MANIFEST in place, so the torn sector also held synced records, and the logs had been trimmed past
those. Our repair took the noise for one torn write and cut it off. RocksDB then deleted the tables that the shorter MANIFEST did not name.
The fault runner left no noise when a majority lost power, so it never met this.

**Fix** RocksDB writes a new MANIFEST for each edit, and syncs it before `CURRENT` names it. No durable byte is written again, so any
bad byte is damage, and the files are kept. The cut and the fault runner's exemption are gone.

**Tests** `a_power_cut_that_leaves_noise_in_a_sector_loses_no_snapshot` in `testing/faults/tests/state.rs` was seen to fail without the fix.
`a_manifest_that_is_cut_short_or_has_bad_bytes_costs_no_snapshot_or_table_unnoticed` replaces two tests that required the older state.
It was not run without the fix.

**Cost** Each flush or compaction writes about 160 bytes for each table, and makes two more fsyncs. These are the medians of 31 flushes of
one row, on a busy machine. A state of 2 TB has about 800 tables.

| Tables | Bytes for each edit | A flush before | A flush now |
|---|---|---|---|
| 10 | 5 KB | 9.7 ms | 11.6 ms |
| 1,000 | 164 KB | 4.9 ms | 5.2 ms |
| 5,000 | 808 KB | 2.7 ms | 9.5 ms |

A MANIFEST of an earlier build may still end in half a record. One with noise at its end counts as damage.
