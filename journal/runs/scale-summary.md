# The large scenarios at `15d1cc7`

[At scale](scale-at-9d264df.md) draws the conclusions from these runs.

Five strict nodes and the load on one 32-core Intel VM with one disk, which is harsher than production, at 40,000
writes/s unless it says otherwise. **Restart and memory meet their aims, trimming does but for its worst seconds, and catch-up
by log does in half of the runs. A transfer, two nodes catching up by snapshot, and a state twelve times larger than memory all work under
full load, but miss the 5 ms.** Each figure is one run of `tidemark-lab scenario …`, and no answer in any was wrong.
[The journal](scale-runs.md) has more runs.

| Command | Commit | Floor p99 | Result | Verdict |
|---|---|---|---|---|
| `restart`, state kept | `15d1cc7` | 1.0 ms | 50.7 GB of log, 31,000 entries unsnapshotted, torn tail, cold cache: acknowledging after 0.20 s, 69 MB read. Caught up within 3.3 s, 96 MB read, 191 MiB of memory | Met |
| The same, state gone ([plot](plots/restart.svg)) | `15d1cc7` | 1.0 ms | 51.3 GB, all 28.2 million entries unapplied: acknowledging after 0.20 s, 65 MB read. Caught up in 188 s, mostly without load, 53 GB read, 506 MiB | Met |
| `restart-all --seconds 8` | `15d1cc7` | 1.1 ms | Serving after 0.69 s, 86,000 entries replayed | Met |
| `memory --seconds 8` | `15d1cc7` | not taken | 761 MiB of 2 GiB, and 479 of 512, with 240,000 writes/s offered and a follower frozen. [The smaller limit did not hold before](../decisions/022-memory-limit.md) | Met |
| `main --seconds 20`, four runs ([plot](plots/main.svg) of the third) | `15d1cc7` | 1.0 to 1.7 ms | Constant trimming; a follower is away for 10 s, and back by log in 10 to 12 s. p99 7.0, 4.2, 4.8 and 6.3 ms | Met twice, **missed** twice |
| `trimming` ([plot](plots/trimming.svg)) | `15d1cc7` | 0.9 ms | Two cycles of 30 million entries in 28 minutes. p99 4.3 ms, p99.9 8.5, longest gap 98, no election. Peak disk 3.1 GB a node, the same in both cycles. Peak memory 849 MiB, of which the second cycle added a tenth | Met, but the worst second's p99 of 100 ms **missed** 25. It was 27 at `a6aaa32`. [The stalls](scale-runs.md#at-15d1cc7) are unexplained |
| `catch-up --load=--health-check`, paced ([plot](plots/catch-up-paced.svg)) | `15d1cc7` | 1.0 ms | Back by log in 7.6 s. One back by snapshot and one from an empty disk, together, in 31 s. p99 6.0 ms, p99.9 12 | **Missed** |
| The same, unpaced ([plot](plots/catch-up-unpaced.svg)) | `15d1cc7` | 1.0 ms | 6.1 s and 13 s. p99 8.3 ms, p99.9 11 | **Missed** |
| `transfer --size 2GB --load=--health-check` ([plot](plots/transfer.svg)) | `15d1cc7` | 1.0 ms | With 1 s of log retained, replaced in 51 s, through a crash of each end that cost 3% of its progress. The sender was a follower. Beside the dead node the leader kept 127 MB. p99 67 ms; 15 at `8a4cb45` | Finishes. Latency **missed** |
| `large-state --size 4GB --seconds 5` ([plot](plots/large-state.svg) of the third size) | `15d1cc7` | 1.0 ms | In 512 MiB a node, page cache included. At 1.9, 3.8, 6.8 and 11.8 times that: p99 4.99, 4.8, 4.5 and 10.2 ms. Snapshots 84, 132, 67 and 147 ms. Cold restarts 0.1 to 0.2 s. Write amplification 1.4 to 1.6. At most 205 MiB and 362 files | Met, but **missed** at the largest |

The last three scenarios were much worse at `a6aaa32`, when [the host was slow](benchmark-runs.md#results), with
floors of 1.0 to 1.5 ms. They all finished:

| Scenario | Result |
|---|---|
| `catch-up` | Paced: 21 s by log, 53 s by snapshot, p99 561 ms, 0.7% of writes refused. Unpaced: 18 s, 53 s, 420 ms, 0.6% |
| `transfer` | Replaced in 82 s, losing 4% of its progress to the two crashes. p99 358 ms, 0.3% refused |
| `large-state` | All served: p99 7.7, 10.4, 7.3 and 51 ms |

## Why they miss

The five logs write 360 MB/s to one virtual disk, which serves one request at a time. It is fast for some 25 GB, and then
at times takes no more than 450 to 480 MB/s. A transfer adds its reads and its writes to that queue. While the disk is
fast, that costs 2 or 3 ms of p99. When it is not, writes back up and some are refused. `large-state` measures straight
after loading gigabytes, and adds cold reads.

- **Pacing lowers the latency during a transfer, and makes it last longer.** Over a whole run it gained 2 ms once, and nothing in earlier runs, and
  [a gentler pace was worse](scale-runs.md#a-gentler-transfer-is-worse). On five machines, each with its own disk, transfers
  stayed under the paced rate anyway, and [pacing did not help](five-machines.md#replacing-a-follower-paced-and-not).
- At 100,000/s, `trimming` had a p99 of 14.5 ms once keys began to be replaced (`8bad39d`). A replaced value costs two more
  inserts in RocksDB, for its death and for the removal of that.
- Without `--health-check`, a node on a new disk refuses its fifth of the requests until it has caught up.
- The largest state in these runs was 6 GB a node. One of 10 GB was run at `5a723c9`, with values copied: it was served, at a p99 of 97 ms.
