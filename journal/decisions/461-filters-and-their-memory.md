# 461. Filters by level, in a cache that grows to hold them

## The problem

At 1.2 billion keys the filters and indexes took 1,899 MiB of cache, and the cache had 371 MiB, or 1,190 with a `--memory-limit` of 4 GiB. Each lookup copied pieces of them from the page cache.
Each of three levels let 1% of new keys through, so 2.8% read the disk, which alone put a read into the p99.

## What a new key costs

[A small program](461-new-keys.cc) looks up new keys in the three levels of the computed state, with RocksDB alone. It has no level 0, and all files are in memory, so a false positive is cheap.
The cells are three rounds of 200,000 keys, all run side by side.

| Filters | Cache | CPU, µs | False positives | Cached, MiB |
|---|---|---|---|---|
| Bloom, 10 bits | 371 MiB | 19.4 to 19.9 | 2.83% | Full |
| | 1,190 MiB | 15.3 to 16.2 | 2.83% | Full |
| | Large enough | 13.8 to 14.8 | 2.83% | 1,899 |
| Ribbon at the bottom, 16 bits above | 371 MiB | 21.7 to 22.8 | 0.76% | Full |
| | **1,920 MiB** | **12.9 to 13.7** | **0.76%** | **1,651** |
| | The same, with the top levels pinned | 11.9 to 13.4 | | |
| | With RocksDB's clock cache | 11.1 to 12.0 | | |
| | With huge pages | 10.4 to 11.0 | | |
| | With everything pinned | 9.3 to 9.9 | | |

So the larger cache gains 5.5 µs, and the new filters 1 µs, three quarters of the needless reads, and 250 MiB. A node whose cache is far too small pays 2.5 µs more than before.

**What remains is the latency of memory.** A random load from 1 GiB takes 266 ns on this VM, and 131 ns with huge pages. We count about 60 such loads in three levels: the cache's hash chains and lists, the search for the filter's piece, and the probe.
The profile is flat, with no function above a tenth. The floor, with one probe for each level, is about 2 µs.

| Not chosen | Why |
|---|---|
| Pinning | It has no bound, so a state that outgrows the limit would kill its node. Top levels are a thirtieth of a table with long keys |
| The clock cache | It ages filters as fast as rows pass through. A follower touches each piece every few minutes, and would lose them. This was reasoned, not run |
| Huge pages | They have [stalled nodes in a VM](156-a-killed-leader-with-full-caches.md) |
| One whole filter for each table | It would come nearest to the floor. But a node that cannot hold all would read 1.6 MB for a lookup: after its limit is lowered, after a restore on a small machine, or back on the earlier build. Not built |

## The cache

- RocksDB protects only half of a cache from blocks that are read once, and its C API cannot change that. At the peak, 100 MB of such rows arrive each second. Ours protects 95%.
- A follower looks little up, so its cache would keep the filters of deleted tables and drop older ones that are alive. Those of a deleted table now leave at once.
- It grows to the measured size of the filters and indexes, and a quarter more, up to three quarters of the limit less 1,152 MiB. Near the limit it gives up only the excess, where it used to halve.
- We first meant to make the default limit a quarter of the machine. But every queue follows the limit, so a small state would have changed too. The default stays 2 GiB, and grows only by what the cache does.

## A cold start

RocksDB reads a table's filters when it opens it, at its first use. So a full load just after a start waited for 700 opens, and was refused for over a second.
Six threads now open all tables, unpaced, and the node is not ready until they have ended. It votes and answers as early as before. Followers do the same, so a new leader is warm.

## Compatibility and small nodes

`5eeee02e` verified and served a state of version 11 whose tables this build had written, with the same listing, and found each of 1,500 keys.

With `--memory-limit 256MiB` at 10,000 writes/s, five nodes took at most 92 and 100 MiB, against 107 and 108. They took 615 and 641 µs of CPU for a write, against 572 and 566, and wrote 10 to 18% more.
The host stole 66 to 125 s in each of those runs, and more from the old build, whose batches were therefore larger. So the cost in CPU is not settled.

## What went wrong

The generator's first state had 16 bits at the bottom too, since RocksDB gives a table that is written outside the database a reason of its own. Its filters overflowed the cache, and the first runs showed no gain.
We found that only when the small program printed 0.26% of false positives. The generator now checks the size.

With the default limit, the server at first resized the cache up to 250 ms after the warming had begun, by when much of it had passed through. A node that was ready had 704 MiB of memory, and now has 1,974. The store makes that room itself.
