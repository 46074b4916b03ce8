# Five machines at 2 TB

## The question

On one machine of 32 cores, five nodes at 2 TB [keep 27 cores busy](where-the-time-goes.md), 10 of them with the load and the emulated disks, and every thread waits for a core.
So that run cannot say whether the design is slow at this size, or only crowded. With a machine each, do five nodes serve `steady` at 40,000 writes/s without a refusal, minute after minute,
and through a return and a killed leader? How do their latencies compare with those of a small state on the same machines?

The smallest cluster for that has five machines of 8 cores, and one for the load. Their network is too slow to show the budget itself.

**Room.** A machine has 32 GiB. The node may take 16 with its page cache, and the generated state takes 2. The emulated disk lies in the rest, compressed.
After 17 minutes, 9 to 13 GiB were still available.

## The run

The build was `31ed0396`, which already looks keys up [without RocksDB](../decisions/500-resident-tables.md), but predates the line of misses and the smaller pools. Each machine ran `tidemark-perf member` with `--memory 16GiB` and a `--memory-limit` of 4 GiB.
They were AMD VMs, 3 ms apart, whose traffic goes through tunnels that took about 1.1 of each one's 8 cores. Their hosts stole up to 0.6 cores. Each row is one run, with p50 / p99 in ms.

| State | Offered | Served | Writes |
|---|---|---|---|
| 12 million keys, 50 s | 40,000/s | All, with right answers | 16 / 52 |
| 2 TB, 146 s | 40,000/s | **30,700/s,** and 8,800/s failed | Medians of 50 ms to 2 s |
| 2 TB, minutes 1 to 8 | 20,000/s | All | 10 / 23 in the median second |
| Minutes 9 to 12, with collection and compaction, and a follower away for 150 s | 20,000/s | All, until second 759 | 22 / 65 in the median second |
| From then on, for 26 s | 20,000/s | 87,000 refused, and 19,000 unknown | |

The leader was killed about 15 s into that last stretch, so the refusals began before the kill. The follower returned from the log, and needed no transfer.

| Cores at 2 TB and 40,000/s offered | The node | The emulated disk | Tunnels | Idle |
|---|---|---|---|---|
| The leader | 3.0 | 2.3 | 1.1 | 1.0 |
| A follower | 1.5 to 2.4 | 0.5 to 0.7 | 1.0 | 3.3 to 4.8 |

**The answers at 2 TB were not judged.** The load of 40,000/s was ended without its report. The next one then ran on the same state, which its checker takes for untouched, so it called 1.7 million answers wrong.
The ten that it printed are deletes of keys that both loads delete first, and the earlier loads had deleted at least 1.4 million. That explains them, but does not prove that no other was among them. Each load needs a fresh state.

## What it says

- **Eight cores do not hold a leader at this size beside the bed.** So these machines cannot answer the question either, until the leader or the bed is cheaper. We gave them back after 25 minutes.
- **Only the leader is short.** It reads every old row that a write replaces, while each follower has half of its cores idle. Followers could read those rows for it, but it would then have to prove that they are current.
- **The leader's readers starve its driver.** 23 of them waited for a core, and the driver ran for 26% of the time and waited for 71%.
- **Leadership then goes round.** A leader that waits for a core gives way to a follower, which is just as short once it leads. That happened five times in 12 minutes.
- Collection and compaction take another 0.7 to 1.3 cores on each node once the history has filled. A run of under ten minutes does not show them.
