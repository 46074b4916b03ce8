# 452. Upkeep has one piece on its way to the disk

## The problem

The budget is missed on narrow volumes, in `retention`, and while nodes catch up. The scheduler paces each class in small pieces, so an fsync should never wait behind much. Nobody had looked at what it really waits behind.

`scripts/disk-waits` now reads the block layer's trace. It takes the log's slowest requests, which together last 1% of the time, and says whose bytes were ahead of them. Bytes do not depend on how busy the machine is.

## What it found

| Writer | What it sent at once | Why |
|---|---|---|
| RocksDB, at the end of each table | 1,080 KiB | Its range syncs stay 1 MiB behind the end of the file, whatever `bytes_per_sync` is. The scheduler paced only the way to the page cache |
| The list of values, at 2 TB | 1,456 KiB | It was written with one call. It had 680 of the 900 KiB that were ahead of a lone node's slowest requests |
| The flusher's slots and copies | Several pieces of 128 KiB | It started each piece and did not wait. Its resting rate is above what a narrow volume has left |

Each now waits for a piece before it sends the next. RocksDB gets a file that starts each 64 KiB itself. The flusher does not wait once its buffers are full, and transfers and backups never do.
Waiting for a piece can report its error in place of the next fsync, so that counts as a failed write. Compactions also read 256 KiB at a time, and not 2 MiB, which was not timed.

Direct writes would have done the same. But the newest slots and rows must stay in the page cache, or reads of recent keys would go to the disk.

## What it gained

Five nodes ran `harbor` at 25,000 writes/s for 16 s, on volumes of 125 MB/s for reads and writes together, and on 15 shared cores. These are all the runs, in turn. A star marks a late sender.

| | Before | After | Before\* | After\* |
|---|---|---|---|---|
| KiB of tables ahead of the log's slowest requests | 357 | 2 | 365 | 3 |
| KiB of slots and values | 180 | 10 | 289 | 2 |
| KiB of the log's own zeroes | 93 | 90 | 76 | 78 |
| The slowest request, ms | 16.7 | 9.8 | 17.3 | 9.3 |
| A write's p50 / p99, ms | 5.0 / 11.6 | 4.9 / 9.8 | 5.3 / 14.2 | 5.0 / 12.1 |
| Stolen, s | 3.4 | 2.6 | 6.6 | 5.1 |

The later runs had less stolen, so the 2 ms of p99 are less sure than the bytes. The list's change was not timed by itself.
A flush now waits for the disk more often. Its cost at the highest rates, and on network volumes, was not measured.

**The budget is still missed there, and what remains is the log's zeroes.** They take 47 of the 125 MB/s, and a piece of them lasts 1 ms. Smaller pieces might help, but would lose the race on a volume whose delay is long. That was not tried.

## The other two misses are not the disk's

One run of each, at 20,000 writes/s on fast disks. Both had a late sender, so they show only where the time is not.

| | Ahead of the log's slowest requests | In the slowest 1% of writes |
|---|---|---|
| `whole-job`, while two nodes return | 110 KiB, most of it reads of old log. No request took over 6 ms | Every stage was tens of times its median, also those that touch no disk. The host stole 12 s |
| `retention` | No background request had over 260 KiB | The hops between nodes took 4 to 8 of 11 to 13 ms, and the log's stages 2 to 6 |

That agrees with [decision 173](173-upkeep-gives-way.md): five nodes on one machine wait for cores. At 2 TB, flushes, compactions and the collector together took about half a core, and lookups and reads 4.8.
**Neither scenario has been improved,** and both need a quiet machine to go further.
