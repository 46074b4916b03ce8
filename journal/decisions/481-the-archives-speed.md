# 481. The archive's speed

## The targets, and the limits

At 40,000 writes/s, which is about 75 MB/s of entries, the archive may lack 1 s. A restore should copy a base at 560 MB/s, and replay 400,000 entries a second.
The lag has a floor: a run gathers for 200 ms, is uploaded, and waits for a manifest and a listing. A run could be shorter, but each is three paid requests.

## The runs

`scripts/archive-speed target/release/tidemark` starts five nodes, offers `harbor` at 40,000 writes/s for 10 s, and then times the tools. All files were in memory, and SeaweedFS ran on loopback.
The nodes, the load and SeaweedFS shared 15 cores of a busy VM, on which the same build has a p99 from 6 to 340 ms. So these runs say nothing about the budget.

| | Directory | Directory, with a key | SeaweedFS, with a key |
|---|---|---|---|
| The writer's lag, median and most | 101 and 252 ms | 136 and 267 ms | 347 and 524 ms |
| A first base of 530 MB, by `backup` | 1.9 s | 2.3 s | 3.8 s |
| The next, after 4,000 more writes | 5.7 MB in 0.6 s | 5.9 MB in 0.6 s | 6.1 MB in 0.7 s |
| A restore from that base | 1,065 MB/s | 772 MB/s | 655 MB/s |
| A replay of 385,000 entries | 369,000/s | 335,000/s | 321,000/s |

The times of the tools include their start and the last snapshot. The replay misses its target.
