# 9. Resuming after a silent leader

`leader-silent` usually paused for about 400 ms, and once for 699, against a budget of 700.

A tick is 25 ms. A voter campaigns after 13 to 18 ticks of silence, and ignores other campaigns for the
first 12, which is raft-rs's lease. Calls that arrive meanwhile are parked and sent on as soon as there
is a leader, so they add nothing. That makes 450 ms at most, and three flushes. But a campaign that
failed was repeated only after another 13 to 18 ticks, so it cost 650 ms or more. It fails in two ways:

- Two voters campaign within a round trip and a flush of each other, and split the four votes.
- A pre-vote reaches a voter whose lease still runs, and the others' logs are too short to win.

Now a pre-vote is repeated every 3 ticks, and after a split the candidate with the longest log, then
the highest id, tries again after 3 while its rivals wait as before. The first campaign comes no
sooner than it did, so it takes the same stall to start one. If a flush takes longer than 3 ticks, the
early try may waste a term that a rival was about to win.

In the simulator, with five nodes and 2,000 seeds a row, from the silence to the next commit:

| A step of the disk takes up to | Before: median / p99 / worst, ms | Over 600 | After | Over 600 |
|---|---|---|---|---|
| 2.5 ms | 351 / 693 / 806 | 30 | 352 / 435 / 487 | 0 |
| 6 ms | 362 / 731 / 1,159 | 29 | 362 / 447 / 500 | 0 |
| 25 ms | 417 / 815 / 921 | 50 | 418 / 529 / 599 | 0 |

Three nodes reached 554, 563 and 650 ms, down from 847, 1,576 and 925. The test is
`crates/lab/src/sim/tests/failover.rs`, which runs the first 500 seeds of the first row.

## A second slow mode, which was not the election

Three runs then had longest pauses of 681, 413 and 683 ms, against 399, 383 and 387 at `0ef25e8`.

**The cause.** A node's door admits 3,072 open writes. At 40,000 writes/s each node gets 8,000 a second, and
until it notices the silence it passes them to the frozen leader, so they fill the door in 384 ms. It then
waited 12 more ticks for the old leader to answer them, and refused every new write meanwhile. If one door
still had room when the election ended, writes resumed at once. If none had, the new leader sat idle for up
to 300 ms. An election takes 300 to 450 ms, so it falls on either side by chance. The door and the wait were
the same at `0ef25e8`, whose three runs all ended at about that edge, and the 699 above may have been this too.

**The fix** is in the clerk (`node/src/clerk/forward.rs`). Once another leader is known, writes passed to one
that has sent nothing for 12 ticks are answered "outcome unknown" at once. Elections are unchanged. The price:
a leader that wakes within 300 ms of being replaced used to be in time to say what became of those writes.

| Instead | Why not |
|---|---|
| Shorter election timeouts | Needless elections, and the edge would return at a higher rate |
| A wider door | It is sized to the leader's queue, and the edge would also only move |
| Give up whenever the leader changes | A leader that hands over is alive, and a rolling restart should leave nothing unknown |
| Give up before there is a successor | New writes have nowhere to go yet, and the leader may come back |
| Let those writes wait outside the door | It keeps the late answers, but the door would no longer bound memory |

**Measured** on a busy machine (a load average of 40 to 70 on 32 cores), so at 10,000 writes/s with the door
narrowed to 768, which fills as fast. The scenario was changed to freeze 16 times, 1.5 s each, and to print every pause.

| | Pauses, ms | From the freeze until the new leader could take writes |
|---|---|---|
| Before | 11 of 306 to 444, and **660, 676, 687, 688, 701** | 304 to 474; in the five slow ones, 372 to 474 |
| After, two runs | 32 of 310 to 458 | 302 to 449; 14 of them over 372 |

At 40,000 writes/s on a quiet AMD VM, the longest of three pauses was then 361, 418 and 397 ms in three runs.

**Wrong guesses.** The early retry above, and the lag of two followers since a round goes to a quorum first
(`27d7faa`). At 20,000 writes/s, with the real door, 16 freezes paused for 443 ms at most. A follower with a
short log often campaigned first and lost, but that does not delay the others, and no election took a second term.
The simulator could not show the pause, since it has no door. `failover.rs` now checks when those writes are
answered, and that they still wait for a leader that hands over or has no successor.
