# 21. A second flush in flight, reserved blocks, and a quiet node's hand-offs

**Partly superseded by [decision 32](032-stepping-aside.md):** the consensus thread no longer reads rows itself.

**The problem.** At `00b25b3` `harbor` met its budget, but at 2.9 to 3.4 times the floor where 3 is the aim, and a quiet
cluster's median was 1.5 to 1.8 times the floor's. Half of a write's 2.2 ms is the append.

**How we knew where.** A block trace of one flush of a growing segment, on ext4 without a journal, shows three
round trips, one after the other: the entries with the mark, the inode, and the flush. In about half of the segments
there is a fourth. `filefrag` showed why: they had five to seven extents, and an inode holds four.

## Options

- **Reserve each segment's blocks** when it is created, so that it has few extents (`8a44e13`, removed by `f6f0af8`).
- **A second flush in flight** (`c55e04a`, removed by `45ab88a`). The writer flushes its batch itself while the flusher's
  thread is still busy with the one before. It is only good enough to time: of two flushes of one descriptor, only one
  sees an error, and the second cannot carry the mark.

Five strict nodes, `harbor` at 40,000/s, in turn, three times. Each cell is p50 / p99 in ms.

| | Intel VM, 5 s | AMD VM, 6 s |
|---|---|---|
| As it was | 2.38 / 3.50, 2.43 / 3.94, 2.06 / 3.04 | 3.49 / 5.86, 2.86 / 4.45, 3.06 / 4.58 |
| Reserved | 2.32 / 3.85, 2.37 / 3.42, 2.05 / 3.17 | 5.98 / 14.7, 2.90 / 4.54, 3.13 / 4.54; again 3.06 / 4.25, 2.88 / 4.08, 3.07 / 4.83 |
| Reserved, and two flushes | 2.54 / 4.01, 2.25 / 3.55, 2.16 / 3.31 | 3.33 / 5.09, 3.07 / 4.61, 3.25 / 5.98 |

The 14.7 came while other tenants held the processors. **Neither is kept.** Reserving saved one write in twenty, and at
most 0.05 ms, and would leave blocks behind the end of every segment that is sealed early. Two flushes cost half a core
and gained nothing. Our guess had been that they would hide the wait for the flush in progress. But five logs already
keep this disk's one queue busy, so the wait only moves. A disk with deep queues might gain; we had none to try. io_uring
was not built: it could only put more in flight, or save a system call in a millisecond.

## A quiet node reads on the driver

This was later removed, because such a read [can block](032-stepping-aside.md).

At 100 writes/s every thread is asleep, and each hand-off costs some 60 µs. Two of them were for the prefetch, which
itself takes a few. Now a write that comes 300 µs or more after the last is prefetched on the driver, from memory only
(`8811775`). Anything else goes to the pool as before, so the driver still never waits for the disk.

| p50 at 100/s, ms | Intel VM | AMD VM |
|---|---|---|
| In the pool | 1.33, 1.29, 1.33 | 1.57, 1.52, 1.48; and `00b25b3`: 1.89, 1.71, 1.96 |
| On the driver | 1.15, 1.15, 1.29 | 1.74, 1.51, 1.83 |

It is kept for the first column. The second shows nothing: the same pool gave 1.5 or 1.9 by its place in the order of
runs. Doing every prefetch on the driver made no difference at 40,000/s (p99 4.48, 4.25, 5.05 on the AMD VM).

This leans on RocksDB saying "incomplete", and never "not found", when it would need the disk. We read each such path
of its `Get`, and `a_prefetch_from_memory_gives_up_where_it_would_need_the_disk` tries a cold block.

## `small` at 150,000/s

The leader's driver spends 6.6 µs on a write, and no function has a tenth of that. Most of it is first touches of memory
that another core wrote. Runs of 7 or 8 s on the Intel VM, in turn within each half of the table, p50 / p99 in ms:

| | |
|---|---|
| As it was | 3.77 / 7.90, 3.28 / 6.53, 3.23 / 6.17 |
| Link-time optimisation (thin) | 3.39 / 6.75, 3.34 / 7.33, 3.55 / 7.26 |
| As it was | 3.25 / 5.82, 3.20 / 6.37, 3.44 / 6.91 |
| foldhash for the overlay (`e9964e4`, kept) | 3.02 / 5.54, 3.23 / 5.70, 3.17 / 22.5 |
| That, and a thread that reads the peers' sockets | 2.72 / 5.95, 3.06 / 6.69, 2.99 / 6.82 |

The 22.5 is one bad second. The median tenth of a second had a p99 of 4.75 to 4.99 with foldhash, and 5.15 to 5.38 without.

**A wrong guess.** The reading thread takes a fifth of the driver's work away, and we expected it to bring the p99 under 5.
It lowered the median and raised the tail, and cost `harbor` 0.1 to 0.2 ms and a core. So the driver is not all that holds
`small` back: the five appliers are two thirds busy, and the nodes and the load use some 21 of 32 hardware threads. That
variant was three lines in a scratch build; `0f64330` is the same idea, committed.
