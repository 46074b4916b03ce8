# 80. An entry has a head and a body

## The problem

History needs the row that each write replaces, and leases and users need other tables. The write path is to be rebuilt around batches, and the format should change only once for all that.

Version 4 mixed the leader's numbers with the client's bytes, and its link hashed all of them. So only the thread that orders writes could lay out or hash a value.
That thread copied each value twice and hashed it twice. Every node then hashed it for the running hash, for its row and for its slot.

## The options

| The entry is | For | Against |
|---|---|---|
| Version 4 with more fields | The least change | All of the above stays |
| The call, with fixed fields that the leader fills in | Nothing to parse. A prototype did this for puts, claims and deletes | A range delete or a transaction needs a second form. A lost claim is logged with its value |
| The whole call, and the leader's verdict | No copy at all | Compares and untaken branches are logged. A swap that compares values takes twice the log, and its segments are too empty to share with the state |
| **A head that names bytes of a body by offset and hash** | The body can be the whole call or only the parts that were used, and readers cannot tell | 12 bytes more for a new key with a long value |

Only the last was built. [Formats](../../docs/formats.md#an-entry) has its bytes.

| For checking a value | For | Against |
|---|---|---|
| When it is applied, refusing it | It covers the whole way | The entry has committed. A value that was spoiled on the leader would stop every node for good |
| **When it is received** | A value that was spoiled on its way to a follower is not acknowledged | Memory can still change it afterwards |

The running hash covers what happens afterwards, at no cost: it adds the hash that the store makes of each blob anyway. So each node now reads a value twice, and not four or five times.
Deriving the store's hash from the entry's would make that once, and save about 0.1 µs for 1.7 KB. But stored values would then have two kinds of hash, and
[the last time that they did](../bugs/a-crc-was-compared-with-a-hash.md) cost us bugs. We kept the store's hash.

An effect writes 0 for its own entry's index. A draft is therefore encoded whole on its worker, and the code that patched its revisions is gone.

## How batches will use it

This was the plan. [Decision 109](109-a-batch-is-the-unit.md) says which parts were built: a forwarded call is still protobuf, and the leader hashes its values.

1. The node that receives a call validates it, and lays out one record. That has a *plan*, with the compares and both branches' operations, and then the long keys and values.
   The plan names each of those by length, offset and XXH3, just as an effect does. A general transaction has a longer plan.
2. The plan also has each key's hash for the overlay. That is not logged: it would add 8 bytes to every deleted key, and would fix a hash that should stay free to have a seed.
3. The leader checks the record on the thread that reads it, and its driver evaluates the plan in place. The driver writes only the head, with the plan's hashes, and hashes that for the next link.
4. The head fixes where each value goes. So another thread can copy them into the batch, or the record's own bytes can be sent and written behind the head.
   If every value was used, the body is the record's tail as it is. Otherwise it is the used pieces, at new offsets.
5. A lost claim makes no entry. Should one need an entry for its answer, a receipt and an empty list are valid already.

`a_body_may_be_a_whole_call_in_any_layout` holds readers to this.

## What it costs

These are ns for each put on one thread, in a loop around the sequencer, the links and the recent rows. Each is the best of 3,000 rounds, in each of two runs on a busy machine.
Applying is decoding and hashing, without RocksDB. Keys have 32 bytes.

| A put | Version | Leader | Follower | Applying | Payload, bytes |
|---|---|---|---|---|---|
| A new key, 1.7 KB | 4 | 1,261, 1,325 | 330, 339 | 458, 453 | 1,759 |
| | 5 | 1,212, 1,171 | 338, 333 | 329, 324 | 1,771 |
| An overwrite, 1.7 KB | 4 | 1,907, 1,930 | 334, 345 | 438, 453 | 1,763 |
| | 5 | 1,784, 1,588 | 405, 363 | 408, 385 | 1,781 |
| An overwrite, 100 bytes | 4 | 887, 977 | 168, 186 | 97, 106 | 161 |
| | 5 | **1,278, 1,281** | **284, 281** | **243, 242** | **270** |
| A new key, 64 KiB | 4 | 46,552, 48,234 | 3,621, 3,925 | 9,493, 10,174 | 65,595 |
| | 5 | 22,242, 22,040 | 3,797, 3,777 | 3,436, 3,557 | 65,608 |

So overwriting a short value costs more, because the entry now carries the old one.

These are µs of CPU for each entry, on the leader / on one follower, in `tidemark-perf scenario harbor --rate 10000` on tmpfs. Other work kept the load of the 32 cores at 75 to 137.
CPU for each write depends mostly on the size of the batches, and so on that load.

| | 6aff338 | The commit before version 5 | Version 5 |
|---|---|---|---|
| In turn, round 1 | 41.5 / 23.8 | 45.2 / 26.1 | 45.4 / 26.5 |
| Round 2 | 64.9 / 36.4 | 100.2 / 54.7 | 100.6 / 55.2 |
| Round 3 | 64.9 / 36.0 | 60.4 / 34.2 | 62.0 / 34.9 |
| All at once and overloaded, the median of six | 36.6 / 22.5 | 37.5 / 23.7 | 35.0 / 22.0 |

No difference there is beyond the noise, except that the thread which flushes blobs takes 0.3 to 0.6 µs less. **The machine was too busy for a run at 40,000 writes/s, and no latency was compared.**

## Wrong guesses

- **That the previous row is nearly free.** With it, one entry could delete 14,000 keys with values of 120 bytes, and not 130,000. An entry that would not fit now names only the replaced values, as version 4 did.
  History will have to raise its floor at such an entry, until large deletes are done in another way.
- **That prefetched rows could give every short value with the row.** A large delete then copied each twice, and `bulk-deletes-pass-memory-limit-busy` failed with 261 MiB, against 228 before.
  They now give only as many as an entry has room for, and the case takes 225 to 227 MiB.
