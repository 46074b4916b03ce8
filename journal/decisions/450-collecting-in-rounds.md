# 450. Garbage is collected in rounds, past the page cache

## The problem

At 2 TB a lone node refused 11 to 13% of its writes, about 30 s after its history had filled ([decision 410](410-a-computed-state.md)). The collector's debt had reached the level at which clients are slowed.

`steady` writes about 60 MB/s of segments, so the collector must free as much. The emptiest files are 55% live, so it must read 133 MB/s and write 73. The target is three times that.
The fast disk reads 2 GB/s, which would allow 900 MB/s to be freed. Three things stood in the way:

1. **One thread read 128 KiB, copied it and wrote it, in turn,** and all through the page cache. Its output stayed there, and pushed out rows.
2. **Its pace could not settle.** Its floor rose to at most 256 MiB/s, and with reads, writes and tombstones it needs about 240. Beyond that it had no limit at all.
3. **The limit on the debt was 2 GiB at any size,** so 4 s without progress could slow the clients.

## What was built

| Change | Why in this form |
|---|---|
| A round copies up to four files side by side | One thread still chooses, reads the tombstones and changes the catalog, so no rule of safety has a second thread. A lock keeps repairs in turn. A pipeline would hide the planning too, and was not needed |
| Direct reads of 256 KiB, and direct writes of 128 KiB | Two copies fewer, and no page to allocate or evict. Larger reads would hold up an fsync on a volume that has one bandwidth |
| The limit is 1/256 of the blob files, at most 1/16 of the free disk, and at least what it was | Debt is garbage on the disk. At 2 TB clients are slowed from 5 GB, which is 0.2% of the state |
| Urgency still begins at 256 MiB, grows with the debt's logarithm, and raises the floor to 1 GiB/s | At 2 TB the floor is then about the square of the debt, so the pace is even. A linear ramp over the larger limit would have let the collector idle for the first minute, which also flatters a short run |
| The recount has a class of its own, at 2 MiB/s | It shared the collector's, and so had no limit just when that was urgent. It now takes nine hours at 2 TB, within the scrub's twelve |

A memory limit of 256 MiB has one thread, as before. A disk that is short of space has one rewrite at a time.

## What it gained

`tidemark-perf scenario collection` opens a computed state with a tighter bound, and times the collector alone. All runs are from 15 cores of a machine that others kept busy.

| Freed, MB/s (CPU seconds for each GB) | Before | After |
|---|---|---|
| 2 TB, fast disk | 131 (3.4), 114 (3.9) | 310 (1.5), 337 (1.5), 396 (2.0) |
| 2 TB, network volume | 54 (4.2) | 181 (2.2) |
| 12 million keys, with the one thread of a 256 MiB node | 228 (2.5) | 249 (1.9) |

The last row is what direct I/O gains by itself. So the threads give most of the rate, and direct I/O the CPU time. **The collector now has five to six times what `steady` needs, and three times on a network volume.**
The emulated disk compresses all writes on one thread, which may be the limit that remains.

| `steady` on a lone node | Refused | Debt at the end of each minute, MB | Memory, MB |
|---|---|---|---|
| Before, on 32 quiet cores ([decision 410](410-a-computed-state.md)) | 11 to 13% in the third minute | 1,234, 1,425, 1,427 | |
| After, on 32 quiet cores, for 120 s | None | 315, 58 | |
| After, on 15 shared cores, for 190 s with 3 s of history | None for two minutes, and **13% in the third** | 762, 1,254, 1,236 | 3,218, 3,219, 3,223 |
| The same with decision 452, and a late sender | **4%, 57% and 24%** | 1,551, 1,166, 697 | 3,218, 3,218, 3,225 |

In the second row the debt stayed below the old limit, so the higher one is not what ended the refusals.
In the last two it stayed under a third of what slows the clients, and reads were slow too, which back-pressure does not cause. A profile of the last run's third minute had the 15 cores 91% busy:
67% went to lookups, reads and the bed, and 0.6% to the collector. So those refusals are probably a lack of cores, **which we have not shown.** In the earlier of the two, the state's filters also did not fit into the memory limit.
Five shorter runs on those cores refused 15 to 73%, beside other programs or on an earlier, costlier bed, and one with 5 GiB for the node and 82 s stolen refused 22%. One of 50 s refused none. No run has lasted for a whole cycle.

## The least write amplification

Under even overwrites a file's live share decays from 1 to the share `u` at which it is rewritten. With a third of garbage, `(1 - u) / -ln u` is 0.75, so `u` is 0.546.
The collector then copies `u / (1 - u)`, which is **1.20 bytes for each byte written.** No choice of files does better, since every value is as likely to die next.

[A model](450-write-amplification.py) of 300 files gives these bytes copied for each byte of log. In *skewed*, a twentieth of the values takes nine writes in ten. *Steady* has hot keys and the log's framing, so a new file is soon 64% live.

| | Uniform | Skewed | Steady |
|---|---|---|---|
| Survivors are mixed with new values, as in a plain log-structured store | 1.19 | 2.28 | 1.75 |
| **Survivors stay apart, and the emptiest file goes first** | 1.30 | 1.31 | 1.46 |
| Apart, and chosen by garbage times age | 1.30 | 0.58 | 1.59 |

- **Survivors already were apart.** A file holds a range of entries, so a rewrite mixes only neighbours, which are of one age. That is worth 17 to 43% under skew. The price is the merging of files that have shrunk, which is the 0.1 in the first column.
- **Choosing by age halves the copying under strong skew,** and costs 9% under `steady`. It is not built, since a disk must be sized for the worst load. The computed state would also need files whose numbers tell their age.
- **The bed flatters a little.** Its emptiest files are 55% live, and it has no new files that wait at 64%. A node that has run `steady` for days would copy about 88 MB/s, and not 73.

## What grows with 40,000 files

| Thing | Cost | Verdict |
|---|---|---|
| Choosing files, and copying the catalog | About 3% of the collector's CPU time. The sizes are now gathered once for a round | Left |
| The list of values | 1.46 MB and three syncs, for each snapshot and for each eight rewrites. It went to the disk at once | [Written in pieces](452-one-piece-at-a-time.md) |
| Tombstones | Each is written and later deleted. All flushes and compactions together took 0.4 cores | Left. A compaction filter could save the deletions, but would have to know what each saved list has dropped |
| Syncs for a flush | Two for each file, at any size | Left |

## Wrong guesses

- **We first blamed the new collector for a run that refused a third of its writes.** Another program's tests had the cores.
- **Every node of the bed read all its tables, at 1.5 times the rate of the writes.** Its log from before the graft began at the first entry, and such a log is deleted only once the tables have been read. That is right for a node, and no part of a steady state. The scenario now restarts the nodes without that log. Decision 410's runs all have this load.
