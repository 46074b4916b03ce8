# 11. How a transfer and the scrub know that a file is good

**The problem.** A donor must not pass on a rotten file, and the scrub must find rot that no read touches. Both have
to be paced and must leave the page cache alone. A checksum taken while sending proves only that the network worked.

**Options.** These were ruled out by reading the interfaces, not by timing.

| | Why not |
|---|---|
| RocksDB's `VerifyFileChecksums` | One call that reads everything: it cannot be stopped, resumed or made to follow our budget. On a receiver it reads 2 TB a second time, and finds the bad file only after all of it has arrived |
| A paced iterator over all keys | Misses filters and overwritten blobs, which a transfer ships all the same. It checks the page cache rather than the disk, and fills it |
| Our own checksum of each new file, kept beside it | A second record that must agree with the MANIFEST across every crash |
| The CRC-32C that RocksDB takes while writing each file | Just what is wanted, but its C interface returns those four bytes as a C string, so the Rust binding leaves the accessor out |

**Chosen:** the last, read from the MANIFEST by some hundred lines of our own (`store/manifest.rs`). Any reader of a
file can then check it as it streams, with direct reads, at any pace. The sender, the receiver, the scrub, `verify`
and backups all use that one path. The price is a dependence on RocksDB's record format. An unknown tag is an error,
and every scrub and checkpoint test compares real files with the parsed checksums, so an upgrade that changes the format
fails `make test`. The parser paid for itself again in [power cuts](012-ledger-power-cuts.md).

**Resuming is by whole files.** Resuming within one would mean trusting, or reading again, a prefix written before a
power cut. A table is about 64 MiB and a blob file at most about 128 MiB, which is a second's work at the budget's floor.

**Two wrong guesses.**

- We expected a newer checkpoint to share the older one's table. A test found it rewritten right after its flush. We
  keep a RocksDB snapshot as the current view and release one after every batch, and each release makes RocksDB look
  for bottommost files to rewrite only to zero their sequence numbers. `bottommost_file_compaction_delay` stops that.
- We meant compaction to follow the shared budget. The C interface cannot change a rate limiter once it exists.
  Compaction has a fixed limit instead, and its bytes are taken out of the others' share.
