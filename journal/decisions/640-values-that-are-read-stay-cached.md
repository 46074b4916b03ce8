# 640. Values that are read stay in the page cache

## The problem

Beside 40,000 writes/s, 180,000 reads and 20,000 short scans a second had a p99 of 82 to 305 ms, against a target of 10. The log and the state dropped each segment from the page cache about 2 s after it was written.
So most scans read the disk, and those reads filled the cores. Even the load's sender was 50 to 250 ms late. [Decision 23](023-ranges.md) had rejected leaving all values cached, since a growing cache spoils the main job's tail.

## The options

| Option | Verdict |
|---|---|
| A fixed number of segments | It grows the cache of nodes that only write, and suits no size of machine. [Timed once](530-a-barrier-names-its-keys.md) |
| Keep each file that was itself read much | Scans spread over all files, so after about a minute none would qualify. Not built |
| A cache of values in the process | It would come out of `--memory-limit`, and scans read the whole state. Not built |
| **Keep files while the node reads many stored values, and all values fit** | Chosen |

"Many" is one read for each 16 KiB that is written. Misses would then grow the cache anyway. "Fit" is half of the machine's or the cgroup's memory beyond the limit. So a state of 2 TB is treated as before.
The log now leaves a segment that has a second link to the state, so one place decides. A `--memory-limit` of 4 GiB so keeps four segments cached, as the state always meant to, and not two.

## What each change gains

One build with [switches](640-switches.patch) ran on 32 quiet cores, with five nodes, fast disks and 40,000 writes/s, for 4 s after 3 s. A cell has p50 / p99 in ms. No call was refused, and no answer was wrong.
The host stole 5.3 s from the run with a star, and at most 0.6 s from the others.

| Load | Variant | Writes | The reads' p99 |
|---|---|---|---|
| With scans | Before | 13 / 131, 14 / 277, 31 / 305* | 138, 274, 309* |
| | Values stay | 5.7 / 11.7, 5.7 / 12.1, 6.1 / 13.2 | 9.7, 10.2, 11.6 |
| | **And reading ahead** | 5.5 / 11.8, 6.2 / 12.9, 6.6 / 15.0 | 10.1, 10.9, 13.4 |
| | And an eighth of the barriers | 5.6 / 11.4, 5.9 / 12.8, 5.5 / 12.2 | 9.4, 10.5, 10.8 |
| | Or 14 sending threads, for 8 | 7.0 / 14.6, 6.6 / 13.6, 6.9 / 16.9 | 11.9, 10.9, 14.7 |
| 200,000 single reads | Before | 4.8 / 10.9, 4.6 / 9.7, 5.2 / 12.4 | 8.9, 8.3, 11.5 |
| | **After** | 4.8 / 10.2, 4.3 / 9.0, 4.7 / 10.6 | 8.6, 7.4, 9.3 |
| `harbor` | Before | 2.0 / 3.2 | 2.2 |
| | **After** | 1.9 / 2.9, 2.1 / 3.1, 1.9 / 3.2 | 2.0, 2.5, 2.6 |

**Both targets are still missed:** by 2 to 5 ms with scans, and by a factor of two without. Scans now add little. The nodes take 17 to 18 cores and the load 5, and its sender is still 2 to 3 ms late at p99.
The runs are short. Once the values outgrow the memory, scans miss as they did. Fewer barriers are within the noise, and are not kept.

All these runs had a checker that writes its shared words only when it has learnt something. That was not timed alone, and the load's 5 cores are what they were.

### Reading ahead

A range's values were read in turn, with two waits for the disk each. Once one has taken over 60 µs, the slots of the next files are now asked for together, and then their values. One request does so at a time, so that fsyncs wait behind few more reads.
Five nodes on 14 busy cores had network volumes, segments of 4 MiB, 8,000 writes and 400 scans a second. A cell has p50 / p99 in ms.

| Variant | Scans | Writes |
|---|---|---|
| In turn | 3.7 / 7.6, 3.5 / 7.6 | 2.8 / 4.3, 2.6 / 4.1 |
| Each value is read ahead | 2.6 / 4.5, 2.2 / 11.3 | 2.9 / 4.6, 2.5 / 4.7 |
| In turn, later | 3.6 / 7.4, 3.5 / 7.5 | 2.8 / 4.2, 2.8 / 4.0 |
| **One value of each file,** in the finished build | 2.3 / 4.0, 2.9 / 5.7 | 2.7 / 3.9, 3.3 / 5.7 |

The first form multiplied the reads of neighbouring values by six, which a test caught. So only one value of each file is read ahead. It was not timed at 2 TB, or on a volume with few IOPS.

## Where a cached scan's time goes

It takes a worker 128 µs: about 40% for the values, of which two fifths find their slots, 20% in RocksDB's seek, 9% in the unstored runs, 8% in the memtable's runs, 8% for sleeping and waking, and 5% for encoding. Counting costs nothing that shows.
All scans together take 2.5 cores, so none of those parts would move the p99.

## Reads beyond a node's capacity

A lone relaxed node on two cores had 1,000 small writes/s on the same connections as its reads. Each cell is one run of 2 s, and has the reads served a second, and the writes' p50 in ms.

| Offered | As it is | No connection counts as [behind](../bugs/a-flood-of-scans-waited-in-the-sockets.md) | Two client threads |
|---|---|---|---|
| 120,000 on 20 connections | 36,000; 14, and 13% were refused | 97,000; 268 | All; 1.2 |
| 160,000 | **None**; 524 | 53,000; 1,548 | All; 4.7 |
| 130,000 on one | 74,000; 750 | | |
| 200,000 on one | 28,000; 1,524 | | |

**Both known issues are confirmed.** The read itself is 12% of a saturated thread's time, and its reply about as much. The rest is HTTP/2 and the kernel, which a refusal needs too.
So a thread that is offered a third more than it can serve has no time left to serve any. It can only choose between late answers to all and prompt writes, and we keep the writes. A real fix needs a cheaper HTTP/2.

A node of two or three cores now gets the second thread, but only once the first is saturated. The switch allowed it sooner, and the finished rule was not timed. Nor was a load of writes on such a node.

## Wrong guesses

- That the generator, or the scan's own CPU time, was much of the 82 ms. Both were late because of the misses.
- That the reads since the last flush were a rate. Two flushes may follow each other at once, and the second then evicted a file. Reads now earn a bounded credit.
