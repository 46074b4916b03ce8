# 630. No arrangement of the leader's readers gains at 2 TB

## The problem

Five nodes at 2 TB [took 5.1 / 10.8 ms](../runs/where-the-time-goes.md) at p50 / p99. The aim was the budget, or 1.25 times a state of 12 million keys. **Both are still missed.**
A fifth of a write was the leader's queue and its reads, and 8 threads waited for a core while 8 cores idled. So we suspected the readers' hand-offs, and the priorities of threads.

## The method

One cluster on a quiet AMD VM of 32 cores served `steady` at 40,000 writes/s with `--store-rows`, and switched between the variants every 500 ms, in a shuffled order. [The switches and the script](630-switches.patch) apply to `291e7290`.
A cell is the median p50 / p99, in ms, of 15 windows of 100 ms. That hides rare stalls, so it is lower than a whole run's p99. The host stole 2.4, 8.2 and 150 s from the three runs. No answer was wrong.

The variant with groups of cores overloaded the cluster, and its backlog spoilt the slice after it. The second run refused 870 writes, we suppose there. So these runs have no meaningful p99 as a whole.

| Variant | Run 1 | Run 2 | Run 3 | The readers' cores in run 1: running, waiting |
|---|---|---|---|---|
| **Unchanged** | 4.74 / 8.6 | 4.99 / 8.9 | 7.36 / 13.8 | 2.05, 1.3 |
| *The readers* | | | | |
| One pool: each thread waits for its own misses, with warm caches and no hand-off | 4.64 / 9.0 | 5.02 / 9.1 | 7.49 / 15.3 | 2.93, 3.2 |
| A batch wakes a thread at once, and waits behind no other | 4.99 / 9.4 | 4.99 / 9.2 | 9.28 / 17.9 | 2.14, 1.4 |
| Misses are given 100 µs before they are read, so that the thread seldom sleeps | 4.67 / 8.6 | 5.41 / 10.3 | 7.68 / 14.0 | 2.10, 1.6 |
| Readers poll although the machine is crowded | 4.51 / 8.7 | 4.58 / 8.8 | 7.58 / 14.1 | 2.14, 1.5 |
| The first two | 4.96 / 9.0 | 5.34 / 9.5 | 8.83 / 15.4 | 2.89, 3.0 |
| The first three | 3.98 / 7.9 | 4.99 / 9.5 | 8.32 / 15.5 | 2.99, 4.1 |
| All four | 4.45 / 8.9 | 4.74 / 9.3 | 7.42 / 14.3 | 3.36, 4.9 |
| All four, and three threads poll | 4.38 / 8.5 | 4.96 / 10.3 | 7.26 / 14.1 | 3.63, 5.0 |
| *Priorities* | | | | |
| Readers yield after each job | 4.80 / 8.7 | 4.64 / 8.7 | 7.52 / 14.3 | 2.54, 3.8 |
| Readers have time slices of 2 ms, so that the driver preempts them | 4.96 / 9.3 | 4.64 / 8.7 | 7.58 / 13.4 | 2.03, 1.5 |
| Readers at nice 5 | 4.51 / 8.4 | 5.41 / 10.8 | 7.39 / 14.0 | 2.02, 2.1 |
| Compactions in `SCHED_IDLE`, instead of nice 19 | 4.51 / 8.7 | 4.61 / 8.5 | 7.49 / 14.9 | 2.04, 1.2 |
| The applier and all the state's threads too | 4.45 / 8.5 | 4.54 / 9.8 | 7.65 / 14.1 | 2.10, 1.2 |
| *Polling* | | | | |
| Drivers always poll | 4.96 / 9.5 | 4.89 / 9.3 | 7.78 / 15.3 | 2.51, 1.9 |
| Drivers and workers always poll | 4.51 / 9.2 | 4.64 / 9.1 | 7.33 / 12.7 | 2.11, 1.5 |
| Workers never poll | 4.48 / 9.9 | 5.12 / 9.3 | 8.16 / 15.0 | 2.05, 1.2 |
| *Placement* | | | | |
| Background threads have 7 cores to themselves | 5.34 / 9.7 | 5.57 / 9.9 | 9.34 / 17.8 | 2.05, 1.7 |
| Drivers and the logs' writers are pinned | 4.86 / 9.0 | 4.83 / 10.5 | 9.09 / 17.0 | 2.06, 1.2 |
| All five nodes' compactions share one core | 4.58 / 8.3 | 4.58 / 8.8 | 8.45 / 15.2 | 2.11, 1.3 |
| The leader and its disk have 9 cores, each follower 5, and the load the rest | 59 / 254 | 89 / 223 | 158 / 239 | 1.36, 1.0 |
| All four of the readers, yielding, polling and `SCHED_IDLE` together | 4.16 / 8.4 | 4.48 / 9.0 | 5.73 / 11.6 | 3.29, 5.6 |

With 12 million keys, the same machine took 3.02 / 6.1 unchanged, and 2.8 to 3.1 / 4.6 to 5.7 with four of the variants. A second run, with 40 s stolen, took 3.73 / 9.9. An empty store under `harbor` took 1.98 / 3.2, and 2.88 / 5.8 with 25 s stolen.
So 2 TB is about 1.6 times the small state at the median, and 1.4 to 1.9 times at p99.

## The decision

**None is kept.** No single variant gains beyond the noise of about 0.3 ms. All together gain 0.5 ms at the median and nothing at p99 in the two quiet runs, for 1.2 more cores on the leader, which is the node that lacks them on a small machine.

| Not built | Why |
|---|---|
| io_uring | Two threads do nearly all the reading, not dozens. Sparing them their sleeps gained nothing above, and on the bed's FUSE it would block a kernel thread for each read |
| Ordering a blind put or delete before its old row is read | Its entry carries that row as the undo record, and a put's version and creation come from it. That needs a new format |
| Cheaper compactions | They take 1.6 cores on five nodes, and holding them to one gained 0.3 ms at most. That is in the first minute: later they take more |

## Where the cores go

These are all five nodes in the first run, as threads that run and threads that wait for a core.

| | 2 TB | 12 million keys | Empty |
|---|---|---|---|
| The emulated disks and the old files | 4.7, 5.5 | 3.4, 3.8 | 2.2, 2.5 |
| The load | 2.8, 1.4 | 3.2, 0.5 | 3.3, 0.1 |
| Drivers | 4.3, 0.7 | 4.8, 0.1 | 4.9, 0.0 |
| Client threads | 3.8, 1.9 | 3.7, 0.6 | 4.8, 0.2 |
| The leader's readers | 2.0, 1.3 | 1.6, 0.7 | 1.0, 0.0 |
| Clients' reads | 1.4, 1.1 | 1.1, 0.7 | 0.1, 0.1 |
| Compactions | 1.6, 1.4 | 0.1, 0.1 | |
| The logs' writers | 1.0, 0.7 | 1.3, 0.7 | 1.5, 0.6 |

**The threads that wait most are the bed's,** although a polling thread that has yielded counts as waiting too. Every fsync and every read passes through them, and a real disk waits for no core. So this machine may hide a gain at this size, and the question needs machines with real disks and more than 8 cores.

The kernel of these VMs has `sched_vcpu_pack=15` on its command line. By its name, that may be why threads are woken on busy cores while others idle. We did not change it, and have not shown that.

## A cheaper search

In the third run's profile, searching and probing the resident filters and indexes was about 40% of the first pass. [A patch](630-guide.patch) searches an array with eight bytes of each separator first, and the top index only on a tie.
It can also touch all of a piece of the index before it searches that. Lone nodes with 120 million keys ran side by side at 2,500 writes/s on a very busy machine, and were sampled for 11 s, four times. One sampling of the unchanged node failed.

| | The search's share of the readers' CPU time, % |
|---|---|
| Unchanged | 27, 27, 29 |
| With the array | 20, 21, 24, 23 |
| And touching the piece | 22, 21, 23, 23 |

So the array saves about 7% of the readers' time, which would be 0.15 cores at the peak, and touching saves nothing. It is not in the product, since it lies on the path that decides whether a slot is free,
has not run at 2 TB or through the store's tests, and is too small to show in a write's latency.

## Wrong guesses

- **The second pass is dear because another thread makes it.** With one pool the readers took 0.9 cores more, and not less.
- **A group of cores for each node would stand for separate machines.** The cluster then fell behind, with most cores idle. We did not find which group was short. The load had only 2 or 3 cores.
