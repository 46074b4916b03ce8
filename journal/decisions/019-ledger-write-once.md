# 19. Each value is written once

**The problem.** At `e3d8678` five nodes wrote 1,000 MB/s for 340 MB/s of entries: once into the log, once
or more into RocksDB's blob files and tables, and once as zeroes until segments could be recycled. After half
a minute [the disk gave out](018-speed-disk.md), a returning follower never caught up, and under overload the
state grew without levelling off, because blob files are collected by age and not by how dead they are.

## What the disk can keep up

Before building anything we ran five bare logs at `harbor`'s byte rate, with direct writes and a mark, and
timed the third to flush. Each bracket is p50 and p99 in ms over 10 s. One run each, one after the other.

| Design that it stands for | MB/s in all | |
|---|---|---|
| The log's files grow, and the state keeps them | 380 | [1.08 1.80] [0.99 1.91] [1.01 1.94] [1.04 1.98] [1.06 2.13] [1.06 1.99] [1.08 1.96] |
| The log is recycled, and the state copies each value once | 720 | [0.94 1.50] [0.89 1.48] [0.94 1.51] [0.94 1.49] [1.01 1.92] [12.2 57.6] |
| The state keeps the files, and new ones are pre-written | 720 | [0.92 1.92] [1.20 4.79] |

A growing file flushes more slowly, which is why we had ruled it out. But only the first design lasted. The
later runs began on a disk that the earlier had tired, so they show that 720 MB/s does not last, and not for
how long it does.

## Options

| | For | Against |
|---|---|---|
| Blob files (to `611d850`) | No code of ours | Two copies at best. Values up to 1 KiB stayed in the tree, to be rewritten at every level |
| Rows hold a file and an offset | One read for a cold value | The offset is not known when a follower applies, since its own log may lag. Moving a value rewrites its row, in a race with applying |
| The log is never trimmed below a live value | No second format | One cold key pins everything after it, and the state cannot be shipped or lost apart from the log |
| **Rows name the effect; shelves are sorted by index** (`b705c9b`) | Collection touches no row. A shelf is the log's file or a copy, and a reader cannot tell which | Two reads for a cold value. 1,200 lines of ours that can lose data |

Only the first and the last were built. To know what is dead, the collector could look each key up, which at
2 TB is a cold read for every value ever written, on every node. Instead the leader, which has read the old row
anyway, puts the old value's name in the effect.

## What it gained

`tidemark-lab scenario`, on one 32-core VM. The first column is from [the earlier runs](../runs/scale-runs.md).

| | Blob files | Shelves |
|---|---|---|
| Disk bytes for a `harbor` write, all five nodes | 23,000 | 10,900 |
| `main` | 9% refused; catch-up 93 s | none refused; catch-up 15 s |
| Both of two nodes back by snapshot, under load | not reached | 26 to 62 s |

**It did not lower the p99**, which was 24 ms in the first run. We had expected it to. The causes of that are
[another story](020-speed-tail.md).

## Wrong turns

- **We left 2 GiB of values in the page cache**, to spare reads. A cache that grows made the leader's sockets
  wait for fresh memory. It is a sixteenth of the memory limit now, and the reads that this costs are 400 a
  second between five nodes.
- **The collector read whole pieces through the page cache**, with the kernel's 8 MiB of read-ahead, to copy
  3% of a file: 128 MB/s in bursts, and a p99 of 20 to 35 ms while it did. It now reads only what lives, paced.
- **A copied shelf could be as large as all that was held.** The test in which no connection lasts for 4 MiB
  then never finished its transfer, which resumes by whole files. Shelves are now bounded.
- **Pressure could not reach 1.** Memtables had been given a random size, to keep replicas from flushing in
  step, but pressure was reckoned from the largest. RocksDB then stalled first. Large values had hidden that by
  overshooting, and a test hung once rows were small. The random part is now in when to flush.

The three designs in the first table were timed by a throwaway program, which is not committed.

## What is still paid

The state holds a segment's values in memory until it is sealed, so a node with little memory needs small
segments to benefit. Reading them back from the open segment would lift that. The list of shelves is rewritten
whole at each flush: about 1 MB at 2 TB, in the background.
