# 118. An election says why it began

## The problem

In a stress run of `6aff338` the leader changed without any fault, 3 s into a fill of 10 KB entries at 360 MB/s, with four of the five nodes' data in memory.
Writes paused for 410 ms. The old leader logged no reason, and heard of its successor 150 ms late.

## What those figures show

We have not reproduced it, which needs tens of gigabytes of memory. This is from the code.

| Possible cause | Verdict |
|---|---|
| A hand-over, for slowness or a hung disk | No. Each is logged, and pauses writes only briefly |
| Connections that closed | No. That election begins at once, and the pause would have been about 20 ms |
| Heartbeats that waited behind entries | No. They have a connection of their own, and the leader would have heard of the new term at once |
| The old leader's driver stood still | Fits. Followers wait 325 ms of silence, which with an election is the pause. The leader read nothing for 150 ms more, so it stood still for about half a second |

Why it stood still is not known. The kernel was finding 1.4 GB/s of new pages for the data in memory, so reclaim is our guess.

## What we chose

A candidate logs its cause once in each term. A pre-vote is not logged, since a node that is cut off repeats it for ever. A deposed leader logs the longest gap between its last 24 ticks,
which tells a leader that stood still from a network that failed.

## The pause after a leader is lost

We changed nothing here. One run of `leader-loss` on fast disks at 40,000 writes/s gave these figures at the other four nodes, with no failed write there.

| The leader | Pause at `6aff338`, in other runs | Pause now | Target |
|---|---|---|---|
| Is killed | 44 ms | 18 ms. The load's sender was up to 7 ms late, so the run counts as disturbed | 25 ms |
| Falls silent | 318 ms | 314 ms | 350 ms |

An election waits for the log three times in a row: for the candidate's vote, a voter's, and the term's first entry. [Decision 91](091-one-trip-for-each-fsync.md) probably shortened the last of those.
The slowest write in that run took 40 ms, since writes that were on their way are sent again only after a fence.
