# 191. No compile flags

## The problem

RocksDB chooses its CRC-32C when it is compiled. The checkout's `.cargo/config.toml` gave it SSE4.2, but `cargo install --git` ignores that file, and so does any build with `RUSTFLAGS` set.
We use no WAL, and blocks have XXH3. So apart from the small MANIFEST, RocksDB's CRC serves only for the checksum of each whole table, which covers every byte that a flush or a compaction writes.

## The options

The figures are three runs in turn, over 1 GB in pieces of 4 KiB that were in the cache. All gave the same checksum. Its effect on a cluster was not measured by itself.

| | GB/s | |
|---|---|---|
| RocksDB's code without flags | 1.1, 1.1, 1.1 | This is what an install from git got. |
| RocksDB's code, with flags in the install command | 21.6, 22.4, 22.4 | Whoever leaves them out is not told. |
| A generator for RocksDB that calls `crc-fast` | 48.0, 51.8, 49.0 | Chosen. It picks its instructions at run time, and the stored bytes are the same. |

`--profile dist` must still be given, for [the reasons of decision 92](092-a-profile-for-installing.md). It works from git too, because profiles are in `Cargo.toml`.

## Both installs, side by side

Each was built with `--profile dist` at `8dce173`, and run outside its checkout. The one from a path still had the flags. A first build took 48 to 51 minutes of CPU time.
These are two alternating runs each of `harbor --disks fast`, for 4 s at 40,000 writes/s. They overlap, but are too few to show a difference of some percent.

| Installed from | Writes' p50 / p99, ms | CPU for a write, µs |
|---|---|---|
| A path | 0.96 / 4.06, 1.02 / 4.22 | 306, 312 |
| git | 0.92 / 4.13, 1.04 / 4.58 | 311, 317 |

An earlier comparison was void. To save compiling RocksDB, we had given `cargo install --git` the `--target-dir` of an older revision, and Cargo silently reused that revision's crates.
That program still had the slow checksum, and took 330 and 318 µs a write, against 310 and 312 from a path. Do not keep a target directory between installs from git.
