# 4. Keeping segment housekeeping away from appends

**Partly superseded by [the reservation of segments](050-segment-reservation.md):** the log now calls `fallocate`.

The log's median is close to a bare flush. What spoiled its p99 was background work.
Figures are time to durable in µs, three runs each, with `harbor` sizes at
40,000 entries/s unless they say otherwise.

## Making a segment ready

On a bare file (`12e03b9`):

| | p50 | p99 |
|---|---|---|
| Growing | 441, 337, 387 | 708, 605, 743 |
| `fallocate` | 505, 413, 446 | 782, 732, 908 |
| Pre-written | 248, 184, 190 | 433, 328, 354 |

`fallocate` is no better than nothing, since each flush must still record that its blocks are now
written. So the log never calls it, and a file's length says how far it is prepared.

In the log, pre-writing competes with the appends for the disk, and recycling costs nothing:

| | p50 | p99 |
|---|---|---|
| Growing (`12e03b9`) | 504, 408, 482 | 832, 802, 897 |
| Pre-written beside the appends (`12e03b9`) | 348, 280, 368 | 735, 660, 889 |
| Recycled (`a8c673c`, another machine) | 316, 340, 273 | 540, 597, 508 |

Pre-writing wins at the median and only a little at p99. Pieces of 32 KiB in place of 128 KiB made
the median worse and left p99 alone (`dbf1a93`: p50 530, 520, 437 against 422, 423, 454).

With five logs on one disk (`f95cb7b`), it is no gain at p99 at all:

| | p50 | p99 |
|---|---|---|
| Five bare pre-written files | 542, 542, 542 | 979, 1,000, 1,062 |
| Five logs, pre-writing | 1,049, 1,015, 925 | 2,942, 2,446, 2,169 |
| Five logs, growing | 1,241, 1,255, 1,337 | 2,260, 2,401, 2,551 |

It stays on for the median. Where the disk is short of bandwidth, `prepare_bytes_per_second = 0` halves
the log's writes until the first trim.

An append never waits for any of it. The next two segments are listed ahead of time, and the writer
takes one however far it is prepared. When appends outrun it by a third of a segment, pre-writing
gives up on that one: batches that large gain nothing, and need the bandwidth.

## Eviction

The log drops old segments from the page cache, so that gigabytes of them do not push out the state.
That was its worst stall. With 64 KB entries at 10,000/s:

| | p99 |
|---|---|
| A whole segment at once (`12e03b9`) | 5,785, 6,126, 7,393 |
| 2 MiB every 250 µs, counted from the start of each step (`dbf1a93`) | 3,160, 3,927, 3,381 |
| No eviction, in the same runs | 1,191, 1,502, 1,315 |
| 256 KiB, and then a pause of 200 µs (`a8c673c`) | 989, 1,324, 1,019 |

We first wrong_last_copies the change of segment, and then a lock in the file. But direct writes, which
leave nothing to evict, changed segments with no stall. This kernel does not preempt, and packs
threads onto few cores, so our reading is that the writer is woken behind the evicting thread. The first
fix missed because a 2 MiB step took 213 µs of its 250, and the thread hardly slept.

The last commit also replaced a mutex that yields before it sleeps: a trace showed `sched_yield` in the
writer taking up to 6 ms. The two changes were not measured apart.

## Deleting

We expected `unlink` to be free. On a file system mounted with `discard` it stalls the disk for
about 12 ms a segment.

| After a large trim | p99 | times steady state |
|---|---|---|
| A file every 25 ms (`bc615cb`) | 13,162, 11,925, 12,181 | 13.8, 10.6, 7.9 |
| 1 MiB every 4 ms (`dbf1a93`) | 1,929, 2,720, 3,634 | 1.8, 2.4, 2.0 |
| 1 MiB every 100 ms while busy (`a8c673c`) | 890, 731, 789 | 1.33, 1.00, 1.29 |

The way out was to notice that a busy log need not delete: its appends use the free files up as fast
as it grows. The trickle is only there so that space comes back in the end. A quiet log deletes
160 MB/s. The cost is that `du` falls slowly after a trim under load.

## A reader at 200 MB/s

It reads past the page cache, 256 KiB at a time, and p99 rises 1.74, 1.52 and 1.49 times. The aim
was 1.25. With 64 KiB reads it rose 1.57, 1.39 and 1.41 times, but the reader then managed only 150 to
200 MB/s, so we kept the larger ones. The median rises by nearly as much, and no lock is shared, which points to
the disk's one queue. We have not measured a bare file beside a bare reader to prove that.
