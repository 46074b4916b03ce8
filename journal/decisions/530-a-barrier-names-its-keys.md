# 530. A barrier names its keys

## The problem

[Shared reads](430-reads-leave-the-driver.md) made the main job 0.1 to 0.3 ms slower, although it has only 2,000 reads a second on each node.

A barrier was routed as a range, so its pass had the sorted runs of all unstored entries. **Their cost follows the entries, and not the reads.** The driver copied each entry into a run at every level, and later dropped it.
The client thread sorted each run that a read looked into, and its connections' writes waited meanwhile. In the main job a node has twenty entries for each read. Each read then searched up to twenty runs.

## The options

| Option | Verdict |
|---|---|
| Send reads to the driver while they are few | One more threshold of rate, and two paths at the peak. Not built |
| Runs with a hash index | The work for each entry stays. Not built |
| **The barrier lists its reads' keys, and the driver looks those up** | Chosen. An entry that nobody reads costs nothing |

Decision 430 had rejected the last because work for each read stays on the driver. But five reads for each write are only one read for each entry on a node, and a lookup is cheaper than an entry's runs.
The client thread lays the keys side by side, so the driver touches no request. A barrier has at most 256 reads, and its keys count against the driver's round. Each read now keeps the pass of its own barrier, so the rule that kept the latest pass is gone.

## What it gains

`31ed0396` and `74ae240c` ran in turn for 4 s, on five nodes with fast disks and 32 quiet AMD cores. At most 0.6 s were stolen. A cell has the writes' p50 / p99 in ms.
**The newer build also has decisions [531](531-what-a-call-costs.md) and [532](532-threads-for-jobs-that-sleep.md). The three were not timed apart.**

| Load | Before | After |
|---|---|---|
| 40,000/s | 2.03 / 3.06, 2.11 / 3.13, 2.11 / 3.18 | 2.00 / 2.91, 1.96 / 2.73, 1.94 / 3.28 |
| Its reads | 0.88 / 2.04, 1.08 / 2.16, 0.97 / 2.10 | 0.80 / 1.80, 0.82 / 1.73, 0.79 / 1.94 |
| With 200,000 reads/s | 4.86 / 11.5, 4.80 / 9.9 | 4.32 / 9.8, 4.48 / 9.3 |
| Its CPU a write, µs | 434, 437 | 424, 423 |
| With 180,000 reads and 20,000 scans a second; the sender was 50 to 70 ms late | 11.3 / 97 | 9.3 / 82 |
| 100,000/s | 6.17 / 12.0 | 5.66 / 11.2 |

`5eeee02e` took 2.0 / 3.0 on another day, so the loss is made good. An earlier set against `a0420f22` had **a worse run:** 2.40 / 3.98, 2.40 / 4.00 and 2.29 / 3.57 before, and 2.69 / 4.96, 2.02 / 3.87 and 1.99 / 3.42 after. The host stole 2.8 s from the worst.

**The targets for heavy reads are missed,** by two times without scans and by eight with them. And 4 s flatter the figure: a run of 25 s, in which the layout was switched, took 6.6 / 27. We suppose that more reads then reach tables and the disk.

## What stands in the way

- **The cores are full.** The nodes take 17, the load 5 and the emulated disks about 3. A lone node that had idle cores answered 40,000 reads/s in 0.2 / 0.4 ms.
- **A value leaves the page cache about 2 s after it was written,** since the log keeps only two segments there. With 32, the run with scans took 8.2 / 47, and the one without did not change (4.51 / 9.7). That is one run each.
  A number that follows the machine's free memory is worth building, but must be timed at 2 TB, where those pages would push out rows.
- **A scan** costs a worker 160 to 220 µs, passes through the driver twice, and still needs the sorted runs.
