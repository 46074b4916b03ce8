# Where the time goes

The main job is one request, so each table follows single writes through five strict nodes. They share one 32-core VM with the load and the emulated fast disks, and nothing else ran there.
That is the full size of the state, but not five machines. Times are p50 / p99 in ms, and each cell is from one run.

```sh
scripts/profile-nodes --after 30 -- tidemark-perf scenario steady --keys 1.2e9 --nodes 5 --seconds 20 \
  --load '--warm-up 25' --serve '--memory-limit 4GiB --trace-writes 256'
scripts/merge-traces --one-clock --skip 25 n1=out/scenario/steady/cluster1-n1.log ...
```

**The limit** is the measured floor: the time until three of five bare processes have synced a write, plus an empty gRPC call, at the same rate and on the same disks. It has one fsync, and the promise needs two, so we add the 0.3 ms of a second.
On a large state we also add one read of a row, which is 0.08 ms. With five nodes, half of them is the third, and 90% is the last. A commit needs the third, so the long tail after it delays only that node's own clients.

## Before the redesigns, at `9bc3e6c8`

| | 2 TB, 40,000/s | 12 million keys, 40,000/s | Empty, 40,000/s | Empty, 100,000/s |
|---|---|---|---|---|
| **A write** | **22.5 / 79** | 5.4 / 12.8 | 2.5 / 7.8 | 187, and 11% refused |
| The limit | 1.1 / 1.8 | 1.1 / 1.8 | 1.0 / 1.7 | 1.2 / 3.5 |
| Stolen by the host, s | 0.7 | 26 | 5.6 | 36 |
| *Stages of a write through a follower* | | | | |
| Until forwarded | 0.6 / 7.3 | 0.1 / 1.0 | 0.04 / 0.3 | 5.9 / 663 |
| To the leader and back | 4.9 / 20 | 0.8 / 3.7 | 0.3 / 1.1 | 5.8 / 18 |
| The leader's queue, and reading rows | 5.6 / 20 | 0.7 / 3.2 | 0.2 / 0.8 | 125 / 192 |
| Until written | 2.0 / 15 | 0.6 / 3.0 | 0.4 / 3.5 | 1.4 / 8.9 |
| Two fsyncs | 1.5 / 11 | 1.1 / 3.4 | 0.8 / 4.8 | 6.2 / 18 |
| The others' acknowledgements | 2.3 / 16 | 0.4 / 2.9 | 0.2 / 1.3 | 1.3 / 13 |
| *From the ordering, until the third node; the last* | | | | |
| Has received it | 2.7 / 11; 7.1 / 28 | 0.6 / 2.4; 1.3 / 5.4 | 0.2 / 0.8; 0.4 / 1.3 | 3.6 / 14; 6.2 / 24 |
| Has written it | 4.7 / 20; 11 / 46 | 1.2 / 3.5; 2.3 / 8.2 | 0.6 / 3.5; 0.9 / 4.5 | 5.1 / 15; 8.5 / 35 |
| Has synced it | 6.3 / 27; 13 / 56 | 2.3 / 5.8; 3.7 / 10 | 1.4 / 6.4; 1.8 / 7.8 | 12 / 25; 17 / 44 |
| Knows of its commit | 10 / 39; 15 / 51 | 3.0 / 6.6; 3.8 / 9.4 | 1.7 / 6.7; 1.8 / 6.9 | 16 / 30; 18 / 40 |
| The node that most often synced last | 32% | 30% | 24% | 27% |
| *Mean threads that run, wait for a core, wait for the disk* | | | | |
| The leader | 6.2, 17.0, 12.9 † | 4.8, 3.0, 1.9 | 4.5, 0.4, 1.2 | 4.4, 3.9, 1.0 |
| A follower | 1.7, 4.5, 3.7 † | 2.6, 1.3, 1.9 | 2.6, 0.5, 1.0 | 2.6, 1.9, 1.1 |
| *% of the running time: sending, files, waking, computing* | | | | |
| The leader | 3, 20, 9, 68 † | 11, 7, 19, 63 | 15, 4, 18, 63 | 11, 4, 15, 70 |
| A follower | 7, 17, 13, 63 † | 15, 13, 12, 61 | 19, 8, 16, 57 | 11, 6, 15, 68 |

† From a second run, from which the host stole 27 s. Its median was 352 ms, and it refused 11%. "Computing" includes polling in user space. An idle thread of the leader that was counted as waiting for the disk has been taken out.

**Why the last were last.** No node was slow by itself: the most frequent of four followers was last for a quarter to a third of the entries. At 2 TB every stage is about ten times slower, even the way to the leader and back, which reads nothing.
The threads wait for a core. The nodes run on only 13 cores, but the emulated disks take most of the rest. The leader's 32 readers alone run on 4.1 cores and wait for 11.5.

At 100,000/s the writes queue before the leader's window, and its driver takes 7.9 µs for each. On an empty store at 40,000/s the drivers and the clients' threads poll all the time, and the two fsyncs and the wait behind them are half of a write.

**What follows.** At 2 TB the machines are busy, so give them less to do: cheaper lookups and fewer threads. At high rates they wait for the leader, so order batches and size the window by time.
Offered 130,000 and 160,000 writes/s, the cluster served 122,000 and 113,000.

## After them, at `d4bc2b03`

| | 2 TB, 40,000/s | Empty, 100,000/s |
|---|---|---|
| **A write** | **19.6 / 50** | 8.3 / 19 |
| The limit | 1.1 / 1.8 | 1.2 / 3.5 |
| Stolen by the host, s | 0.7 | 0.5 |
| *Stages of a write through a follower* | | |
| Until forwarded | 0.3 / 4.6 | 0.1 / 1.5 |
| To the leader and back | 2.6 / 11 | 1.6 / 6.4 |
| The leader's queue, and reading rows | 5.4 / 21 | 1.1 / 5.8 |
| Until written | 1.4 / 9.1 | 0.7 / 3.0 |
| Two fsyncs | 1.8 / 8.4 | 1.4 / 3.5 |
| The others' acknowledgements | 0.9 / 8.1 | 0.5 / 3.2 |
| Outside these stages, at the median | 5.0 | 2.0 |
| *From the ordering, until the third node; the last* | | |
| Has received it | 1.5 / 5.8; 3.0 / 15 | 1.1 / 4.7; 1.8 / 6.1 |
| Has written it | 3.0 / 10; 6.0 / 28 | 1.8 / 5.7; 2.8 / 8.0 |
| Has synced it | 4.9 / 17; 9.2 / 37 | 3.2 / 7.8; 4.6 / 11 |
| Knows of its commit | 6.8 / 21; 8.8 / 26 | 4.1 / 9.2; 4.8 / 11 |
| The node that most often synced last | 29% | 32% |
| *Mean threads that run, wait for a core, wait for the disk* | | |
| The leader | 7.3, 18.2, 3.8 | 5.0, 2.9, 1.2 |
| A follower | 2.3, 4.3, 2.0 | 3.0, 1.6, 1.1 |
| *% of the running time: sending, files, waking, computing* | | |
| The leader | 3, 14, 11, 73 | 12, 5, 12, 71 |
| A follower | 8, 18, 10, 64 | 15, 9, 11, 65 |
| Cores of the nodes; of the load and the emulated disks | 17; 10 | 18; 8 |

The leader still has an idle thread that counts as waiting for the disk, which is taken out here too. The last node is again no particular one.

### In turn with `5eeee02e` and PostgreSQL

Runs of 4 s on an empty store, without tracing. A star marks 3 to 15 s stolen. The others had at most 1.3 s.

| Load | `5eeee02e` | `d4bc2b03` | PostgreSQL |
|---|---|---|---|
| 40,000/s | 2.7 / 6.2*, 2.0 / 3.0, 2.0 / 3.0 | **2.3 / 3.5, 2.2 / 3.5, 2.2 / 4.5** | 5.0 / 21*, 4.0 / 8.0, 4.1 / 8.1 |
| 100,000/s | 24 / 54*, 7.8 / 13, 8.3 / 30 | 6.3 / 19, 6.5 / 12, 6.3 / 13 | 71,000, 94,000 and 97,000/s served |
| Threefold bursts | 6.0 / 47*, 2.8 / 13, 2.8 / 12 | 2.8 / 16, 2.8 / 10, 2.8 / 13 | |
| A surge of 2 s | 42 / 150*, 7.5 / 16, 7.8 / 16 | 6.4 / 19, 7.1 / 25, 6.9 / 18 | |
| CPU a write at 40,000 and 100,000/s, µs | 376 and 165 | 369 and 170 | 230 and 140 |

**The main job on an empty store has become 0.2 ms slower at the median, and 0.5 ms at p99.** It was unchanged until the reads left the driver, so that is the suspect ([decision 430](../decisions/430-reads-leave-the-driver.md)).

**A lone node at 2 TB no longer refuses writes, but has become slower since the collector's change.** At `cdb79592` its second minute took 3.3 / 8.3, and now 8.6 / 24, with 1 and 6 s stolen.
Its compaction rose from 1.0 to 2.9 cores, since the generated state now compacts from its first second. The leader's handling of misses changed too. The two have not been told apart.

### What stands in the way

- **The leader's readers** take 5 to 6 cores at 2 TB, or over 125 µs a write, although RocksDB needs 13 µs for a new key. They also wait for 6 to 13 cores, and so delay every other thread.
- **Cores.** Five nodes at 2 TB keep 27 of 32 busy, of which 10 are not theirs. Only separate machines can show what they would take alone.
- **Wake-ups.** Threads wait 55 µs for each switch at 40,000/s, and 110 µs at 100,000/s. We suppose that this is the cost of waking a halted virtual core. Polling hides it, for 85 µs of CPU a write.

## With resident tables, at `98b1ac30`

This adds `--store-rows`, which [cuts the bed's CPU time](../decisions/501-a-bed-that-stores-its-rows.md) by two thirds. **Most of the gain in latency at 2 TB is the bed's.** The product's own is 2 to 4 cores on the leader ([decision 500](../decisions/500-resident-tables.md)).
The emulated disks also [no longer stall](../decisions/520-the-ack-mark-goes-ahead.md) when all cores are busy, which may have slowed earlier runs of both builds.

| | Five nodes at 2 TB, 40,000/s |
|---|---|
| **A write** | **5.1 / 10.8** |
| The limit | 1.1 / 1.8 |
| Stolen by the host, s; the sender's lateness at p99 | 1.7; 1.5 |
| *Stages of a write through a follower* | |
| Until forwarded | 0.05 / 0.8 |
| To the leader and back | 0.9 / 3.8 |
| The leader's queue, and reading rows | 1.0 / 3.3 |
| Until written | 0.4 / 3.0 |
| Two fsyncs | 0.8 / 2.4 |
| The others' acknowledgements | 0.3 / 1.8 |
| Outside these stages, at the median | 1.1 |
| *From the ordering, until the third node; the last* | |
| Has received it | 0.5 / 2.9; 1.1 / 4.0 |
| Has written it | 1.0 / 3.7; 1.9 / 6.4 |
| Has synced it | 1.8 / 5.0; 2.9 / 8.6 |
| Knows of its commit | 2.4 / 5.6; 3.0 / 6.5 |
| The node that most often synced last | 33% |
| *Mean threads that run, wait for a core, wait for the disk* | |
| The leader | 5.0, 2.9, 2.0 |
| A follower | 2.7, 1.4, 1.6 |
| *% of the running time: sending, files, waking, computing* | |
| The leader | 8, 11, 9, 72 |
| A follower | 13, 12, 12, 63 |
| Cores of the nodes; of the load and the emulated disks | 16; 8 |

The leader's readers now take 1.9 cores. No stage stands out: the two that hand a write between threads and nodes are three to five times as long as on an empty store, and 8 threads wait for a core on average while 8 cores idle.
A lone node took 2.1 / 5.2 and 2.2 / 5.1 in its first two minutes, with a p99.9 of 19.

### In turn with `5eeee02e` and PostgreSQL

Runs of 4 s on an empty store, with one `tidemark-perf` for both builds. A star marks 1 to 3.2 s stolen. The sender was late in every run with reads, and in our last at 100,000/s.

| Load | `5eeee02e` | `98b1ac30` | PostgreSQL |
|---|---|---|---|
| 40,000/s | 2.0 / 3.3, 2.0 / 4.0, 2.3 / 4.7* | 2.1 / 3.9*, 1.9 / 2.9, 1.9 / 2.8 | 3.7 / 7.4, 4.3 / 8.8, 3.9 / 7.8 |
| 100,000/s | 8.3 / 14*, 8.0 / 15, 9.9 / 18* | 5.9 / 13, 5.7 / 14, 5.6 / 14 | |
| Threefold bursts | 2.7 / 9.2, 2.7 / 9.6, 2.9 / 12* | 2.6 / 8.6, 2.7 / 8.9, 2.6 / 10 | |
| Five reads a write | 5.6 / 13, 5.2 / 12, 5.5 / 13 | 4.3 / 9.7, 4.7 / 11, 4.9 / 10 | |
| Network volumes | 3.2 / 4.3, 3.1 / 4.2, 3.3 / 4.9 | 2.9 / 4.3, 3.2 / 5.1, 3.1 / 4.2 | |
| CPU a write at 40,000 and 100,000/s, µs | 375 and 166 | 372 and 168 | 226 |

The regression on an empty store is gone. Beyond the noise, only the median at 100,000/s and the heavy reads are better than in the last release. The CPU time is the same.

### What stands in the way

- **No one thing.** Every redesign of this round has taken a few percent off a flat profile ([decisions 520](../decisions/520-the-ack-mark-goes-ahead.md) to 543). Even one fsync, which is unsafe, took only 0.6 ms off the median.
- **At 2 TB the leader does all reading for writes,** and on [a machine of 8 cores](five-machines-at-two-terabytes.md) that is the limit, while the followers are half idle.
- **A return** checks rows at 550 ns each, of which RocksDB's iterator is 60%, and gets little of a busy machine.

## At version 0.2

No change since the table above has moved five nodes' latency at 2 TB, and their stages were not traced again.

| At 2 TB and 40,000/s | p50 / p99, ms | Where it is |
|---|---|---|
| Five nodes, in the median 100 ms | 4.7 / 8.6 and 5.0 / 8.9, against 3.0 / 6.1 with 12 million keys | [Decision 630](../decisions/630-the-leaders-readers-are-not-the-limit.md), with each kind of thread's cores |
| Five nodes during a return, which took 372 s | A median of 10.7, and p99s of 24 to 48, with a late sender | [Decision 620](../decisions/620-a-return-merges-its-tables.md) |
| A lone node, in each minute of a cycle | 1.3 to 1.9 / 4.0 to 6.0 | [A whole cycle](a-whole-cycle.md) |

The threads that wait most for a core are now the bed's. Going further needs five machines with real disks and at least 16 cores each.
