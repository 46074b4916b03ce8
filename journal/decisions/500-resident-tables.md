# 500. A large state looks keys up without RocksDB

## The problem

At 2 TB the leader's readers took 5 to 6 cores, or over 125 µs for each write, although [RocksDB alone finds a key new in 13 µs](461-filters-and-their-memory.md). Nobody had profiled them.

`perf record -g -e cpu-clock` sampled a lone node for 3 s, at 30,000 writes/s of `steady` on 15 cores of a Xeon VM. Each sample was put in a class by its function, or by its system call.
The figures are µs for each write. Of the writes, 54% read a row from the disk, and 26% find their key new.

| | RocksDB, both passes | Resident, the first pass | The second pass, of the misses |
|---|---|---|---|
| The block cache: hash chains, lists and locks | 14.4 | | |
| Searching indexes, and the filters' indexes | 11.2 | 7 in all | 5 in all |
| Probing filters | 6.9 | 1.6 | 0.8 |
| The rest of RocksDB's `Get` | 11.9 | | |
| LZ4 and checksums | 2.9 | 0.3 | 1.9 |
| Allocating and copying | 9.1 | 2 | 3 |
| Starting the reads | 5.8 | 5.3 | |
| Reading from the page cache | 1.6 | | 1.9 |
| Waking and sleeping | 3.4 | 1.2 | 1.4 |
| Decoding, evaluating and laying out the write, and all else | 12.9 | 6 | 6 |
| **In all** | **80** | **23** | **20** |

Reclaiming pages and readahead did not show at all, and lock contention was under 1 µs. **So RocksDB's lookup was the limit.** It took about 50 µs of the 80.
The small program of decision 461 had flattered it. That ran one hot loop on one thread, through three levels. A node also has level 0, passes twice, and spreads the work over 32 threads that have just slept.
The code, the allocator's pages and the cache's lists are then as cold as the filters.

## The floor

| Step | µs |
|---|---|
| A new key: one or two loads from memory in each of about eight tables, at 0.27 µs | 3 |
| An old key: that, a piece of the index, a buffered read that is started and then taken (10.7, [decision 460](460-reads-that-do-not-wait.md)), and 3.5 to verify and unpack the block | 18 |
| Decoding and evaluating the write, as on an empty state | 6 to 10 |

A write of a new key now takes about 17 µs, and one that misses about 66, of which 37 are its second pass. The aims were 20 and 50.

## Options

| Option | Verdict |
|---|---|
| Pin all pieces in RocksDB | 9.3 against 12.9 µs in the small program. It has no bound, and keeps the hash maps and the rest of `Get` |
| `MultiGet` for a batch | Random keys share no table, and batches have two to four writes at this rate |
| One whole filter for each table | A change of format, which hurts every node that cannot hold all of them |
| Another engine | The tables, compactions and their formats are not the problem |
| **Read RocksDB's own filters and indexes into arrays, and search those** | Chosen. No format changes |

Decision 460 rejected a reader of our own, because it would repeat the filters' format on the path that decides whether a slot is free. This one does not: it hands each piece to RocksDB's reader of filters.
The parser of blocks was there already, for rescues.

## Why it is safe

- **It may always say that it does not know,** and RocksDB is then asked. It does so for a table that is not resident, a bad or short block, an unknown kind of record, and a key before the first or after the last of its block.
  So it adds no way to fail, and a wrong bit in its index cannot make a key absent. A wrong bit in a filter still can, as in RocksDB's cache.
- **A flush lists the tables before any view has its snapshot.** A view passes over later versions by their sequence numbers. A listing keeps its tables open, so one from before a compaction is as good as one from after.
- Each table must show its first and last key in its filter before it is used.

A seeded test compares old and new views with a map, through flushes, compactions and a shrinking cache. Two mutants show that it notices a later version and a skipped table.

## What it costs

- **Tables that fit in the block cache are left to RocksDB,** so a small state does what it did. So does one whose filters and indexes would not fit, as a large state's do not at 256 MiB.
- The memory is lent by the block cache, so the total is the same: 2,581 against 2,636 MiB. Under pressure the bottom tables go first. Scans have about 300 MB of cache left, and take pieces of the index from the page cache.
- Rows have no cache but the kernel's. Where a read cannot be tried without waiting, as before Linux 6.5 or on ZFS, a read of a row in a table therefore always goes to a worker.
- With `--memory-limit 256MiB` at 10,000 writes/s, a million keys are resident, and took 0.37 / 1.09 ms and 81 MiB against 0.42 / 1.04 and 110. Twelve million are not, and took 0.53 / 1.22 against 0.52 / 1.15. The newer build had other changes too.
- Each table takes a second descriptor, which comes out of the blob files' share.
- A cold start took 2.35 s instead of 1.8, since RocksDB still reads every filter when it opens a table.
