# 113. Memtables of our own, flushed and not ingested

## The problem

Applying took 24 to 28 µs of CPU a write on five nodes, mostly for inserts into RocksDB's skip list, which miss the cache at each level. A batch of 200 entries ran
for over a millisecond, and woken threads queued behind it. A prototype that sorted its rows once and ingested them took 4.5 µs. It kept no undo records, checked no values,
and could not read what it had not yet ingested.

## Where the rows wait

| Option | Why it lost, or won |
|---|---|
| The driver's recent rows grow into the memtable | The driver would pay for seconds of rows and their cache misses, and every prefetch, draft, past read and collection would need a patch from it. Not built |
| Sort only when a scan or a flush asks | The first scan after a quiet second would sort 250,000 records. Not built |
| Sorted runs with a filter each, and no hash index | A claim's lookup would probe some 20 filters. Not built |
| **In the store: an arena, a hash index and runs of offsets** | Everything that reads a `StoreView` sees it. A lookup is one cache miss. Each write takes the merges on by twice its own size, so there is no burst and no thread |

The recent rows stay, because they let a read be answered in the driver's round and let the applier be woken once for 200 entries.

## How they reach RocksDB

**Ingestion was built first, and lost on safety.** [Its patch](113-ingestion.patch) has the parts that differ. It needed four things that we had not foreseen.

- The C API's table writer is not paced, and evicts the table from the page cache. So it needed C++.
- An ingested table has its sequence number only in the MANIFEST. A rescue needed a property for the case that the MANIFEST is lost.
- RocksDB does not delete old MANIFESTs after an ingestion. With the current one lost, our repair of `CURRENT` would have gone back to an older snapshot.
- **RocksDB appends an ingestion to the live MANIFEST** until that has grown by a quarter, and no option prevents it. We rely on a new MANIFEST for each edit: a power cut
  can leave a sector with durable records as noise. The test that cuts the MANIFEST at every length also found one cut that opened the snapshot before, unnoticed.

| The ways out | Why it lost, or won |
|---|---|
| A file system wrapper that turns each append into a replacement | It does not show a cut at the end of a record. Not built |
| Write the sorted rows to RocksDB's memtable, and flush that | One batch is a burst of 40 ms, and several are not atomic. Scans would step over rows that they cannot see. Not built |
| **A memtable class that stores nothing, and shows the flush our records** | The tables, the MANIFEST and the order of syncs are exactly as before |

The price is 130 lines of C++ against RocksDB's interface for memtables, one of its internal headers, and a line in its `LOG` for each flush, since it counts one record where it finds many.

## The figures

Five nodes on tmpfs and 20 cores, under a profiler, in single runs of 4 or 5 s with their warm-up. The columns are seconds of the threads' CPU time over all nodes. A run of `harbor` has about
280,000 writes, so one second is 3.6 µs a write.

| Load | Build | `apply` | Flushing and counting | `prefetch` | p50 / p99, ms | Stolen, ms |
|---|---|---|---|---|---|---|
| `harbor`, 40,000/s | Skip list | 6.6 | 0.7 | 2.6 | 0.95 / 5.6 | 2,580 |
| | Our memtable, ingested | 3.4 | 0.8 | 2.4 | 2.72 / 6.3 | 19,100 |
| | Our memtable, flushed | 3.3 | 0.9 | 2.4 | 0.85 / 3.2 | 4,640 |
| `small`, 130,000/s, beyond capacity | Skip list, which served 119,000/s | 14.8 | 2.3 | 4.7 | | 11,600 |
| | Our memtable, which served 97,000/s | 6.4 | 3.3 | 3.6 | | 31,800 |
| `harbor`, 40,000/s | Skip list | 7.2 | 0.6 | 2.7 | 0.98 / 2.4 | 80 |
| | With prefetching, a prepared index and [counts](114-counts-with-the-tables.md) | 2.8 | 1.2 | 2.4 | 0.79 / 1.6 | 30 |
| `small`, 100,000/s | Skip list | 14.5 | 1.2 | 4.0 | 4.19 / 10.0 | 200 |
| | The same | 5.1 | 3.1 | 3.5 | 2.13 / 6.3 | 330 |

So applying a write of `harbor` takes about 10 µs on five nodes and not 26, and 14 and not 28 with the flush and the counts. Ingestion was no cheaper than the flush. The CPU figures are this change's own.
The latencies are not: the later builds have other changes too, and only the last four runs had a quiet host. In two earlier pairs the ingesting build had a p99 of 3.2 and 7.8 ms against 2.6 and 3.4,
with six and thirteen times the stolen time. The gain in capacity and in catching up has not been measured alone.

A third of what is left in `apply` was the merging of runs, before it prefetched. A tenth is the hash of each value. We did not try a lower priority for the flush, which is paced in pieces of 64 KiB.

## Wrong guesses

- We expected ingestion to be the simple part.
- The hash index was allocated as zeroes. Each page was then read before it was written, and the kernel interrupted every core to replace its shared page of zeroes. That was 6% of the applier,
  and some of the drivers. A flush now prepares the next memtable.
- A request for a snapshot at first never waited. A child process of one test then applied all of its entries before any snapshot was durable. It waits again once five memtables are sealed.

## On a quiet machine

[Later runs](../runs/batches-hops-and-the-scheduler-alone.md) time this change alone, in three alternating rounds.
