# Resuming after a silent leader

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
