# A return fetches the rows that changed

## The problem

A node behind the log fetched only the values that it lacked, but listed every slot, copied all tables and checked them on one thread.
With 220 million rows it fetched 11.2 GB for 0.17 GB that it had missed. At 1.2 billion keys that would be 62 GB and 24 minutes.

## Options

[A prototype](129-journal-or-hashes.patch) in RocksDB alone has 10 million rows of 48 bytes. Half of the changes overwrite a random key, and half delete one.
Each figure is one run on one thread, on a machine with a load average near 100, so the times are good to a factor of two. The bytes of the last two rows are computed from the real differences.

| Option | 40,000 changes | 400,000 changes | Cost to each write | Verdict |
|---|---|---|---|---|
| Copy all rows | 480 MB | 480 MB | None | As it was |
| A journal of changed keys, and a read of each | 1.5 MB, 0.12 s | 14.5 MB, 2.3 s | 2.1 and 2.3 us more than 3.4, and 35 bytes | Lost |
| Read only the tables that have newer revisions. This finds no deletes | 1.0 MB, under 0.01 s | 9.4 MB, 0.09 s | None | Lost |
| The same, once those tables have been compacted into the rest | 2.9 s | 3.1 s | | |
| Hashes of ranges, and each range that differs is sent: 4, 16, 64 or 1,024 rows | 27, 34, 109 or 471 MB; 3.3 s | 82, 223, 435 or 471 MB; 3.9 s | None | Lost: scattered changes touch every range |
| **Rows by their revision, a hash of each range, and a sketch of its deletes** | 1.3 MB, 3.3 s | 11.8 MB, 3.9 s | None | Chosen |

The journal is much the faster after a short absence, and its time does not grow with the state. It lost for four reasons.

- Every write pays for it. At 40,000 writes/s it grows by 120 GB a day, which is over twice the tables of 2 TB. One of deletes alone, at 28,000 a second, grows by 85 GB.
- Reading its keys is slower than reading all rows once about 6% have changed. At 1.2 billion keys and the peak rate that is half an hour away, and the log covers the shortest absences.
- It proves nothing about the base. The running hash cannot help, since a donor no longer has it for the receiver's index, and it does not cover the stored rows. A proof needs a hash of all rows, and so the same reading.
- It needs a floor that every mend, rescue, restore and upgrade raises.

Undo records name the changed keys too, but last ten minutes, and cover neither new keys nor other tables.

A table's newest revision saves reading only until a compaction has mixed new rows into every table, which scattered writes soon do. It would also leave the old rows unproven.

## The design

[The ledger's page](../../docs/design.md#catching-up) describes it. It stores nothing new, and rests on one rule: a range is written only if it will add up to the donor's hash.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where are the changes written? | Into a linked copy of the receiver's tables, which one rename installs | Into the live database: a crash would leave a state at no index |
| How are deletes found? | A sketch of 8-byte cells, 1.5 for each deleted row. The receiver knows all candidates, so a cell needs no count or checksum | Halving ranges: 15 rounds, each of which reads the rows again |
| What if the rows differ in any other way? | The tables are copied | Sending that range: a fork also has wrong tombstones and values, and is too rare for rules of its own |
| Who sets a range's end? | The receiver, and the donor may end sooner | The donor alone: one range could cover a billion deleted rows |
| How are old values checked? | The rows' ids, lengths and hashes are summed for each blob file, and compared with its slots | Trusting them: that would save reading 39 GB of slots at 2 TB, but install a state with a bad `.slots` file |
| What does the donor read? | Its checkpoint's tables | A view: it would hold rows that are not durable yet, and the copy of the tables needs the checkpoint anyway |

A full copy is checked with the same sums, on six threads. That happens after the tables have arrived and not as they arrive, since a row is known only once every table that may replace it is there.

A checkpoint now links the tables that one MANIFEST names. It used to pause RocksDB's deletions, which stopped applying for 43 ms at 2 TB.
The mirror's list is saved once it lacks a 64th of the files, which is about 450 times for 32,000 files.

## Measurements

One run of `scenario sparse-state --sizes 50GB --cases return --rate 20000`, on a shared disk that other work used too. The state had 29.5 million rows and 1.9 GB of tables and slots.

| The node had missed | It fetched | From the first request to the installation | Level after | Writes, away and returning (p50 / p99 in ms) |
|---|---|---|---|---|
| 311,000 entries, or about 580 MB of log | 406 MB | 11.2 s, at a cap of 512 MiB/s | 14.0 s | 1.3 / 3.0 and 3.0 / 6.6, with a worst 100 ms of 62 |

The same run of the earlier build did not end in the time that we had. Scaled to 1.2 billion rows, the reading would take about six minutes at that cap. That was not run.

`scenario return --size 600MB --seconds 5` fetched 266 MB for 258 MB of missed live values, and was level after 1.8 s. In `scenario transfer --size 1GB --rate 20000`, whose receiver crashes and whose
first donor dies, the receiver fetched 0.97 times the size of its state. No answer was wrong in either.

The store's tests hold seven patterns of puts and deletes, with short and long values, to twice the size of the missed entries. Its random histories catch the mutants
`UpdateKeepsDeletedRows`, `UpdateTrustsBase` and `VouchWithoutChecks`.

## What is left

- The time still grows with the state, and an update that is interrupted starts over. It keeps its values.
- A range that has deletes is read twice on the donor.
- An incremental backup from another node than its base's still copies all tables.
- Damage in a part of the base that no row needs, such as a filter, is inherited. The scrub finds it, as it would after a catch-up by log.
