# 66. 2 TB is tested on real rows over sparse values

Superseded by [decision 410](410-a-computed-state.md).

## The problem

Tidemark is designed for 2 TB a node, and no state above 10 GB had been run. Our largest disk had 30 GB to spare.

## Options

| | Verdict |
|---|---|
| Load 2 TB through the API | It takes eight hours at 40,000 writes/s, and five disks that we do not have |
| A small state with tiny blob files | It has the number of files, but not of rows. `make many-files` already does this |
| Apply real entries, and punch holes in the blob files | It has every format right by construction, but checksums 2 TB and compacts every row several times. Not built |
| **Write tables and slots directly, over blob files that are holes** | 2 TB with 350 million rows took 18 GB and 100 s |

`testing/perf/src/scenario/generator.rs` decides the shape of the state. It writes through `store/src/sparse.rs`, which is compiled only with a
feature, and which uses the store's own encoders. So the generator follows a change of format, and a test verifies every checksum and reads every
value of a small one. The scenario `sparse-state` gives that state to real servers by hard links.

| Real | Sparse or scaled | Not tested |
|---|---|---|
| Rows, Bloom filters, slots, checksums, and tables in levels | Old values are zeroes. Reading one reads its slot from the disk, but not the value | The disk's share of reading old values, and a whole pass of the scrub |
| 40,000 blob files of 64 MiB, with garbage at its bound | Most garbage is padding. 64 files have replaced values, tombstones and blocks on the disk | Hours of collection and compaction |
| The server, the log, and all that the load writes | At 2 TB there were 220 or 350 million rows, with values five or three times as long | 1.2 billion rows, and a file system that has aged |

A cold start empties the pages, directory entries and inodes of the scenario's own cgroup. It cannot empty the cache of a virtual machine's host.

## What it found

[The run log](../runs/sparse-state.md) has the figures and the machines. All of the machines were noisy.

| The cost at 2 TB | The cause | The change | Before | After |
|---|---|---|---|---|
| Voting after a cold start, on eight cores | One thread checked the sizes of 80,000 files, and the directory was listed eleven times | Eight threads check them while RocksDB opens, and three listings are gone | 1.6 s | 0.72 to 0.91 s |
| Applying waits when a scrub begins | RocksDB lists its directory under its mutex after any pause in deletions. It also did so every six hours | The scrub tolerates a table that has just been deleted, and the periodic listing is off | 23 ms | 0.1 ms |
| Every thread that opens a file waits, at 256 open files, 512 and so on | Linux doubles its table of descriptors, and waits for all cores if the process has threads | The table is grown before the first thread starts | 25 to 45 ms | The table does not grow below 32,768 |
| The trash grows at 150,000 overwrites/s | The deleter had a ceiling of 384 MiB/s | The ceiling holds only for whole directories | 8.6 GB after 60 s, and rising | Level at 2.4 GB |
| RocksDB freed a table in one call | Our second link to it often went before RocksDB's own | The deleter waits for RocksDB's unlink | One discard of 17 MB in a minute's trace | A test checks the order |

**The stalls of 30 to 55 ms in [decision 62](062-collection-debt.md) were probably the table of descriptors.** We traced a run like those. Its only
system calls over 20 ms were three that waited together for descriptor 512, for up to 45 ms. That fits one or two stalls in a run. It does not explain why the
old collector had none, and those runs cannot be traced now. Other programs on the same disk gave stalls of that size too.

**The collector keeps its pauses.** On a disk without a cap, they made no difference beyond the noise. On one capped at 150 MiB/s, as a rented disk is, the median write
took 2 ms with them and mostly 4 to 10 ms without, in four runs of each.

## What still grows with the state

- **A cold start,** by about 15 ms for each 1,000 blob files. RocksDB lists its directory seven times when it opens, and the blob files are in that directory.
  Every generated file is full. Rewrites leave smaller ones, [up to four times as many](063-merging-blob-files.md), and from about 50,000 files a start on eight cores would miss its 1 s.
- **A checkpoint** holds up applying for 24 to 44 ms, for the same reason. Single keys are served from [recent rows](057-recent-rows.md) meanwhile, and ranges wait.
  A directory of its own for the blob files would end this and most of the first cost. That changes the layout on disk, and was not tried.
- **The first read of each table** loads its filter and index, 1.4 bytes a row. On our disks, requests in the first 0.2 s after a start took up to 180 ms. At 150 MiB/s,
  220 million rows made requests fail for the first 1.7 s.
- **Reads of old keys,** once the rows do not fit in memory. That is the disk's own cost.

## Wrong guesses

- **We expected the list of blob files and the catalog to stall snapshots.** Each snapshot writes a list of 1.3 MB, and applying waited 1 to 2 ms for it. Nothing was changed.
- **The first fix for the scrub did not work.** We stopped pausing deletions, but RocksDB's call that lists the live files pauses them itself. Clients' latencies were too noisy
  to show either the stall or the fix. Timing the applier alone showed both, so the scenario now does that.
- **We blamed other programs for a late load generator.** They were part of it, but on eleven cores it also had too few threads.
