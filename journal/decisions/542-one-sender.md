# 542. The leader keeps one sender, which copies what it sends

## The problem

All replication passes through the leader's sender. At 100,000 writes/s on [the quiet machine](540-a-batch-is-not-one-entry.md), the five senders ran on 0.8 cores and waited for 0.3, and most of that is the leader's.
A majority had an entry only 0.8 ms after it was ordered. In bursts that thread ran for up to 7 ms without a pause, and a fifth of its time is copying each entry for each follower.

## What was tried

The load is the stream at 100,000 writes/s on the busy machine, and the variants ran in turn.

| | The sender's µs for a write | Of that, copying and CRC |
|---|---|---|
| It copies | 4.1, 3.9 | 0.56 + 0.18, 0.68 + 0.15 |
| [Bodies of 1 KiB and more go to the socket from where they lie](542-lent-bodies.patch) | 3.9, 3.7 | 0.22 + 0.51, 0.21 + 0.42 |

The time moved into the checksum, which now touches each value first. Encoding an append once for all followers would leave that touch too, and was not built.

| | p50 / p99, ms | µs on all nodes | The leader's driver | Bursts' p99, ms |
|---|---|---|---|---|
| One sender | 5.3 / 14, 5.7 / 22, 5.2 / 14 | 110, 110, 112 | 6.3, 5.8, 6.0 | 33, 30, 33 |
| [One for each follower](542-switches.patch) | 5.0 / 16, 4.8 / 19, 5.4 / 18 | 113, 117, 117 | 7.9, 8.1, 8.2 | 48, 30, 22 |

The driver then wakes four threads in a round, and not one.

## The decision

**Neither is kept.** Those 15 cores were full, which favours fewer threads. With cores to spare, and above about 170,000 writes/s, a second sender may well win. We have not measured that.
