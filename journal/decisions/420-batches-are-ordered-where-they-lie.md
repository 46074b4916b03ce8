# 420. Batches are ordered where they lie

## The problem

The leader's driver should take 2.5 µs for a write at 100,000 writes/s. It took 8 with polling, and 5.3 without. **It now takes 4.7, so the target is missed by nearly half.**

Except in the last table of gains, figures are from five nodes on tmpfs, on 15 cores of an Intel VM whose other cores were compiling. The builds were incremental and did not poll. Trust CPU times to about a tenth, and no latency.

This was the leader's driver under `harbor` at 80,000/s, by `perf` with call stacks. At that rate it still reads the peers' sockets itself.

| Share | Work |
|---|---|
| 21% | Ordering: 5 evaluating again, 4.5 copying prepared entries, 1.5 proposing, 1.3 fetching the batch into the cache |
| 18% | Reading and decoding the peers' messages |
| 14% | The replica: acknowledgements, appends and the log's notices |
| 13% | Writing to peers, and waking the log, the prefetching thread and the client threads |
| 5% | Admitting and answering its own clients |
| 5% | Reads |
| 3% | Recent rows |

No function but `memmove` had over 3.3% of the samples.

## The options

| Design | Verdict |
|---|---|
| One entry spans the revisions of a batch | Not built. The parts of the replica that go through each entry are about 6% of the driver, and recent rows must see each write anyway. It would change blob ids, watches, the relaxed window, recovery and the archive |
| Workers order their own batches, under a lock | Not built. It would take all ordering off the driver. But indexes would be given out beside a replica that proposes memberships and changes terms, so the overlay would need a rollback. A worker that lost its core would hold up all others |
| **One entry for each write, laid out by the worker where it stays** | Built. No stored format changes |
| XXH3 with AVX2, from `twox-hash` | Not taken. It hashes 1.7 KB in 101 ns instead of 166, which is about 1 µs of a write's 105 |

## What was built

- **The driver copies no prepared entry.** A worker puts the short entries of a batch in one allocation, each with room for its link and receipt. If most of them will be dropped, as when thirty claims go for one slot,
  the driver copies the survivors, which would otherwise keep all in memory.
- **A blind put follows the overlay.** The driver encodes a new list with the previous row, in front of the value and its hash. A replaced row with a lease goes the old way (the mutant `FollowLeasedRow`).
- **One loop orders all batches,** and the leader's own writes wait as a run too.
- **The writes of a batch that change nothing wait as one.** Their short replies travel in one message, and in one early message from cluster version 12 on. Each took two messages before. Refusals still travel singly.
  An early answer may now wait for an entry of its own batch (the mutant `AnswerEarlyWithoutNewEntry`).
- **A write that would wait for the disk leaves its batch on the worker.** Batches no longer shrink after a slow read.
- **An append is cut and weighed without a pass over its entries,** which was made twice for each follower.
- **The window is sized by time.** It takes whatever arrives, up to 16,384 writes if the memory allows, until 2,048 of them have been there for over a tick.
  A window of the recent rate times some time was rejected: it is small just when a burst begins, and shrinks for good on a link that is slower than that time.

Calls share a batch only if they share a deadline. Otherwise a lost claim could be evaluated again because its neighbour had expired, and be written while its early answer was on the way.

## What it gains

Each cell is one run, in µs for a write, before and after all of those changes. They were not timed alone.

| Load | Leader's driver | Prefetching | Sender | All five nodes |
|---|---|---|---|---|
| `harbor`, 100,000/s, which saturates the cores | 5.2 → 4.7 | 5.9 → 7.0 | 3.2 → 3.4 | 104 → 106 |
| Only puts, with a skew of 1.5, 80,000/s | 8.8 → 8.1 | 5.6 → 6.7 | 4.2 → 4.2 | 125 → 127 |
| Only claims, with a contention of 0.95, 100,000/s | 9.5 → 9.2 | 5.4 → 5.9 | 2.8 → 2.4 | 85 → 84 |

**So work has moved from the driver to the workers, and the sum is no less.** The later build also has other changes to the store's lookups.
A sale by `Add` is evaluated again on the driver. 40,000 a second on one key were all served, with a median of 1.7 ms and no more of the driver than other writes take.

The batches and the window were then timed together on a quiet machine of 32 cores, with polling, in three alternating runs of 4 s. The host stole up to 5.7 s in the first run of a kind. **Only saturation shows a gain that may be more than noise.**

| Load | Before | After |
|---|---|---|
| 40,000/s, p99 in ms | 4.5, 3.3, 2.8 | 4.6, 3.7, 2.7 |
| 100,000/s, p99 in ms | 57, 12.6, 13.3 | 20, 12.4, 12.5 |
| 100,000/s, µs of the leader's driver and of all nodes | 8.2 and 165 | 7.7 to 8.3, and 165 |
| Threefold bursts, p99 in ms | 12.4, 11.0, 9.3 | 9.9, 8.2, 9.5 |
| 95% lost claims at 100,000/s, p99 in ms | 10.5, 8.6, 9.2 | 7.1, 8.7, 8.6 |
| Thousands served a second, of 160 offered by stream | 113, 130, 114 | 116, 141, 133 |

That was before [the zeroes kept up](422-zeroes-that-keep-up.md).

## Where the driver's time now goes

This is `harbor` at 100,000/s without reads, with the receiver in use.

| Share | Work |
|---|---|
| 30% | Ordering: 8 taking prepared writes, 4 evaluating lost claims again, 3 the survey's cache misses, 2 proposing |
| 21% | The replica |
| 9% | Its own clients |
| 8% | Recent rows |
| 8% | Waking other threads, and queuing messages |

Across those, counting references to payloads is 7%, the allocator 8%, and moving large structures 5%.

## Wrong guesses

- **That the work for each write is what fills a driver.** Below saturation it does as many small rounds as there are messages, and is nearly always busy, with or without polling. See [decision 421](421-pacing-forwarded-writes.md).
- **That the copy was the cost of a prepared write.** The lines that the driver now writes in place belong to another core, and it waits for them instead.

## What stands in the way

Ordering, recent rows and the replica together take about 2.8 µs, in pieces of at most 0.4. Only ordering on the workers would remove a large one.
Even then, the figure at 100,000/s depends on how often the driver lets itself be woken.
