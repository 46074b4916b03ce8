# Passes over the log, each with an index of its watchers

## The problem

Every watcher compared its range with every event, and every stream was woken for every batch. With 10,000 watches at 40,000 writes/s, events came
seconds late. Each watcher that was behind read the log for itself: 200 that resumed together got 31 of 5,400 events in 30 s. A stream
created its watches one read at a time, and one that named its revision waited for a read of the compacted revision.

## The options

Only the last was built, so there are no figures against the others.

| Option | Verdict |
|---|---|
| Push each event into a queue of each stream, as etcd does | One event for 100,000 watchers of a key is 170 MB of copies. References are smaller, but a stalled stream then pins whole reads. Either needs a second path for the watchers whose queue is full |
| One index for the live watchers, and a scan for those that are behind | 100,000 watchers that resume together cost 10 ms for each 4 ms of log, by arithmetic, and so never catch up |
| An index for each place in the log, which only says who is owed a read | Chosen. A watcher stays a cursor, nothing queues, and live and late watchers have one mechanism |

## The choices within that

| Question | Chosen | Rejected, and why |
|---|---|---|
| The index | A hash map for keys, and `rb-interval-map`'s interval tree for ranges. Equal scopes share a node | `interavl`: see the wrong guesses |
| Many ranges that each have many of a read's keys | Each read is sorted by key, and the match goes through the scopes once that is cheaper | Always by key: the work is the product of the two |
| Which late pass reads next? | The oldest every other time, the newest every fourth, and the rest in turn | In turn alone: passes at one speed never meet. The oldest alone: one watcher from an hour ago holds up those from a second ago |
| What can be skipped? | Stretches whose sorted 32-bit fingerprints lack the watchers' keys and prefixes | A Bloom filter: at 1% of false matches, 200 watchers match every stretch. The lowest and highest key: most stretches span all keys |
| Which reads are throttled? | Those of segments that have left the page cache | Those over 4,096 entries behind, as before: that is 0.1 s at peak, and the throttle may give less than the log grows by |
| Previous values | Read for one stream's turn, on a thread of their own | A second form of each read for each range ([104](104-previous-values-in-watches.md)): 20,000 ranges would each read the log again |
| A watch at a named revision | It is created at once, and held until one shared read has the compacted revision | Going by the store alone: a node could then serve a watch from before a `Compact` that it has acknowledged |

Fingerprints exist only for what a node has read, and take a third of 1/64 of `--memory-limit`. The first watchers on a node read everything, once.

## Results

`tidemark-perf watches`: five strict nodes on tmpfs share 20 cores with the load, which is 40,000 writes/s of 1.7 KB for 3 s. Other work filled the machine's remaining cores. Each row is one run, and times are p50 / p99 in ms.
The parts of this change were not timed apart. The earlier build also lacks other work on the path of a write, so compare writes only with the first row.

| Watches at one follower | Events | Writes | Cores for watches | Peak memory, MB |
|---|---|---|---:|---:|
| None, four runs | | 1.0 / 2.3, 1.1 / 2.3, and with earlier builds 1.4 / 3.0, 1.3 / 4.2 | 0 | 150 to 190 |
| Before: 10,000 keys in 100 streams | 3,700 / 6,800, and 62% never came | 3.7 / 8.8 | 0.87 | 185 |
| 100,000 keys in 100 streams | 2.8 / 5.3 | 1.0 / 2.4 | 0.42 | 260 |
| 100,000 keys in 8,000 streams on 2,000 connections | 3.2 / 5.6 | 1.0 / 2.4 | 0.54 | 350 |
| 100,000 keys in as many streams, with `--memory-limit 8GiB` | 3.0 / 5.8 | 1.0 / 2.6 | 0.50 | 680 |
| 100,000 prefixes in one stream, beside ten feeds that never read | 4.1 / 16.4 | 1.0 / 2.7 | 0.68 | 290 |
| 20,000 keys with `prev_kv` | 3.7 / 6.4 | 1.5 / 2.8 | 0.74 | 210 |

| Watches that resume together | They had all missed events after | Writes |
|---|---|---|
| Before: 200, from the last 2 s | Never: 18 of 138 events came in 6 s | 1.5 / 4.0 |
| 200, from the last 2 s | 0.35 s | 1.1 / 2.5 |
| 100,000, from the last second | 0.72 s | 1.1 / 3.5 |
| 200 again, once recent reads were no longer throttled | 0.32 s | 1.1 / **6.0** |
| 100,000 prefixes from the last second, likewise | 1.44 s | 1.2 / **10.4** |

The writes of the last two runs miss their budget. One run of each cannot tell whether the unthrottled reads or the busy machine caused that.

A stream with one watch at a named revision opens in about 100 µs (one run of about 20 gave 592), against 208 and 484 before. 100,000 watches in 100 streams are created in 0.2 s. A long way back on a real disk has not been timed.

## Wrong guesses

- Streams first shared a linearizable read through an async mutex. A stream that holds it and then waits for a previous value would have held up every other. A task of its own now makes the reads.
- 100,000 watches could not be created at once. We blamed the 512 bytes charged for each unsent `created`, and made the replies to requests that arrive together one piece. The cause was that a connection
  takes each of its charges for a stream, and charges 1.5 KiB for that. A stream's watchers now share its charge.
- We took `interavl` for a logarithmic interval tree. Its query prunes only to the right, so with 100,000 prefixes 1% of the events came. The tests checked answers alone, and only the benchmark showed it.
