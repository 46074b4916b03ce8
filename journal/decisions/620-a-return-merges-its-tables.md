# 620. A return merges its own tables, and reads its slots meanwhile

**A return of 2 TB now ends, but it took 372 s, and the target is three minutes.** In [that run](#a-whole-return-at-2-tb), the proof of all rows and slots took 255 s, and applying the gathered log 88 s.

## The problem

No return of 1.2 billion keys had ever finished. The target is three minutes, and [decision 510](510-a-return-at-two-terabytes.md) had checked 17% after 145 s.
[The last shortcut lost writes](../bugs/a-return-missed-changed-rows.md), so every row and every slot is still read, and no message has changed.

Even with cores to spare, the default `--background-rate` allowed no less than 68 s for the rows and then 42 s for the slots. Fetching the missed values comes before that, and applying the gathered log after it.

## Each change by itself

One thread read 5.7 million rows of the bed's two levels from a tmpfs. The figures are its CPU time for each row, in ns, on a busy machine. Runs of one case differ by about a tenth.

| Change | Before | After | Verdict |
|---|---|---|---|
| Merge the tables on the parser of [decision 500](500-resident-tables.md), in place of RocksDB's iterator | 217, 199 | 52, 60 | Chosen, for the receiver |
| RocksDB's iterator with a fixed readahead of 256 or 64 KiB | 217, 199 | 216, 200 | No gain in CPU |
| The same with pinned blocks | 217, 199 | 213 | No gain |
| The same without its counters of performance | 217, 199 | 237, 199 | No gain |
| A row's five numbers, inlined in place of prost's calls, with the merge | 69 | 64 | Chosen. In a profile of a return, they fell from 14 to 3 ns at the donor |
| Hashing in bulk | | | Not built. Both hashes of a row take under 10 ns |

Two changes save waiting, and no CPU:

- **The slots are read beside the rows,** on half as many threads. That hides at least 42 s at 2 TB, and about 185 s on the bed.
- The receiver counts its tables against `--background-rate` at their stored size, 42 GB in place of 55. With the slots, that cap then allows 95 s and not 110.

In a whole return of 120 million keys, the donor's threads took 200 to 255 ns for each row, and the receiver's 140 to 165.

## The runs

Each is one run of `scenario steady --nodes 5 --store-rows --faults return`, with temporary counters compiled in.

| Keys, writes/s | Machine | Before | Now |
|---|---|---|---|
| 120 million, 2,000 | 14 cores of a busy one | 70 s, under a heavier load of builds | About 18 s from the fetch to the installation |
| 120 million, 12,000, and then a killed leader | The same | | 24 s. No refusal and no wrong answer. The writes' median rose from 1.7 to 6.2 ms meanwhile |
| 120 million, 2,000 and 20,000 | Shared with 90 or more other busy threads | | 107 s, and about 55 s. The second refused 150,692 requests, and its sender was late |
| 1.2 billion, 40,000 | 32 quiet cores | 17% after 145 s | Values 7 s, rows and slots 193 s, linking the files 13 s, and then **no installation.** The run was ended by its time limit, so it has no latencies and no check of answers |

In the last run, 28 cores were busy and the rate was 5.3 to 7.3 million rows a second. The donor took 450 to 540 ns for each row, and the receiver 250 to 290.
Of the donor's 10 threads, about 3 ran, 3.5 waited for a core and 3.5 for the emulated disk. The slots came at 0.18 GB/s from that disk, and ended about 5 s after the rows.
Switches were tried in it for 9 s each:

| Switch | Million rows a second | Verdict |
|---|---|---|
| None | 5.5 | |
| The donor does not ask the scheduler | 5.5 | **So the scheduler's floor is not the limit,** which decision 510 could not tell |
| A request covers 61,440 records, and not 32,768 | 6.7 | **It stayed on for the last 160 s, and is not in the product.** Without it, the rows would take about 220 s. At 120 million keys it gained about 6% |
| That, and the scans never give way | 7.2 | Within the noise |
| That, and a fixed readahead of 256 KiB | 7.1 | The same |

### The wait after the proof

The node was still in `Store::fetch`. The only long step that is left there is the search for a fork, which reads all rows of both states again, the old ones on one thread, and shows no progress.
It runs if the node has applied any entry since the snapshot that it updated. A node that has just started may be applying its own log when the fetch takes that snapshot.
The fetch now takes another after the values, and a test fails without it. The next run met this race: its node applied 2,969 entries beyond the first snapshot, and the second snapshot took them.

A node still reads both states again if it has no room for that snapshot, or is applying its own log even after the values have come. It then logs a warning.

### A whole return at 2 TB

This is one run of `7dd52439`, with only a log line added for each step, on 32 quiet cores of an AMD EPYC. The load was 40,000 writes/s, and the follower was away for 26 s.

```sh
tidemark-perf scenario steady --keys 1.2e9 --nodes 5 --store-rows --states /dev/shm/states --seconds 15 \
  --faults return,leader-kill --serve '--log-retain 1GiB --memory-limit 4GiB'
```

| Step | Seconds |
|---|---|
| Starting, and the first snapshot | 2 |
| The missed values, and the second snapshot | 11 |
| The proof of rows and slots | 255 |
| Linking and listing 40,000 blob files | 15 |
| Looking for a fork, and installing | 0.6 |
| Applying 14 million entries, at 158,000 a second | 88 |
| **Until the node had caught up** | **372** |

The proof did 77% in its first 160 s, and then went at half that pace, which is 0.19 GB/s. That is the rate of the slots in the run before, so we infer that the rows had ended, and the slots took another 90 s.
Why they fell so far behind this time is not known. The machine had only 2 or 3 idle cores throughout the proof.

| Writes, in ms | Before the kill | While the node was away | During its return |
|---|---|---|---|
| p50, as the median of windows of 0.1 s | 5.5 | 4.9 | 10.7 |
| p99, the same | 12.5 | 9.0 | 24.3 |
| p99 of each whole minute | | | 24 to 48 |

- **No request was refused, and no answer was wrong,** among 16.9 million writes and 4.2 million reads. 10,001 keys were read back.
- The leader was killed next. The longest gap between acknowledgements in the whole run was 32 ms. The two kills cut off 4,776 writes and 1,222 reads on those nodes' connections.
- The sender was 2.75 ms late at p99, so **the scenario does not accept these latencies as a measurement.** They include the wait for cores that five nodes, their disks and the load share.
- The host stole 6.3 s from all cores together, in 422 s. A node had at most 3.0 GiB, and the machine's available memory fell from 70 to 31 GiB.
- The cold start before the load took 7.8 s, and missed its limit of 5 s.

[On five weaker machines](../runs/five-machines-at-two-terabytes.md#a-second-question), a return took about 15 minutes.

## Which end merges

| Option | If the merge loses a row | Verdict |
|---|---|---|
| Both | Both may lose the same one, and nobody compares it | Rejected, although it would save a further 150 ns |
| The donor, which also serves | It passes for deleted, and the receiver deletes it too | Rejected |
| **The receiver** | The sums differ, unless the donor has deleted that very row. The tables are then copied | Chosen |

The merge takes the newest run's version of a key, as RocksDB's lookups do, and reads no sequence number. A bad block, a key out of order, or one of RocksDB's range deletions, which we never write, also leads to a copy.
Seeded tests compare it with RocksDB's iterator through flushes and compactions under open views, on ingested tables, and after 1,000 flipped bits and cut files. The fuzzer of blocks covers its cursor.

## Why the slots need not wait for the rows

A file was vouched for if its slots without tombstones added up to the blobs of the new rows. The update writes tombstones, so that had to follow it.
The update knows the id, the length and the check of each blob that it replaces, and now adds those up too. The slots without *old* tombstones must equal both sums together.
No two slots have one id, so this implies the old condition. It is a little stricter: a replaced row's check must match its slot too. A file that fails is compared with the donor's list, as before.

## What it costs

- 250 lines, and a second reader of tables that must follow RocksDB's format.
- The receiver holds a descriptor for each table that a thread is reading, beside RocksDB's own, and up to 256 KiB for each run in each thread.

## Still open

- The slots' pace, and the 15 s of linking. Each second before the installation also adds a third of a second of applying.
- A return drops the counts, so the node counts all its keys again afterwards.
- RocksDB's iterator at the donor is now the largest part.
