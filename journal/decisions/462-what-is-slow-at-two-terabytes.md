# 462. What is still slow at 2 TB

The target is a p99 of at most 1.25 times that of 12 million keys. **It is missed, by a factor of two to three.**

## The runs

A lone node ran `steady` on 15 cores, which it shared with the load and the bed, with a `--memory-limit` of 4 GiB. *Before* is `9bc3e6c8`. *After* is `b858aa58`, which has [decisions 460](460-reads-that-do-not-wait.md)
and [461](461-filters-and-their-memory.md), and also the new batches and the new collector. Each figure is one run of 7 to 14 s, as p50 / p99 in ms. The host stole under 0.3 s.

| Load | State | Before | After |
|---|---|---|---|
| 20,000/s | 12 million keys | | 0.58 / 1.30 |
| | 2 TB, not compacting | 1.09 / 2.94 | 1.21 / 4.19; 1.09 / 3.21 |
| | 2 TB, compacting | 1.14 / 3.50; 1.11 / 3.84 | 1.35 / 5.18; 1.31 / 5.15; 1.25 / 4.54 |
| 40,000/s from the moment that it is ready | 2 TB | Not compacting: 6.2 / 2,007, with 32,431 refused | Compacting: 10.3 / 35, with none refused |
| 40,000/s with no old keys | 2 TB | Not compacting: 0.80 / 2.35 | Compacting, with the default limit: 0.85 / 2.38 |
| Ready after a cold start | 2 TB | 1.0 to 1.1 s | 1.8 s, and 10 to 17 s when starved of cores |

The state with the new filters begins to compact at once, since its upper levels are now just over RocksDB's targets. That is how a real one runs, but **compare two builds on the same state.**

## What they say

- **Below saturation, the new build's p99 is worse.** Its workers take 2.0 cores against 1.7. We suspect the two prices of decision 460: the second pass, and misses that wait for the slowest of their batch, which the bed's slow reads
  make worse. That was not isolated from the other changes. The next thing to try is to hand the misses over two or three at a time.
- **Old keys make the tail, and new ones do not.** Without them, twice the rate has half the p99.
- **Compaction adds 0.6 to 2 ms to the p99.** It takes 0.7 cores, and the bed must compute what it reads.
- At 40,000/s the 15 cores are full, and 11 threads wait for one.
- Reclaiming pages under a full cgroup took 0.13 cores, so it does not explain a slow median.

Five nodes were not measured, nor were the counts, the undo records and a follower's applying apart from each other. `scripts/merge-traces` finds no complete trace on a lone node.

## The bed

An old read cost its server about 200 µs of CPU, so 25,000 a second took five cores, and a read took far longer than the 80 µs that it stands for. A read of 1.7 pages makes up 3.3 blocks.
We now hash a value of zeroes without reading it, guess a value's file instead of searching, and list keys without branches. On busy cores that left about 150 µs, of which LZ4 is the largest part.

Tables without compression, in aligned blocks, would make each read one page and one block. They would be 29% larger by our estimate, and far more so for keys that compress well. We did not fit the product to the bed.

## Counts during an upgrade

A list's first page [still scans](331-what-an-unreconciled-state-costs.md) until the state is reconciled. A follower could now look up a whole batch of keys at little cost, and so trust no effect. But its first counts would need a scan of all rows,
which takes about as long as the comparison. So that would help only while a member is down, and it was not built.
