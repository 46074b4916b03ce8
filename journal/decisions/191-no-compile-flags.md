# 191. No compile flags

## The problem

RocksDB chooses its CRC-32C when it is compiled. The checkout's `.cargo/config.toml` gave it SSE4.2, but `cargo install --git` ignores that file, and so does any build with `RUSTFLAGS` set.
We use no WAL, and blocks have XXH3. So apart from the small MANIFEST, RocksDB's CRC serves only for the checksum of each whole table, which covers every byte that a flush or a compaction writes.

## The options

The figures are three runs in turn, over 1 GB in pieces of 4 KiB that were in the cache. All gave the same checksum. The effect on a cluster was not measured.

| | GB/s | |
|---|---|---|
| RocksDB's code without flags | 1.1, 1.1, 1.1 | This is what an install from git got. |
| RocksDB's code, with flags in the install command | 21.6, 22.4, 22.4 | Whoever leaves them out is not told. |
| A generator for RocksDB that calls `crc-fast` | 48.0, 51.8, 49.0 | Chosen. It picks its instructions at run time, and the stored bytes are the same. |

`--profile dist` must still be given, for [the reasons of decision 92](092-a-profile-for-installing.md). It works from git too, because profiles are in `Cargo.toml`.
