# 10. Where values live, and what the overlay is made of

**Partly superseded by [decision 19](019-ledger-write-once.md):** large values no longer live in RocksDB.

Everything here comes from

    cargo run --release -p tidemark-ledger --example throughput -- /tmp/state harbor 45 40000

three times for each option, two options at a time. The machine was busy with other work, so **only bytes are
recorded**, not times. The state reached 2.4 GB. Amplification grows with the number of levels, so these figures rank
the options and say little about 2 TB.

## Values

Blob files were later replaced by [the log's own segments](019-ledger-write-once.md).

**The problem.** Large values are a fifth of Harborline's entries and most of its bytes. Compaction rewrites whatever
is in the tree again and again, on the disk that the log flushes to. And every put needs its key's version, which
should not cost the read of a 64 KB value.

The options differ in two constants of `store/layout.rs`. The figures are bytes through `write` and `read` for each
byte of log.

| Option | `INLINE_BYTES_MAX`, `BLOB_BYTES_MIN` | Written | Read |
|---|---|---|---|
| No blob files | 1024, 2³⁰ | 3.47, 3.08, 3.37 | 2.78, 2.38, 2.66 |
| Values apart from their rows, in blob files from 4 KiB | 1024, 4096 | 1.95, 2.01, 1.97 | 1.20, 1.27, 1.22 |
| Whole rows in blob files from 1 KiB | 2³⁰, 1088 | 1.67, 1.63, 1.63 | 0.96, 0.93, 0.92 |
| **Values apart, in blob files from 1 KiB** | 1024, 1088 | 1.60, 1.67, 1.69 | 0.84, 0.90, 0.91 |

Blob files halve the writing, and 1 KiB beats the 4 KiB that we started from.

We expected keeping values apart to cut reads clearly. It barely does here: the keys that this traffic overwrites are
hot, so their old values are in memory anyway. It stays for what this run lacks. With whole rows in blob files, a put
on a cold key is a second disk read, and a count or a `keys_only` range reads every value in it.
`puts_and_counts_never_read_a_large_value` holds us to that by zeroing the blob files. The price is a second insert for
each large value, and the old value's length in each effect, so that a follower knows without a read when to delete one.

We used one column family with key prefixes rather than two. There is then one memtable and one flush, and nothing
depends on RocksDB's atomic flush.

In the first run of the chosen layout, pressure peaked at 0.51; in the other eleven runs it stayed at 0. That run was
under `nice` beside a compiler. Compaction's threads have the lowest priority, so on a machine with no idle core they
can fall behind and clients are slowed. We did not establish that this was the cause.

## The overlay

Each write looks a key up in the overlay about five times, on the thread that also runs consensus. We expected a hash
map to beat an ordered one clearly, and built it (95ef47b; c165132 goes back). Over five alternating pairs of runs it
won three and lost two, which on that machine means that we could not tell them apart. A profile agrees: the ordered
map is about 1% of the samples, plus a share of `memcmp`, and RocksDB's skip list over 20%.

The ordered map stays because it has no cliff. A range over a hash map is a pass over all of it, and the overlay is
largest just when applying lags and the leader can least afford that.

## What we have not solved

etcd's `count` is of the whole range, whatever the limit. etcd walks an index in memory for it. We walk the rows, so
`limit: 10` on a prefix of a million keys costs a million steps. Keeping counts would need a read, or a second tree,
on the write path.
