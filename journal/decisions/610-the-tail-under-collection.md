# 610. The tail under collection is partly the bed's

## The problem

In [a whole cycle at 2 TB](../runs/a-whole-cycle.md), the writes' p99 grew from 2.2 to 9.6 ms once the history was full. Nobody had traced it.

## What the traces show

A lone node ran `steady` at 2 TB for ten minutes with 60 s of history, on a quiet AMD VM. Its writes' p99 was 4.8, 7.0, 6.7, 6.8, 8.3, 6.2, 7.7, 7.6, 11.6 and 9.7 ms, and the median rose from 2.0 to 3.6.

- **The slowest 2% of the writes spend 4.1 to 7.2 ms in the log,** after the first minute. The way to the log took 1.2 to 10 ms, with the high figures in minutes that had long stalls.
- **The log waits for the device, and not for the journal or a lock.** On a busy machine at 120 million keys, its writer was blocked in the kernel for over 2 ms 182 times in 32 s. Of those, 181 waited for its own blocks, and one for ext4's journal.
- **The device was not slow for its bytes.** At 2 TB the log's six slowest requests in 15 s took 22 to 41 ms, with about 100 KiB ahead of them. The emulated disk should take 0.05 ms for that.
- **One thread of the bed did all the disk's work.** It compressed every write, freed what was discarded, and took 10,000 page faults a second. It was 41% busy. Its memory grew from 2.8 to 14.6 GB in six minutes.
  As compactions replace the computed tables, reads of rows move to that thread too: 41 MB/s after eight minutes. So the bed gets slower through a run, which no SSD would for this reason.

## What was tried

| Change | Whose |
|---|---|
| The compressing disk has eight threads and a lock for each MiB. It frees discarded pages on another thread, and keeps its memory. Its delay and bandwidth are the same | The bed's. **It makes no node faster** |
| More loops [offer their cores](173-upkeep-gives-way.md): a compaction that drops expired history, the collector's planning, and each pass over all 40,000 blob files | The product's. Not kept |
| Compactions ask for time slices of 100 µs, so that any thread may preempt them | The product's. Not kept |

One node switched each change every 250 ms, in a shuffled order, so all met the same machine. [The patch](610-switches.patch) has the switches and the tracers.
With the bed's switch off, its threads share one lock and free at once, but still keep their memory. A cell is the p99 in ms with the change off and on: of a write inside the node, and of its time in the log.

| | 2 TB, 40,000/s, a quiet AMD VM, for 240 s | 120 million keys, 30,000/s, a busy machine | The same, in 6 GiB |
|---|---|---|---|
| The bed | **7.13, 4.70; 5.94, 3.59** | 4.33, 3.97; 2.90, 2.23 | 3.71, 3.57; 2.75, 2.54 |
| Offering cores | 6.39, 6.39; 5.22, 5.23 | 4.36, 3.92; 2.80, 2.41 | 3.64, 3.65; 2.76, 2.54 |
| Short slices | 6.41, 6.37; 5.23, 5.23 | 4.05, 4.26; 2.62, 2.59 | 3.43, 3.80; 2.55, 2.76 |

At 2 TB the bed's change took the median from 2.66 to 1.97 ms, the p99.9 from 10.1 to 7.1, and the share of writes over 5 ms from 5.9 to 0.7%. **Neither change to the product gained anything, so it is unchanged.**

**That does not show that the budget holds.** Clients saw about 0.9 ms more than the node at p99, so 5.6 ms is likely on that VM. The run had 20 s of history, and lasted five minutes.
Eight threads behind one lock may also be slower than the old single thread, which had 5.5 to 6.8 ms inside the node in such minutes on another VM.

## Wrong guesses, and what is left

- **We took the first small gain of offering cores for real.** It did not repeat at full size.
- **Short slices won by themselves, and lost in the node.** A thread that woke on the core of a busy one of nice 19 was late for 6 and 10% of the time, and for 0 and 0.6% once the busy one had short slices. But the log's writer already has short slices, and preempts anyway.
- **In a full cgroup the log's writer reclaims memory itself,** inside `pwrite`. At 2 TB it did so 210 times a second, for 0.09 ms each and never for over 1.5 ms. That is 2% of its time, and not the tail.
- Five nodes under collection, `retention`, narrow volumes and the guess that ends [decision 511](511-the-tail-of-a-catch-up.md) were not looked at.
