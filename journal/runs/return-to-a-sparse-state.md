# A node's return to a sparse state at 40,000 writes/s

[Decision 65](../decisions/065-catch-up-by-value.md#measurements) has one such run at 2 TB that ended after 120 s with an error that nobody kept. We repeated it at `318923d`:

    tidemark-perf scenario sparse-state --cases return --rate 40000 --sizes SIZE --rows-max ROWS

**We could not repeat it at 2 TB.** The runs had 24 GB of disk, and a script ended those that needed more. They shared a 32-core VM with other work, at a load average of 50 to 190,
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

The generator cannot make 2 TB from 100 million rows. It panics with `the blobs fit into their file`, because so few values a file vary too much in their sum. It can with 220 million.
