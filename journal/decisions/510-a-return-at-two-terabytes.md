# 510. A return still proves every row

**The target of three minutes for 2 TB is not met.** A tenth of that state returns in 29 s, which suggests five minutes. At the peak, on one machine for all five nodes, it would still take a quarter of an hour.

## The problem

A node that is behind every log reads all its rows, its donor reads all of its own, and the receiver then reads all slots. We estimated 15 minutes for 1.2 billion keys, with no sign of progress.
The first run, of 120 million keys beside 10,000 writes/s, took 131 s. [The last shortcut lost writes](../bugs/a-return-missed-changed-rows.md), so nothing may be skipped.

## The limit

| | At 1.2 billion keys | Time |
|---|---|---|
| The receiver's disk, at 2 GB/s | 42 GB of tables and 34 GB of slots | 38 s |
| The default `--background-rate`, which counts rows uncompressed | 55 GB and 34 GB | 110 s |
| CPU at each end: decompressing, decoding and hashing, as measured | About 90 ns a row | 110 s of one core |
| CPU at each end, as built | 550 ns a row, of which RocksDB's iterator takes 330 | 660 s of one core |

So three minutes need about four cores at each end, and 400 MB/s from the donor.

## What was in the way

| Cause | Change | What it gains by itself |
|---|---|---|
| The donor's scan yielded to slow commits, down to 32 MiB/s, which is 29 minutes | A class of its own. A follower that commits can do without yields only to syncs that are 2 ms slower. Any other donor yields as before | With a first version that still yielded to slightly slower syncs, 4.7 of the donor's threads waited for the scheduler, and now 0.8 do |
| After a range with a deleted key, the receiver asks for a sketch, and the donor read that range again. `steady` deletes in every range | The donor remembers the hashes of its last 32 replies. A sketch only advises, so a wrong one can cost only time | One of three scans, by construction |
| RocksDB hashed each record twice, to protect a cache that a scan never fills | Off for the two databases that are only scanned, which have small caches of their own | 14 of the 182 CPU seconds in a profile of the old scan |
| Six threads, each of which waits for the other end half of the time | One for each core, from 6 to 16. They narrow to six while replies are slow | Not timed alone |
| Each row was looked up in two SipHash sets and among 40,000 files, and was compared with the next changed key | A faster hash, a table of spans, and a search for each changed key | The sets and the tally took 8 CPU seconds of that unfinished run, and now take 4 |
| 42 GB passed through the donor's page cache | Direct reads, where the file system has them | Not timed. The donor reads about 1.4 times what it needs, since RocksDB reads ahead beyond each range |

No message has changed, so either end may be of the last release. The rule is the same too: a range is written only once it adds up to the donor's hash. All of the store's mutants are still caught.

After each transfer, the new state also compared its rows with all four members' at full speed, which is 220 GB at this size. That pass is now paced, unless an upgrade or an operator is waiting for it.

## The runs

Each is one run of `scenario steady --nodes 5 --faults return`. No answer was wrong and no request refused in those that ended. *Stored* rows lie on a tmpfs, and *computed* ones cost the emulated disks about 500 ns for each row that is read.

| Keys, rows, writes/s | Machine | `a0420f22` | Now |
|---|---|---|---|
| 120 million, stored, 2,000 | 15 cores of a busy one | Unfinished after 92 s and 182 CPU seconds | **30.2 and 28.5 s,** with 134 and 132 CPU seconds |
| 120 million, computed, 10,000 | All cores, under a load average of 40 to 70 | 131 s | 91 s † |
| The same | 15 cores | | 51 s †, and half done after 64 s |
| 1.2 billion, computed, 2,000 | 15 cores | | 26% after 180 s † |
| 1.2 billion, stored, 40,000 | 32 quiet cores, with 24 s stolen | | **17% after 145 s** |

† The donor still yielded to slightly slower syncs.

In the first row the 15 cores were 85% busy, with the five nodes' compactions too. In the last, 27 cores were busy. Its rate of 90 MB/s is about the class's floor, but a lack of cores would give the same, and we did not tell them apart.
By arithmetic, nodes with 16 cores of their own need two and a half minutes. **Only separate machines can show that.** A node that has missed hours must also fetch their values, which no scan shortens.

## Wrong guesses

- **We first believed that a row cost 160 ns.** `perf record -p` had missed most of the threads, which live for one request each. So we judged RocksDB's iterator good enough, and it is not.
- We took the first slow runs for the scheduler's alone. On the computed bed, making up the rows takes as much CPU as both ends do.

## What stands in the way

- **RocksDB's iterator** is 60% of the CPU, spread over dozens of small functions. A merge of the tables in Rust, on the parser of [decision 500](500-resident-tables.md), might take a third of that.
  It would be a second definition of what a state holds, and both ends would share its mistakes. So only the donor should use it, or only the receiver.
- Decoding a row's numbers takes a tenth, in calls that are not inlined.
- The slots are read after the rows. A sum for each file in the list of values would save 42 s, but a return would then install a damaged `.slots` file unseen.
- A return drops the counts, so the node counts all its keys again afterwards.

## Progress

`tidemark status`, `/readyz` and the log say how much of the check is done and how long the rest would take. The status has `bytes_checked` and `bytes_to_check`, and so have the metrics. The alert for a node that is not ready stays silent while they move.
The estimate is poor in its first seconds, and too long until the slots begin, since those are quicker than rows.
