# 114. Counts are kept with the tables

## The problem

etcd's `count` is of the whole range. A page of ten keys out of ten million scanned them all, in 3.3 s, and a list in pages did so for each page. The target is 10 ms,
also at a past revision and just after a start. Applying must still read nothing.

## The options

Only the last was built.

| Option | Why it lost, or won |
|---|---|
| A count in each table's properties | A key may be in several tables, and a compaction cannot tell whether it existed below its inputs |
| Buckets in memory | They scan once after every start. Under random creations every bucket has changed since any past revision, so those scan too |
| A merge operator on counters | Applying an entry twice would count twice, and mends and rescues do that |
| Buckets of a fixed size, in pages | At a billion random keys each flush would rewrite 9 MB of them |
| **Buckets of about the root of the keys, and a list of creations and deletions for each flush** | One record of about 1.7 MB at 1.2 billion keys, by our estimate. The lists make any past revision a subtraction |

A flush works both out as it passes its sorted rows, and writes them into the same table. The record carries the position and hash of its rows. So whatever else changes the rows, be it a tool or an earlier
build, invalidates it without knowing of it. The keys are then counted again in the background, and ranges scan meanwhile.

The ends of a span are found by counting both sides of a bucket at once. Ascending keys put a whole flush into one bucket, and a span that ends after them then costs nothing before that bucket is split.

## The figures

One run of `tidemark-perf scenario sparse-state --sizes 17GB --cases count`: one node with ten million keys, asked through gRPC. The machine's load was about 100 on 32 cores, and the load's sender was late,
so these show only the order of magnitude.

| A page of ten keys out of all | ms |
|---|---|
| By a scan, while the keys were first being counted. That had finished by the time it returned | 6,139 |
| At the present revision, beside 20,000 writes/s of `harbor`: the median, and the slowest | 9.5, 35 |
| At a revision of the last 8 s, likewise | 10.7, 46 |
| The first after a start | 3.2 |

A plain read's p99 was 12.5 ms in that run. So the target is met after a start, and has yet to be shown under load. Splitting buckets takes about 0.8 µs a write of `harbor` on five nodes.

## What is left

- A count passes over the memtables, which is up to a few milliseconds at the highest rates. So a range counts 2,048 keys one by one before it asks.
- A put counts as a creation if its version is 1, and every deletion as one of an existing key. A large delete that hides keys and sweeps them later must mark its effects otherwise.
- A node that returns from behind the log drops its counts, although it could take its donor's.
