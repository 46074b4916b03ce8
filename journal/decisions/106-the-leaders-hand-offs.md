# 106. The leader's hand-offs

## The problem

Once [drivers poll](105-a-busy-driver-polls.md), a follower's has time to spare at 40,000 writes/s, and the leader's has none. Its profile is flat, and a third of it is the kernel. It reads
eight sockets 37,000 times a second. A forwarded write waits for that driver when it arrives, and again after its prefetch, which took 0.15 ms for a read of a few microseconds.

## The options

1. **Deliver each prefetched batch at once.** A pool's thread collected up to 32 results while more jobs were waiting. That suited single writes. Now a job is a batch, so the first waited for the others.
2. **A receiver thread.** On a busy leader, the members' connections move to a thread that reads, checks and decodes them, at most 16 reads ahead of the driver.
3. **The same, polling** for as long as it is in use.
4. **The receiver also prefetches,** which would save a pass through the driver. We did not build it. A read that hung on the disk would stop that follower's connection,
   and the sequencer would have to take rows that were read without a ticket.

The method and the machine are those of decision 105, on tmpfs. Figures are p50 / p99 in ms, and each column is one run.

| | 40,000/s, quiet host | 40,000/s, busy host | 80,000/s, 17 of 20 cores busy | Small writes served a second, of 170,000 |
|---|---|---|---|---|
| Unchanged | 1.05 / 2.27 | 1.42 / 4.04 | 5.09 / 13.1 | 105,000 |
| **Each batch at once** | 0.95 / 1.92 | | 5.33 / 12.6 | 119,000 |
| A receiver | 0.84 / 2.06 | 2.58 / 7.73 | 6.03 / 15.3 | 112,000 |
| A receiver that polls | 0.80 / 2.00 | 1.39 / 7.46 | 6.13 / 13.6 | |
| A receiver, and each batch at once | | 1.94 / 6.24 | | |
| A receiver on every node | | 1.61 / 4.28 | | |

## The decision

Each batch is delivered at once. It gained 10 to 25% in three comparisons of four, and costs nothing.

The receiver is a real trade-off, and stays out. It takes a fifth off the median where cores are idle and wake quickly. But the budget is a p99, which it did not improve there, and
which was worse on a busy host and on a full machine. It is one more thread for which every write can wait. [Its code](106-receiver-thread.patch), with tests, applies to `c43bc813`.
It deserves another trial with a machine for each node.

## On a quiet machine

[Later runs](../runs/batches-hops-and-the-scheduler-alone.md) time this change alone, in three alternating rounds.
