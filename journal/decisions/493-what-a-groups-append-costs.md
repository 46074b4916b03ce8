# 493. What a group's append costs

**Problem.** The first build took 212,000 appends a second from one thread with 1,000 groups, and raft-engine 306,000. The target is twice raft-engine. The rate did not depend on the size of the entries, so the caller's CPU was the limit, and not the disk.

The profile was flat: about six allocations that another thread frees, five locks that the writer also takes, and two entries in a B-tree of waiters.

| Change | Appends of 1.7 KB a second |
|---|---:|
| The first build | 212,000 |
| Waiters in a queue, no wake that nobody asked for, and progress read from atomics. These were not measured apart | 370,000 |
| The benchmark gathers up to 512 appends into a `Batch`, on a thread of its own | 866,000 |
| raft-engine, which always had such a thread, in the same turn | 319,000 |

The third row changes the comparison, and not the log. raft-engine's calls block, so every host gathers for it. The adapters make a call for each group, and get the second row.
Gathering inside the crate was not built. A batch that waits for the writer adds an fsync for the appends that arrive during the ack mark's own, unless there is a second mode for low rates.

## Every run

The machine had a load of over 150 on its other 17 cores, and others used its disk. Each cell at 40,000/s is p50 / p99 in µs, with the stolen time in ms. Rates are MB/s of 1.7 KB, and thousands a second of 200 B.

| Groups | Log | At 40,000/s | MB/s | 200 B |
|---|---|---|---|---|
| 1 | Two fsyncs | 327 / 3,392 (210) | 891 | 490 |
| 1 | One fsync | 169 / 3,500 (310) | 834 | 495 |
| 1 | One fsync, batches | 150 / 6,676 (330) | 1,369 | 1,018 |
| 1 | raft-engine | 107 / 3,360 (200) | 707 | 858 |
| 1 | raft-log | 293 / 22,371 (100) | 289 | 353 |
| 100 | Two fsyncs | 308 / 3,163 (100) | 767 | 390 |
| 100 | One fsync | 146 / 2,646 (290) | 773 | 466 |
| 100 | One fsync, batches | 143 / 3,388 (260) | 1,532 | 1,163 |
| 100 | raft-engine | 102 / 1,215 (130) | 678 | 788 |
| 100 | raft-log | 4,116 / 12,532 (9,790) | 321 | 217 |
| 1,000 | Two fsyncs | 409 / 5,489 (220), 505 / 6,911 (400), 1,307 / 11,007 (1,150) | 579, 546, 502 | 363, 337, 330 |
| 1,000 | One fsync | 123 / 351 (10), 199 / 4,189 (390), 226 / 5,699 (550) | 674, 480, 538 | 408, 330, 318 |
| 1,000 | One fsync, batches | 148 / 540 (10), 184 / 4,311 (320), 902 / 7,914 (1,180) | 1,625, 1,256, 1,050 | 1,199, 1,011, 799 |
| 1,000 | raft-engine | 114 / 4,396 (250), 173 / 5,800 (420), 231 / 6,153 (720) | 623, 552, 482 | 778, 696, 652 |
| 1,000 | raft-log | 17,238 / 56,313 (8,980) | 155 | 142 |

These runs cannot show that 1,000 groups stay within 1.25 times one group's latency. The medians give 1.18 with one fsync and 1.54 with two, and the stolen time explains more than the number of groups does.
raft-engine has the lower median, and with 200 B it is twice as fast as single calls.

**Opening.** 10,000 groups with 30 million entries opened in 404 ms after a crash, and then in 143 and 133 ms. That includes opening each group and making that durable. The entries had 60 B, since no disk with 50 GB was free.
With entries of 1.7 KB the index is the same, and the replay has fewer records. The reads among 1,000 groups in docs/groups.md were taken with four pieces ahead, and not three.
