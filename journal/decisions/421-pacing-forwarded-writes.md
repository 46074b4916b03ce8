# 421. Forwarded writes are not paced

## The problem

With polling switched off, every driver still ran for 97% of the time at 40,000 writes/s, and seldom slept. We guessed that batches of one or two writes were why.

## What was tried

Appends are paced without a clock: entries wait until they are an eighth of those in flight ([decision 49](049-paced-appends-and-relays.md)). [A patch](421-switches.patch) does the same for the writes that a follower forwards, and for
those that a leader hands to its workers. It is for timing only. The method is that of [decision 420](420-batches-are-ordered-where-they-lie.md). A cell has the µs of the leader's driver and of all nodes, and the median in ms.

| Paced | `harbor`, 40,000/s, two runs | `small`, 100,000/s, no reads, one run |
|---|---|---|
| Nothing | 24.3, 203, 1.16; 24.3, 201, 1.18 | 7.2, 95, 1.90 |
| Forwarding | 24.5, 202, 1.10; 24.4, 202, 1.13 | 7.0, 95, 1.91 |
| Prefetching too | 24.3, 203, 1.18; 24.1, 202, 1.19 | 6.6, 94, 2.02 |

## The decision

**Neither is kept.** At 40,000/s a follower has about nine writes open, so an eighth of them is one. At 100,000/s the driver saves 8%, the median rises by 6%, and the nodes save nothing.
We infer that a driver fills whatever time it saves with shorter rounds. Only a least length of a round would change that, and it costs latency.
