# Streaming old log

## The problem

At 40,000 writes/s a returning member needed 1.4 to 5.7 s for each second that it had been away, and 2.6 s in memory with members 2 ms apart. The target is 0.25 s.
That takes five times the rate of the writes: 200,000 entries or 350 MB a second.

The leader read 128 KiB, sent it, and only then asked for the next read, on a new thread that its driver started. A read begins at a point of the segment's index,
which may lie as far back again, so the leader read 170 MB/s to send 75 to 110.

## Options

The first three were measured earlier, on a shared disk.

| Option | Seconds for each second away | Verdict |
|---|---|---|
| As it was | 5.7 | |
| 24 appends in flight, and not 4 | 10.9 | The one read was the limit, and not the window |
| Reads and appends of 1 MiB | 0.5 | It reached the throttle of 200 MiB/s. A second's p99 rose from 22 to 33 ms, and the disk still waits for the driver |
| A connection of its own, from log to log | Not built | It would spare both drivers, but every rule about what a follower may store would need a second copy |
| A cache in the host that guesses the next read | Not built | The simulator would not run it, and it would have to notice truncations |
| **The replica asks for four pieces of 1 MiB ahead, and cuts them into appends of 256 KiB** | See below | Chosen |

A piece is a range of indexes, sized from the last one. A read that comes back short leaves a gap, which is read next, so nothing is read or throttled twice.
The window is 8 MiB. It is counted in bytes, since one entry may have 2 MiB. A stream holds at most 8 MiB besides.

A stalled window used to be taken for lost, and sent again. With 8 MiB on a narrow link, the duplicates would cause the next stall. Now one more append
is let through, which the follower refuses if it lacks the others.

The leader's driver moves each entry into its append, without cloning the payload, and starts no thread while a stream runs. The sender thread turns to
the next peer after 128 KiB or one append. A long queue for one peer no longer keeps the driver from writing the others' messages itself.

The default `--background-rate` is now 512 MiB/s, which allows 0.15 s for each second away, plus the time to start. It is also the limit for transfers and backups.
On a disk or link that has less to spare, it now protects nothing, and must be lowered.

## Ahead of the watchers

With 200 watchers resuming, a returning follower had got 11,000 entries/s, and fell from 373,000 entries behind to 857,000. Each watcher has a piece in the throttle's queue,
and the follower had one. Its pieces now wait only for each other, and everything else waits for them. That orders the throttle's queue, and not the disk's. The run has not been repeated.

## Measurements

`tidemark-perf scenario away`, one run each, on 32 cores with a load average of 80 to 125. The sender was late in every run, and at 40,000 writes/s a fifth to a third
of the writes were refused. So these show neither the target nor the latency budget.

| Build | Writes/s offered | Disks | Away | Seconds for each second away |
|---|---|---|---|---|
| Before | 40,000 | Memory | 5 s | Never: it had fallen 826,000 entries behind when the run was ended |
| Stream | 40,000 | Memory | 5 s | 0.42 |
| Stream | 40,000 | Fast | 5 s | 0.75 |
| Stream | 15,000 | Memory, members 2 ms apart | 10 s | 0.20 |
| Stream | 15,000 | Fast | 10 s | 0.19 |
| Stream, and a thread that reads ahead for the applier | 15,000 | Fast | 10 s | 0.29 |

In the fourth and fifth runs the log arrived at 160,000 to 200,000 entries/s, and was level 0.6 s before the state. So the limit is now the follower's applier.
It takes 3.7 to 4.6 us of CPU for each entry, and after a kill it first replays everything since its last snapshot. Reading ahead for it gave 3.9 us, which is within
that range, so it was not kept.

On a quiet machine at 40,000 writes/s, it [took 0.27 to 0.32 s](../runs/main-job-against-6aff338.md#other-loads) for each second away, with a p99 of 9 to 10 ms.
