# 430. Reads are served where their connections are

## The problem

Beside 40,000 writes/s, 200,000 linearizable reads/s had a p99 of 34 ms, and the writes suffered with them. Every read went from its client thread to the driver, and most went on to a worker and back:
four hand-offs. The drivers took 4.2 cores and the workers 2.6. An earlier prototype had moved reads of single keys to the client threads. It skipped admission and the cache's misses, and had a p99 of 200 ms.

## The decision

A client thread sends the core one *barrier* for the reads that it has received, and serves them itself once that has passed (`core/src/shared_reads`).

- **The barrier is routed as a read of an empty range.** So no rule of safety and no message changes, and old members need know nothing. Where a read would be forwarded, the barrier fails, and its reads go to the core one by one.
- **Only successes are answered there.** Any refusal, a miss of the cache and a scan of over 256 rows go to the core, marked as confirmed. So rights, quarantine, damage, stalls, costly attempts and long replies keep their one path.
- **The queue is code of the core,** without I/O, and the simulator runs it. Random seeds catch its three mutants within seconds: joining a barrier that was sent, sharing a serializable one, and passing a failed one.

## How the readers see the recent rows

| Option | Verdict |
|---|---|
| The driver's hash table behind a lock, as in the prototype | A reader that loses its core while it holds the lock stops the driver for a time slice. Not built |
| A table for each thread | Each thread then works for every entry, even when it has no reads. Not built |
| The driver looks the keys up for a whole barrier | Work for each read stays on the driver. Not built |
| **The unchanging sorted runs that ranges already use** | No lock, and one mechanism for keys and scans. Sorting and searching them took about 1% of a client thread |

The price is that an entry which the store has applied is read from the store, although the driver still has it.

## What it gains

One cluster on 32 quiet cores switched between the variants every 500 ms, on fast disks. A cell is the median 100 ms window's p50 / p99 in ms. The switches are [a patch](431-switches.patch). The host stole 1.5 s in the run with five reads a write, and 22 s in the other.

| Load and client threads | Path | Writes | Reads | CPU a write, µs | Cores: drivers, client threads, readers |
|---|---|---|---|---|---|
| Five reads a write, two threads | Driver | 6.9 / 13.7 | 4.6 / 11.3 | 393 | 4.2, 5.9, 2.6 |
| | Client threads | 5.8 / 14.5 | 4.4 / 24.5 | 398 | 3.6, 7.5, 1.2 |
| Five reads a write, four threads | Driver | 8.0 / 14.6 | 5.2 / 11.1 | 412 | 3.8, 7.2, 2.4 |
| | Client threads | 6.8 / 13.1 | 4.5 / 10.8 | 439 | 3.7, 9.5, 1.0 |
| `harbor`, one thread, a disturbed run | Driver | 4.5 / 8.8 | 1.5 / 5.4 | 391 | |
| | Client threads | 3.8 / 8.0 | 1.2 / 4.5 | 392 | |

**The target of 5 ms for both is missed by far.** The median write gains a sixth, and no CPU is saved. These runs were made before the fix below.

The finished build then ran in turn with `338e9e33`, on 14 cores whose neighbours ran compilers. The leader's batches differ too. **With scans it was slower,** on cores that both builds saturated.

| p50 / p99 of writes, ms | `338e9e33` | Finished |
|---|---|---|
| 40,000/s | 2.5 / 7.9, 2.1 / 7.0 | 2.2 / 7.9, 2.3 / 6.9 |
| 20,000/s with 4.5 reads and half a scan each; the sender was late | 5.2 / 13, 6.8 / 18 | 6.1 / 24, 7.3 / 48 |

### On a quiet machine

`ee425607` and `bf426bf7` differ in nothing else that matters. They ran in turn for 4 s, at 40,000 writes/s on fast disks, with under 1 s stolen. A cell has the writes' p50 / p99 of three runs.

| Load at all five nodes | Through the driver | On the client threads |
|---|---|---|
| `harbor` | 2.0 / 3.1, 2.0 / 2.8, 2.0 / 3.3 | 2.1 / 3.2, 2.3 / 3.5, 2.1 / 3.2 |
| 200,000 reads/s | 5.4 / 12.2, 5.1 / 11.5, 4.9 / 11.2, and 400 µs of CPU | 4.9 / 10.3, 5.3 / 11.5, 5.2 / 10.9, and 434 µs |
| 180,000 reads and 20,000 scans a second | 15 / 76, 12 / 99, 14 / 104 | **13 / 137, 17 / 138, 18 / 229** |

So five nodes on one machine gain nothing, and scans lose. **Scans now go to the workers again.** That build was then compared in runs of 3 s, from which up to 9 s were stolen.

| Load | Through the driver | Single keys on the client threads |
|---|---|---|
| The scans above | 22 / 262, 13 / 145, 15 / 115 | 17 / 189, 13 / 201, 13 / 136 |
| 100,000 reads/s, and all clients at the leader | 7.2 / 15.8, 7.1 / 17.7, 5.5 / 12.3 | 4.7 / 15.8, 4.4 / 9.7, 4.0 / 8.0 |
| 200,000 reads/s there, through the stream | 13 / 53, 12 / 32, 11 / 19, and **17 to 31% of the reads refused** | 3.2 / 35, 3.6 / 8.3, 3.5 / 7.9, and none refused |

The design stays for the last two rows. It raises what one node can serve, which is what separate machines would need.

## Wrong guesses

- **That a turn of a fixed length would do.** A thread first served about 40 reads between two passes over its sockets. With too little CPU, it then spent its time on receiving, and answered none of 30,000 reads/s within their 2 s.
  That is probably the prototype's 200 ms, and the p99 of 24.5 above. A turn now grows with the reads that have arrived since the last. A thread that lacks time so slows its busiest sockets, and only costly reads queue and are shed. That [left a flood of scans unshed](../bugs/a-flood-of-scans-waited-in-the-sockets.md), so scans no longer count.
- **That short scans would mostly hit the cache.** In the runs above their workers still took 0.8 cores, against 1.1 before, and the client threads took 0.9 more. We suppose that one of ten values is nearly always cold,
  since sealed segments leave the page cache. Such a scan is begun twice. A thread could stop trying scans while most of them miss, which is not built.
- **That the driver was what reads cost.** It was a small part. See [decision 431](431-the-layout-of-threads.md) for where the time goes.
