# Sixteen standbys on machines of their own

## The question

Do 16 standbys serve 14 times the linearizable reads of one, and cost the members no more than one does? [One machine cannot say](../decisions/551-what-standbys-cost.md), because one standby and its load already take four cores.
The smallest cluster for that has three members and 16 standbys, with four cores each.

## The run

The build was `5ba7ec97`, on AMD VMs that were 2 ms apart, with all files in memory. Each standby had two cores, and its load the other two. The members fed one standby, which fed the other 15.
The cluster took about 3,600 small writes a second in every run. Each cell is one run of 10 s, and no answer was wrong.

The hosts stole up to 2.2 of a machine's four cores, so a control ran between the two runs of 16: a lone node on each of the same machines, under the same loads. Those share nothing.

| Reads offered to each, a second | One standby | 16 standbys, twice | 16 lone nodes |
|---|---|---|---|
| 30,000 | All served | All 480,000 served | |
| 50,000 | All | 746,000 and 771,000 | 773,000 |
| 70,000 | All | 708,000 and 858,000 | 975,000 |
| 90,000 | All | 655,000 and 589,000 | 956,000 |
| The members' cores | 1.2 to 1.6 | 0.9 to 1.6 | |
| The members' MB/s sent | 19 to 23 | 17 to 26 | |

## What it says

- **Sixteen cost the members what one does,** within the noise.
- **They served 8 to 9.5 times the 90,000 of one, and not 14.** The lone nodes reached 11 times, so most of that gap is the machines'. In the first run at 70,000, the five standbys whose hosts stole almost nothing served all, with medians of 16 to 31 ms.
- **An overloaded standby serves less than an overloaded lone node,** and less the more it is offered. We did not find out why.
- On two cores a standby took hardly more than one, since one thread then serves all its clients.
- The standby that feeds the others sent 57 MB/s, and was among those that refused reads.
