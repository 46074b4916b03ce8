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

## A second question

The answers above were never judged, no node needed a transfer, and [the rule against leadership going round](../decisions/631-leadership-stops-going-round.md) has not run on real machines.
On the same six machines, at the 20,000 writes/s that they can hold, are all answers right through collection, a return from behind the log and a killed leader? And does an overloaded leader now stay?

One run of 20 minutes at `0e9eb469` had 12 GiB for each node, four minutes of history and 1 GiB of log. These were older processors, without AVX-512, and their hosts stole 0.4 to 0.9 cores on average, and at times over 2.
A follower was killed after 300 s, and the leader after 1,080 s. Each stayed away for 90 s.

| | Result |
|---|---|
| Answers | **None was wrong** among 24 million writes and 6 million reads, and 9,999 keys were read back |
| Writes | 19,100/s were served. **4.5% were refused,** and 15,008 had no answer. The answered ones took 65 / 799 ms at p50 / p99 |
| The longest gap between acknowledgements | 271 ms, also through the killed leader |
| The return | **It finished, in about 15 minutes.** The state was installed 788 s after the fetch began. The node then applied 15 million entries in 100 s, mostly after the load had ended |
| Leadership | **It still moved nine times,** each time because the leader waited for a core for 62 to 79% of the time |

- The proof did 54% in its first 190 s, and then a quarter of that pace. That change came just after a change of leader, but we did not find its cause. Both ends' disks compute their rows, which costs more than the proof does.
- The stall after the proof [that one machine showed](../decisions/620-a-return-merges-its-tables.md) did not occur, although this build lacks its fix.
- **The rule of decision 631 does not stop the moves here.** They came 1 to 5 minutes apart, which is what it allows while writes time out. The count began again after the kill.
- These machines are too weak for this load beside the bed, so the run says nothing about the budget.
