# 55. A slow leader gives way only to a follower that has won trials

This replaces the rules of [decision 47](047-slow-leader.md). [Operating](../operating-details.md#a-slow-leader) has the thresholds.

## The problem

- An abdication asked the longest log to campaign, whether or not that follower had done well in a survey. It picked a follower
  with a capped link. That change had not helped, so the back-off kept the new leader, and no write succeeded for 290 s.
- For a distant leader the back-off never worked. A leader that backed off held no surveys, so it had no contender, and to be distant
  without a contender counted as being well. After 3 s it gave way again.
- The code that did this had four symptoms, each with its own comparison, and could change the replica.

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| Remove the feature | A leader with a link of 300 Mbit/s failed 38% of 10,000 writes/s for good, as decision 47 measured |
| Fix the two bugs | It leaves four comparisons, a probation, two kinds of pause and a count that travels between nodes |
| Never back off | If every node has enough CPU to follow but not to lead, leadership goes round. The mutant `NoBackoff` shows it |
| **One comparison, made by the followers, and a back-off that never holds while writes time out** | Chosen |

A slow leader sends its pace to the followers. Each tries to outdo it in trials, which always include a burst, and offers to lead
once it has won enough of them. Only a follower that has offered is asked to campaign. It remembers the pace that it has beaten, and
backs off until it has outdone that pace as the leader. The policy gets `&Replica` and returns advice, which the core carries out.

Without their tests, the policy and its messages shrank from 754 lines to 601. That is less than we had hoped for. We switched off
each remaining special case in the simulator, and kept those whose loss showed:

| Without | What happens, over 24 seeds |
|---|---|
| The check for overdue writes | A leader whose pings are answered stays, although its queue grows. A scenario fails |
| The quicker offer while writes time out | A leader whose entries reach nobody is replaced after a median of 2.25 s, instead of 0.96 s |
| Abdicating at once when nothing commits | That takes 2.15 s, instead of 0.96 s |
| More than one attempt to hand over | A congested leader costs two elections. A scenario fails |
| The delay before a node that has abdicated campaigns | A narrow successor costs three elections. A scenario fails |

## Measurements

Four new scenarios of the simulator and three new tests on real processes fail on the old rules at `8a3cd0c`. On the new rules they
pass, and so do seeds 0 to 49,999 at `d3f21c6`.

In the simulator, with five nodes, another node leads after this many seconds. Each figure is the median of 24 seeds.

| The leader's handicap | Old | New |
|---|---|---|
| 50 ms of delay | 2.05 | 2.41 |
| A link that carries half of the entries | 1.87 | 2.82 |
| A link that carries a tenth | 2.79 | 2.17 |
| Its entries reach nobody | 1.27 | 0.96 |
| Too little CPU | 2.16 | 1.96 |

The runs of `tidemark-perf scenario slow-leader --seconds 6` shared 32 cores and one disk with other work, at a load average of 12 to 94.
They show the timers, but not latency. The two builds took turns, and every run is listed. "No" means that the leader stayed for all 6 s.

| The leader's handicap | Old, 40,000 writes/s | New, 40,000 writes/s | Old, 10,000 | New, 10,000 |
|---|---|---|---|---|
| 20 ms of delay | No, 1.98, 2.13, no | 2.24, no, 2.35, 2.26 | 2.00 | 2.29 |
| 300 Mbit/s | 2.83, 1.61, 1.67, 5.31 | 1.45, 3.83, 1.36, 1.41 | 2.04 | 1.71 |
| Large packets dropped | 0.32, 1.24, 1.24, 0.31 | 0.33, 0.93, 0.92, 0.32 | 1.73 | 0.84 |
| 40% of its CPU | No, 2.56, 2.46, no | No, 2.36, 2.27, no | 4.58 | 2.05 |

At 40,000 writes/s, the new rules met the target of 4 s in 13 runs of 16, and the old ones in 11. The likely cause of the misses is
that the followers lacked CPU too, so that none could win. We have not shown that, and have not run the new rules on a quiet machine.
At that rate both builds refuse tens of thousands of writes while a capped or starved leader is being replaced.

Neither build held an election without a fault:

| Scenario | Runs | Result |
|---|---|---|
| `overload` | Four new, three old | No election. At twice the capacity, the new build served 51,000, 28,000, 96,000 and 36,000 writes/s, and the old one 96,000, 89,000 and 39,000. That spread is too wide to compare them |
| `slow-follower`, with five handicaps | One each | No election and no failed write |
| Every link capped at 200 Mbit/s, under 10,000 writes/s | One each | No election. But in both builds, every write was refused or outlasted the client's timeout of 2 s |

## Wrong guesses

- **The longest log is a good successor.** A link that is far too narrow for a leader is ample for a follower, whose log is then
  as long as any.
- **A needless election is the worst that the policy can cause.** Keeping a leader can be far worse. We now accept the opposite
  risk: if every link is too small but lets an idle node send a burst, and writes time out, the leader changes every few seconds.
- **A ping behind the entries shows every congested link.** The leader bounds the entries that are on their way, so its pings can be
  answered promptly while writes wait in its queue. The policy therefore also asks how long the oldest write has waited.
