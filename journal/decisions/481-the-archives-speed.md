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

The times of the tools include their start and the last snapshot. Each column is one run.

A run of 28 s with SeaweedFS and a key is long enough for the writer to begin a base under the load, at 1 GiB of runs:

| | |
|---|---|
| The writer's lag, median and most | 322 and 628 ms |
| CPU of the writer, and of the three other followers | 65 s, and 47 to 52 s. So the runs and the base took about half a core |
| A restore of 1,433 MB | 666 MB/s, on five cores |
| A replay of 1,076,000 entries | 522,000/s, on five cores |

So the short replays missed the target by their fixed cost of about half a second, and the long one meets it.

## Wrong guesses

- **A hang at the first manifest looked like members racing.** It was SeaweedFS, whose first conditional put takes 13 s after its start. Five at once take 35 ms.
- **`backup` sent 58 MB after 4,000 writes** in the long run. Values are shared between any two bases, but tables only if both are of one node, and the command chose any follower. It now prefers the node of the last base. The gain was not measured.

## What stands in the way

- **A base is slow beside the peak.** It has a backup's share of the disk, and had not finished its 1.4 GB after about 13 s. Nothing was measured at 2 TB, where that share decides how long a gap stays open: 2 hours at its resting rate of 256 MiB/s, and 33 at its floor of 16.
- A real bucket adds its round trips. With requests of up to 100 ms and uploads of up to 200 ms, the simulator's lag stays under 1 s, and under 4 s when the writer dies.
- The writes' p99 beside an archive needs a quiet machine.
