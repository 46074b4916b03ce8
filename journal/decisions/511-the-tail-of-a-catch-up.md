# 511. The tail of a catch-up is not its rate

**`whole-job` still misses the budget.** None of these designs gained more than the noise, so none was kept. [The patch](511-switches.patch), on `31ed0396`, has them and the scenario that ran them.

## The runs

One cluster lost two followers for 2 s, again and again, and was measured for 2.5 s from their return, or until the first was level. It ran on a 32-core AMD VM that ran nothing else, at 40,000 writes/s on fast disks, with no time stolen.
These are all the runs of two such clusters. Times are p50 / p99 in ms.

| What returns, and how | A write | Idle cores |
|---|---|---|
| Neither, so three of three commit | 2.37 / 3.97 | 16 |
| Only the empty disk | 2.51 / 5.44 | 14 |
| **Only the follower that catches up** | 2.81 / 6.69 | 14 |
| Both | 3.07 / 10.11, 2.93 / 6.75 | 12 |
| Both, with old log at 5.3 times the writes' rate | 3.33 / 6.69, 3.10 / 6.69 | 11 |
| The rebuild at its floor | 2.88 / 6.91 | 12 |
| That, and old log at 3 times the writes' rate | 3.10 / 7.55 | 12 |
| Background work always offers its core | 3.17 / 7.74, 3.13 / 6.75 | 11 |
| That, with old log at 5.3 times and the rebuild at its floor | 2.77 / 7.58 | 12 |
| Donors keep their threads, and read 128 KiB at a time | 3.15 / 7.81 | 11 |
| Both nodes and their disks run only on idle cores | 3.07 / 6.94, 2.93 / 6.53 | 11 to 13 |

## What they say

- **The catch-up makes most of the tail,** in its first second. From then on, the windows of 100 ms mostly have a p99 of 4.4 to 5.4 ms. Having only three voters uses 4 of the budget's 5 ms.
- **It does not follow the rate of old log, nor a lack of cores.** A third of the cores were idle. The three voters' busy threads waited for a core for 0.4 to 0.8 s a second, against 0.5 with nothing returning.
  So the explanation of [decision 173](173-upkeep-gives-way.md) does not hold here.
- On 15 cores at 16,000 writes/s, a profile gave the leader 0.2 cores more during a catch-up, and the returning node 2.1. Every stage of the slowest writes was four to nine times its mean, also the other followers' own writes to their logs.
  There, pacing old log and the idle class each took 1 to 2 ms off the p99, in one run each. **That misled us:** it did not carry over to 32 cores.

Something that the nodes share is slower while one of them starts. A new process touches hundreds of megabytes for the first time, which the VM's host must supply, and its emulated disk does the same.
**That is a guess.** It could be tested by resuming a paused follower instead of starting one, or on separate machines.

## The others

- `state-recheck` was on the disk for minutes only because the bed's nodes had kept their logs from before the graft, which [decision 450](450-collecting-in-rounds.md) removed. It had no sample in a later profile of five nodes at 120 million keys. That was not repeated at 2 TB.
- `retention` and narrow volumes were not looked at again.
