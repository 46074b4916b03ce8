# A node's return to a sparse state at 40,000 writes/s

[Decision 65](../decisions/065-catch-up-by-value.md#measurements) has one such run at 2 TB that ended after 120 s with an error that nobody kept. We repeated it at `318923d`:

    tidemark-perf scenario sparse-state --cases return --rate 40000 --sizes SIZE --rows-max ROWS

It has since [been completed at 2 TB with small values](#at-2-tb).

**At first we could not repeat it at 2 TB.** The runs had 24 GB of disk, and a script ended those that needed more. They shared a 32-core VM with other work, at a load average of 50 to 190,
so only one came near the rate that it offered, and their latencies mean nothing.

| State | Rows | Values | Writes/s served | Outcome |
|---|---|---|---|---|
| 100 GB | 12 million | `harbor` | 36,300 | Caught up after 29 s, with 1.4 GB fetched. No answer was wrong |
| 250 GB | 28 million | `harbor` | 9,400 | Caught up after 76 s, with 1.8 GB fetched. No answer was wrong. The machine was starved, and the leader changed twice |
| 400 GB | 44 million | `harbor` | About 19,000 | Installed its state after 75 s, and was applying the log when the disk ran out |
| 1 TB | 110 million | `harbor` | About 16,000 | The disk ran out during the transfer |
| 1 TB | 110 million | `small` | 2,000 to 32,000 | Installed its state after about 4 minutes, and was applying the log when the disk ran out |

No node failed or stopped. We read the nodes' messages of the third run and the fifth, and none had an error.

**The first error was very probably a full disk.** The scenario ends with an error once less than 3 GiB are free. The second to fourth run each grew by 11 to 21 GB in about two minutes, at half the rate
or less. At the end of the third, each of the four other nodes held 1.9 GB of blob files and 0.7 GB of log. The returning node held 1.2 GB of tables, 1.0 GB of blob files, and 3.2 GB of log, which it must keep
from its donor's checkpoint onwards. At the full rate that log grows by 68 MB/s, or 8 GB in 120 s. So we estimate that 2 TB with 300 million rows need 50 GB or more, where the other cases of that scenario need 30 GB.

The generator cannot make 2 TB from 100 or 170 million rows. It panics with `the blobs fit into their file`, because so few values a file vary too much in their sum. It can with 220 million.

## At 2 TB

These ran at `6554a3b3` with 220 million rows, on ten cores of a 32-core VM whose load average was 30 to 110. The sender was late, so their latencies mean nothing.

| Values | Where the data was | Writes/s served | Outcome |
|---|---|---|---|
| `harbor` | On the disk | 25,000 to 38,000 | **We ended it** 30 s into the transfer, for lack of disk. Each node had grown by 2.6 GB or more in 40 s |
| `small` | The states in memory, and the logs on the disk | 33,700 | **It failed:** the kernel killed a node at the limit that we had set on memory. The follower had installed its state after 315 s, and applied 13 million entries of 15 |
| `small` | The same, but with the generated tables on the disk, behind symbolic links | 39,970 | **Caught up after 389 s,** with 11.4 GB fetched. No answer was wrong, and the leader stayed. Of 17 million writes, 881 were refused |

We ended one more run after a minute, because its tables were in the wrong place. No node logged an error. With `harbor`, we estimate that a return needs over 60 GB, and at most 42 GB were ours: the state takes 14 GB, the second set of
tables 7.5 GB, and the follower's log about 20 GB, beside what five nodes add to their states. So **it has still not been completed with `harbor`'s values.**

In the last run, the follower compared lists of values for about 115 s, and copied tables for 40 s. It then checked for 120 s that every row has its value, and applied 15 million entries in 110 s.
Two things that it said were misleading. We have since changed [the first](../bugs/a-long-check-looked-like-a-stuck-transfer.md) and [the second](../bugs/a-backlog-looked-like-a-hung-disk.md):

- During that check, its status said that the state was being fetched, with 0 s left. The check takes 0.55 to 0.7 µs a row on one core, which scales to 11 to 14 minutes for 1.2 billion rows. The node keeps all of its log meanwhile.
- While it applied the log, 5 of its last 17 statuses said that applying hangs and that its disk should be checked, and it was then not ready. It held 370 to 400 MB unwritten, and a snapshot took 2 to 4 s.
  So it probably waited for its own flushes for longer than the watchdog's 0.9 s.

## A transfer that cannot gain

Three nodes had disks of 900 MB in memory, `--memory-limit 256MiB` and `--background-rate 2MiB`. One started on an empty disk, while 8,000 writes/s overwrote 150,000 keys for 330 s.

- **It said so** after 100 s, in its log and its status, and gave no time left.
- **Its donor's disk did not fill.** The donor gave up its checkpoint with 108 MiB free at least, where its reserve was 59 MiB. No write failed, and no answer was wrong.
- The node caught up unaided, two minutes after the load had ended.
- **Its advice was stale.** Two tries had failed for lack of room, which it then made by itself. All through the next try, for 3.5 minutes, its status still said "Make room". That has since been [fixed](../bugs/a-node-asked-for-room-that-it-had.md).

With 1,500 MB, 3 MiB/s and 4,000 writes/s, the transfer gained at first, warned for a while, and ended 20 s after the load.
