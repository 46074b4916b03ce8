# 109. A batch is the unit

## The problem

After [decision 94](094-the-driver-only-orders.md) the leader's driver still took about 7 µs for a small write, and the target is 2.5. Its profile was flat.
Of 1,026 samples, 110 were `memmove`, 146 counted references, and about 60 allocated or freed. A write was its own message, queue item, job,
view, proposal and answer.

## What was built

1. **Batches.** The thread that receives a plain write lays it out as a record. A follower sends a round's records as one message, under a range of ids.
   The leader keeps those bytes as a batch with one ticket, one view, one proposal and one answer. The prefetching thread encodes each entry and reply.
   The driver checks hashes, patches the reply's revisions, and copies the entry into a chunk that it shares with its neighbours.
   A write to which anything unusual happens becomes a call again, so fences, retries and changes of leader have no second set of rules.
2. **One flat kind of table** for the overlay and the recent rows: the payloads, and a chain of hashes that needs no removal.
   The driver also touches a prefetched batch and a new chunk in one pass each, so that their cache misses overlap.
3. The recent rows' buckets are visited in one loop for each commit, and `refuses_puts` has a quick exit. This step was not timed.

## Measurements

Five nodes on tmpfs and 20 cores, for 4 s, while compilers kept the other 12 cores and their sibling threads busy. The runs of a group were made back to back,
and each was profiled for 1.5 s. `small` had no reads. "Stolen" is the time that the host took from all cores.

| Offered | Build | Served a second | p50 / p99, ms | Driver, µs | CPU, µs | Stolen, ms |
|---|---|---|---|---|---|---|
| `small`, 150,000/s, late sender | Step 1 | 149,261 | 6.9 / 29 | 5.1 | 83 | 30 |
| | Before | 145,916 | 35 / 107 | 5.9 | 83 | 120 |
| `small`, 220,000/s | Step 1 | 191,207 | overloaded | 3.9 | 76 | |
| | Before | 113,559 | overloaded | 7.8 | 119 | |
| `small`, 220,000/s, again | Step 2, with a driver that polls | 163,618 | overloaded | 4.5 | 91 | 750 |
| | Step 1 | 154,316 | overloaded | 4.8 | 91 | 240 |
| `harbor`, 120,000/s | Step 2, with a driver that polls | 119,683 | 9.7 / 39 | 6.4 | 124 | 290 |
| | Before | 95,113 | overloaded | 8.4 | 140 | 1,580 |

The same build of step 1 served 191,000 and 154,000, so only the large differences mean anything. **The targets of 2.5 µs and 250,000 writes/s were not reached in any run.**
After step 1 the leader's driver was no longer the limit: it ran for about 80% of the time, and each applier, which still wrote to RocksDB's memtables, for 85 to 90%.
A driver that is not saturated makes short batches, and pays more for each write.

Samples with call stacks show step 2 more clearly. These are for 1.5 s at 170,000 small writes/s, where 770 samples are 1 µs for each write.

| Samples | After step 1 | After step 2 |
|---|---|---|
| Leader: ordering prefetched writes | 1,221 | 1,061 |
| Of that, evaluating again after a hit in the overlay | 308 | 246 |
| Leader: recent rows | 433 | 175 |
| Four followers: recent rows | 1,844 | 741 |
| Four followers: checking bodies | 487 | 313 |
| The prefetching threads | 5,606 | 4,576 |
| Leader: outside our crates, which is mostly sockets and, after step 2, polling | 508 | 933 |

## Choices

| Question | Chosen | The other way |
|---|---|---|
| Where a short entry is laid out | The driver copies it into its own chunk of 16 KiB | The prefetching thread's buffer could be the entry. But one small entry would keep alive the values of 31 lost claims, and no bound would count them |
| How a reply's revisions are found | It is encoded for two consecutive indexes, and they are where the bytes differ | Walking the protobuf would repeat the rules of `draft_reply.rs` |
| Overlay and recent rows | Two tables of one type | One table would save the leader about 0.2 µs, and would have to roll back when a term ends |
| A batch that meets a slow read | Its other writes go back and are handed out singly, and each slow read halves the batches' length | With one thread for the whole batch, 32 cold reads would wait for each other. Neither was measured on a cold state |

## Not built

- **A plan that is evaluated in place.** A record still holds etcd's protobuf, and the one evaluator works on the decoded request. Decoding, evaluating and encoding took about
  2.2 µs of the prefetching threads, and 0.3 µs of the driver, out of 80 µs for a write on all nodes. A plan might save two thirds of that. Ranges, commands and drafts would all have to move to it.
- **Hashing on the receiving node.** The leader must check a value's hash anyway, and a key's hash has a seed of the leader's own. Both are made on the prefetching thread.
- **Entries without a reference count.** The log, raft-rs and the applier each take an `Entry` with its own `Bytes`. That is about 0.4 µs on each driver.
- **Keys of 16 KiB.** Records and entries allow any length. The limit is RocksDB's: a table's top-level index stays in memory, and has every key once a key fills a block of 4 KiB.
  [Keys of 4 KB broke the memory limit](../bugs/long-keys-broke-the-memory-limit.md), so the store needs another layout for long keys first.

## Wrong guesses

- **That eight spent batches would be enough to reuse.** Under load the rest were freed on the driver, which took 3% of it, and their lists grew afresh on the other thread. Up to 128 are now kept, if they hold little.
- **That counting references was dear in itself.** The samples on those instructions were mostly waits for earlier stores that had missed the cache. They moved when the stores did.

## On a quiet machine

[Later runs](../runs/batches-hops-and-the-scheduler-alone.md) time this change alone, in three alternating rounds.
