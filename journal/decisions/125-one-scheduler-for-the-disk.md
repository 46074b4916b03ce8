# 125. One scheduler for the disk

This supersedes [decision 67](067-a-fixed-background-rate.md).

## The problem

Four mechanisms paced background I/O, and none knew of the others or of the disk.

- The throttle had a fixed 512 MiB/s, which is more than a network volume has. It had one queue, with an exception for followers, and was lifted as a whole while commits waited.
- RocksDB began at 32 MiB/s, and sped up for as long as it had work.
- The blob writer and the collector slept for 1 ms after each 128 KiB.
- The scrub had 8 MiB/s, so 2 TB took three days, and it started over at each restart.

All members apply the same entries, so all five flushed and collected together. On volumes of 125 MB/s, a block trace showed that the slowest 1% of a run
lay within 60 ms, in which five flushes of 5 MB ran at once.

## The design

[The manual](../../docs/design.md#background-work) describes it. Each class has a queue of bytes that drains at its own rate. The rates follow the log's mean fsync, and the voters take turns.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What is slow? | 1.3 times a measured baseline, plus 0.2 ms | A fixed 3 ms, as before decision 67. It held the loop at its floor on a slow disk, and would never act on a quick one |
| What is timed? | The log's fsyncs, with the one in progress | Commits. They also follow the network, the leader and the CPU |
| One budget, or a rate for each class? | A rate for each, with its own growth and cut | One budget by weights, which was built first and never ran with feedback. A stall during a small flush would have cut the budget of the next catch-up |
| Whose turn is it? | The time of day, modulo the voters | The commit index, whose turns would last minutes at a low rate. Messages, which need a protocol for what is only advice |
| How many at a time? | One | Two of five, after which every commit needs all of the other three |

The alternatives were reasoned, and not measured.

## What went wrong

- The baseline was at first learnt only while every class happened to be at its floor. In a model of a disk that became five times slower, a backup then stayed just above its floor for good,
  since it left the floor as soon as the baseline was nearly right. A probe of 0.1 s now renews a baseline that is 3 s old.
- A queue may make up for 2 ms of late timers. At the rate of a quiet log that was 17 MB, which a class kept when the log became busy. So a node's first flushes were not paced at all.
  The trace above showed it, and the table below still has that bug.
- The scrub first saved its place after every 64 MiB, and began at a random place otherwise. An existing test of passes that are always cut short failed, because some files were hardly ever first.

## Measurements

40,000 writes/s, one run each, on a VM whose host was short of cores. A cell is p50 / p99 in ms, and the seconds that the host stole. "Before" has the classes' queues, without feedback or turns.
**The stolen time differs too much for these runs to show a gain,** and decision 67's question is open until they are repeated on a quiet machine.

| Scenario | Disks | Before | With feedback and turns |
|---|---|---|---|
| `harbor` | Network, 125 MB/s | 16.9 / 39.9, 12 s | 13.8 / 28.7, 1.5 s |
| `whole-job`, while the two return | Network, 400 MB/s for reads and writes together | 5.4 / 13.5, 14 s | 4.1 / 9.9, 1.1 s |
| Its catch-up for each second away, and its rebuild | | 0.64 s, 111 MB/s | 0.83 s, 113 MB/s |
| `backup` | The same | 5.9 / 17.0, 7 s | 8.3 / 23.2, 58 s |
| Its rate | | 110 MB/s | 58 MB/s |

The last row shows a cost. Stolen time makes fsyncs slow as well, and the scheduler cannot tell that from its own I/O, so it halved a backup for nothing.

Later runs compare the same "before" with `df393b0e`, which has other changes too, such as ingested tables.

| Scenario | Disks | Before | `df393b0e` |
|---|---|---|---|
| `overwrites` for 20 s, with segments of 4 MiB | Fast | 7.9 / 34.8, 29 s | 1.8 / 5.9, 0.5 s. The state grew by 10% |
| `harbor` | Shared, beside other work | 5.7 / 15.0, 1.6 s; 7.5 / 20.2, 6 s | 3.5 / 18.4, 1 s; 7.2 / 22.3, 6 s |

`away`, `main` and `replaced-disk` were not run.

## On a quiet machine

[Later runs](../runs/batches-hops-and-the-scheduler-alone.md) time this change alone, in three alternating rounds.
