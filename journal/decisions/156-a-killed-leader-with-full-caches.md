# 156. A killed leader with full caches

## The problem

A killed leader paused writes for 26 ms with a state of 2 GB, and for 95 ms with 200 GB. We had guessed at the new leader's cold caches, or at its many open files.
But Linux frees a dead process's memory before it closes its sockets. The leaders had 319 and 756 MiB.

## The options

| Option | Measured | Verdict |
|---|---|---|
| Nothing | A bare process with 800 MiB closed its socket after 175 to 212 ms on a busy machine, and one with 2,200 files after 4 ms at most | |
| Huge pages | 11 to 20 ms for that process | They have caused stalls of 50 to 300 ms in a VM |
| A second process that shares the memory, and frees it later | Writes paused for 6 ms at 200 GB | Built, and kept as [a patch](156-memory-holder.patch) |
| **[A lifeline](146-a-lifeline-to-the-leader.md), which was built at the same time for the same cause** | 10 to 14 ms with a small state | Chosen |

Later runs with the second process paused for 15, 17 and 21 ms at 20 GB, 200 GB and 2 TB. One paused for 125 ms, while the median write took 83 ms. The host stole time from all runs with the second process, and their senders were late.

## The choice

One cause needs one mechanism. The second process is a seventh of the code, and also works behind a proxy. But `ps` and `pidof` show it as a second server with the same memory.
And it gains nothing if both are killed together, as they are for lack of memory or with their container.
