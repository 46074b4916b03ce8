# 97. Larger batches for the store, and one read of a sealed segment

## The problem

In a profile of the main job, applying took 33 µs of CPU a write over five nodes, mostly for inserts into RocksDB's skip list. Taking over
sealed segments took 11.5 µs, and read each of them twice.

## What we built

**A batch is due at 1,024 entries, not 200.** The store sorts a batch, so the rows of a larger one lie closer together. We deleted the limit of
[decision 61](061-smaller-changes-to-the-hot-path.md#batches-of-200-entries). What remains is an eighth of what a leader may leave unapplied, in entries
and in bytes, so the bounds on memory are unchanged. A tick still ends a batch.

**The log shows the store the bytes of its own read** (`Reader::link_segment_with`). The log checks each record. The store compares each value
with what it applied, and takes the file's checksum from the very same bytes. A bad block anywhere, even in padding, fails the link.

## The figures

Five nodes on tmpfs served `harbor` at 20,000 writes/s. The figures are µs of the threads' CPU time a write, over all nodes and 7 s. The machine's load was
about 85 on 32 cores, and runs in turn differed by more than the gain. So the two builds of each pair ran at the same time.

| Threads | Before | With both changes |
|---|---|---|
| `apply`, which only the batches affect | 18.6, 16.1 | 17.5, 15.5 |
| `state-blobs`, which reads the segments | 6.2, 6.0 | 5.7, 5.2 |

An earlier experiment on a quieter machine took applying from 30 to about 20 µs with the same batches. We suppose that a starved applier
makes large batches by itself. 

**The larger batches lost.** On a quiet machine they [raised the p99 by about 1 ms](../runs/each-step-alone.md), so a batch is due at 200 entries again. The single read stays.

## What we did not build

- **No read at all,** with offsets from the writer. It gives up the check that the file holds what was applied.
- **A checksum of each window that the scanner reads.** Windows overlap, so a value could be compared in one read and summed in another.
