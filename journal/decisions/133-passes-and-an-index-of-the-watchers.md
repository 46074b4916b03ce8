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
| The index | A hash map for keys, and `interavl`'s interval tree for ranges. Equal scopes share a node | The other interval crates that we know are static, forbid overlaps, or need `Copy` bounds |
| Many ranges that each have many of a read's keys | Each read is sorted by key, and the match goes through the scopes once that is cheaper | Always by key: the work is the product of the two |
| Which late pass reads next? | The oldest every other time, the newest every fourth, and the rest in turn | In turn alone: passes at one speed never meet. The oldest alone: one watcher from an hour ago holds up those from a second ago |
| What can be skipped? | Stretches whose sorted 32-bit fingerprints lack the watchers' keys and prefixes | A Bloom filter: at 1% of false matches, 200 watchers match every stretch. The lowest and highest key: most stretches span all keys |
| Previous values | Read for one stream's turn, on a thread of their own | A second form of each read for each range ([104](104-previous-values-in-watches.md)): 20,000 ranges would each read the log again |
| A watch at a named revision | It is created at once, and held until one shared read has the compacted revision | Going by the store alone: a node could then serve a watch from before a `Compact` that it has acknowledged |

Fingerprints exist only for what a node has read, and take a third of 1/64 of `--memory-limit`. The first watchers on a node read everything, once.

## Results

With 20,000 watches that ask for previous values, at 40,000 writes/s, events took 3.7 ms at p50 and 6.4 ms at p99. Before, with 10,000 plain ones, they took 3.7 and 6.8 s, and most never came.

## Wrong guesses

- Streams first shared a linearizable read through an async mutex. A stream that holds it and then waits for a previous value would have held up every other. A task of its own now makes the reads.
- 100,000 watches could not be created at once. We blamed the 512 bytes charged for each unsent `created`, and made the replies to requests that arrive together one piece. The cause was that a connection
  takes each of its charges for a stream, and charges 1.5 KiB for that. A stream's watchers now share its charge.
