# 27. A damaged last write

[Decision 68](068-one-way-to-commit.md) has removed the early commits that were chosen here.

## The problem

The mark on disk trailed the last fsync by up to 10 ms. If the power failed in that time and the last write
was then flipped, zeroed or truncated, the log took it for a torn write. The node voted as usual, and with the
two nodes that lacked the write it elected a leader without it. We had documented this as undetectable, and the
simulator and the fault runner both steered around it. It is detectable, at a price.

## Options

- **A, a second fsync.** Acknowledge only once the mark on disk covers the entry. Under load the mark rides
  with the next batch. This is what TigerBeetle does.
- **B, protocol-aware recovery.** The first fsync also records how far it means to go, the intent. A log that
  ends below its intent may have acknowledged that far, and its vote does not count for a shorter log, unless
  every voter is present.
- **C, a hybrid.** Commit when a majority has the mark, or when one voter more has synced. An election can
  then overrule one intent. [Rule 10](../../docs/design.md#invariants) states it in full.

Commit `bdee154` has all three, chosen by the environment variable `TIDEMARK_LAST_WRITE=A`, `B` or `C`.

## What each costs a write

Five nodes and `tidemark bench --workload harbor` on one quiet 32-core AMD EPYC VM with one shared disk. Each cell
is the median of three runs of 3 to 8 s, as p50 / p99 in ms. "Before" is `ce11f78`, and the others are that
commit with the change. "1 ms apart" is a relay in user space that delays peer traffic by 0.48 ms each way. The
relay costs time of its own, so those rows compare the designs and do not judge the budget.

| | Before | A | B | C |
|---|---|---|---|---|
| 40,000 writes/s | 3.23 / 5.12 | 4.29 / 6.59 | 3.21 / 4.89 | 3.44 / 5.21 |
| 40,000 writes/s, 1 ms apart | 6.43 / 9.92 | 6.97 / 10.37 | 6.17 / 9.34 | 6.56 / 10.88 |
| The same with two nodes down | 5.31 / 8.51 | 6.46 / 10.05 | 5.38 / 9.02 | 6.30 / 9.60 |
| 200 writes/s | 1.37 / 2.10 | 1.70 / 2.50 | 1.49 / 2.27 | 1.44 / 2.38 |

The p50s of the first row are clear: the runs took 3.18 to 3.68 ms before, 4.25 to 4.42 with A, 3.18 to 3.31 with B and
3.41 to 3.54 with C. The p99s vary by 1 ms and more between runs. In the first row A's (6.50 to 6.75) is above all others, and
C's (4.89 to 6.14) cannot be told from B's (4.74 to 6.24). In the second row no p99 can be told from another, and
C's ranged from 9.09 to 11.71.

## How often three nodes must wait for a fourth

`make sim-power-cuts` cuts the power of all five simulated nodes under load and starts three at random, 3,000 times
for each cell. The real log runs on `FaultDisk`, and the elections are real.

| Blocks that were not synced | The cut comes | A | B | C |
|---|---|---|---|---|
| are dropped | at any moment | 0 | 0 | 0 |
| are dropped | while all five are in an fsync | 0 | 0 | 0 |
| are kept, dropped or torn at random | at any moment | 0 | 376 (12.5%) | 16 (0.5%) |
| are kept, dropped or torn at random | while all five are in an fsync | 0 | 1,206 (40%) | 301 (10%) |

A real log at peak is in an fsync for more of the time than a simulated one, so the truth lies between the last two rows.

## Why C won

A adds 1.1 ms to the median write of the main job and 1.5 ms to its p99, and the budget has no room for that.
B is free, but a bare majority waits 4 to 24 times as often as with C. C adds about 0.2 ms to the median, since it
waits for the fourth node instead of the third, and it falls back to A when only a majority is up.

C gives up one thing that A has. If every synced copy of a write is destroyed before a majority has marked it, the
disks look as if the write had been torn everywhere, and the cluster goes on without it. With five nodes that takes four
damaged disks and a power cut. A would wait for an operator there, and B would lose the write to three such
disks. The simulator reached this with seed 12211 at `bdee154`. It now counts such runs.

The library's default is A, because it asks nothing of the host.

## What we had not expected

- **Early commits and a change of membership do not mix.** Four of five sync an entry, and one of the four is removed.
  The four voters that are left know of three copies at most, and would overrule two intents. So nothing commits
  early around a membership entry.
- **raft-rs did not have to give up the commit index.** It is told only of marked entries, so whatever it commits is safe,
  and the early commit is added on top.
- **The intent makes the mark on disk exact.** Before, a damaged log without its runtime copy doubted everything up to
  the end of its term. Three damaged tails then needed an operator even if a fourth node had every entry.
- **A disk that is gone has not lost anything.** We first counted a seat that answers with another disk as having lost
  the entry, to spare an operator. An independent check then lost a write with two damaged tails and two intact disks
  that were merely unmounted or moved. Such a seat now counts as absent.
- **The relaxed tier had the same hole.** We first left it alone. Once the simulator was allowed this damage, two seeds in
  10,000 lost entries that a majority had flushed. `Durable` now waits for the mark in both tiers.

## Not tried

A block that still holds a known filler was never written, so it was torn and not damaged. Filling segments with
a pattern instead of zeroes would spare a bare majority most of its waits. It does not work for recycled segments.
