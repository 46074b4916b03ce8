# 470. A backup's objects lie behind the disk's interface

## The problem

[The archive](411-the-archives-design.md) needs a base of 2 TB that takes no room on the node, and does not hold up its collector for the hour of the upload. A later base must send only what is new.
A restore must read that base, and then replay entries to any index. None of this may become another way to build a state, since a fix has so often reached only one of those.

## Options

| Option | Verdict |
|---|---|
| Upload a checkpoint's hard links | It pins all that the collector frees in an hour, and files differ between nodes, so a change of uploader sends everything again |
| A fetch of its own for objects, with a sum for each file | The rules for holes, forks, garbage and resuming would exist twice |
| The mirror writes each file, uploads it and deletes it | A node's disk writes and reads 2 TB for each base. Each try with a dead sink also leaves six more files behind |
| **A `Disk` on which a new blob file goes straight to the sink, and leaves a *stub*** | The mirror needed one flag. No value touches the local disk |

A stub is a symbolic link whose text has the file's size and objects. A small file with a magic number was the alternative, but an unfinished `.values` file begins with a client's bytes.
Links, renames, lists and resuming all work on stubs, so the store's mutants guard the archive too.

Files are cut into objects of 16 MiB. So the archive implements only `get` and `put` of whole buffers, with no multipart upload, and memory is bounded although a table may have 512 MiB.

## What changed for every backup

- **Sparse files are rewritten before the checkpoint.** A base's files that are under half live used to be rewritten one at a time while the donor collected nothing. Neighbours are now merged too, so their number stays level.
- **Slots are read six files at a time** while the checkpoint is held. One at a time, 32,000 requests of 50 ms would have taken 27 minutes.
- **Every restore is a fetch from the backup.** The copy of whole files and its staging are gone. [The note that kept it](../bugs/a-chain-of-backups-outgrew-its-disk.md) said that early formats give no single values, but their slots are translated as they are read.
- **A donor decodes only the slots that it lists.** It decoded a whole file for each list of 32,768, and a file of 250-byte values has eight lists' worth.

## The replay

One thread proves each whole run, and another applies it. The proof covers indexes, terms, links, each entry's own hashes and, if the run has one, the running hash.
Checking the running hash after applying would save a pass, but a snapshot can happen at any moment, and would then keep a foreign entry. The archive's runs have no running hash, so it proves the first link itself.

## Numbers

These are from `examples/rebuild.rs`, on 15 cores of a busy machine, with all files in memory. Its objects take 30 ms a request and 80 MB/s a stream. Each figure is one run, and the slowest replays ran under a profiler.

| | 1,900-byte values | 250-byte values | Target |
|---|---|---|---|
| Replay, in entries a second, with the last snapshot | 341,000 to 399,000, in seven runs | 352,000 to 545,000, in four | 400,000 |
| A base to objects, of 3 GB | 293 and 297 MB/s | | |
| A restore from objects, of 1.5 and of 3 GB, reading one object ahead | 405 MB/s, and not run | | |
| Two ahead | 374 and 435 MB/s | | |
| The rest of the file ahead, as now | 473 and 578 MB/s | | 560 MB/s |
| A backup of 0.5 GB to a directory, before and after the donor's shorter decoding | | 135 and 330 MB/s | |

About a second of each restore from objects is fixed: its tables come first, and its rows are checked last. We guessed that two objects ahead would do, but each new file of the mirror straddles two of the backup's, and waited three times.

A restore by value is parallel, but costs CPU for each value. These are three alternate runs of `tidemark restore` from a directory:

| Backup | Whole files | By value |
|---|---|---|
| 1.1 GB, of the `harbor` workload | 0.89 to 0.93 s, and 1.4 s of CPU | 0.52 to 0.56 s, and 3.2 s of CPU |
| 0.54 GB, of the `small` workload | 0.65 to 0.69 s, and 1.6 s of CPU | **1.41 to 1.53 s,** and 5.5 s of CPU |

So short values restore at half the speed, if the disk is no limit. We accept that for one path, which most backups in a chain took already.

## What stands in the way

- **The tables need local room,** about 4% of the state, unless the donor is on the same file system. The proof that each row has its value needs them opened. A donor could add up its rows itself, but that needs a new request, and would prove less.
- A base reads all slots from the sink twice, which is 3% of its size. 411 proposed a sum for each file. That would be a second proof beside the one that every fetch runs.
- Each value in a kept file that has died since gets a tombstone in the new tables, and 16 bytes in a local file meanwhile. That is about 7 GB at 2 TB.
- Nothing checks that the sink still has the `.values` objects of a base. Only a verification does.
- A sink gets one stream for each of six files, and the fetch of a file waits for its uploads.
- Short values are listed twice, and looked up by interpolation although they come in order. A backup could give a run of them without either.
- Nothing was run beyond 3 GB, or against a real object store.
