# 141. A driver near its limit touches no socket

## The problem

[Decision 106](106-the-leaders-hand-offs.md) left out a thread that reads the members' connections, because it gains nothing at 40,000 writes/s.
[Later runs](../runs/batches-hops-and-the-scheduler-alone.md#a-receiver-thread-on-the-leader) showed that the leader needs it to keep up with 250,000.

## What was built

The figures are p50 / p99 in ms for `small` at 250,000/s, in [two undisturbed rounds](../runs/the-highest-rates-and-overload.md#one-change-at-a-time). That page also has a disturbed round, and the variants that lost.

| Change | Without | With |
|---|---|---|
| The receiver takes over at 80,000 committed entries a second (from the earlier runs) | 15 / 64, 59 / 107 | 5.7 / 14, 5.7 / 23 |
| While it does, the sender thread makes every write to a peer | 7.0 / 18.5, 5.1 / 11.5 | 4.3 / 9.4, 4.1 / 8.4 |
| A third client thread starts at 56,000 calls a second, and not at 32,000 (measured as a cap of two) | The same | 4.2 / 10.0, 4.1 / 9.7 |
| A prefetch splits its batch only if its thread has slept | 6.1 / 17.3, 7.4 / 16.5 | 5.6 / 11.0, 6.1 / 15.7 |

The last was found by counting. On 20 full cores, a preempted thread was taken for a slow disk, and the longest batch allowed fell from 32 writes to between 1 and 9 in every half second.
Afterwards it stayed at 32. The test is the thread's count of voluntary context switches, which costs one system call for each batch. It was not timed on a cold state.

## Choices

- **By rate, and not by how busy the driver is.** A driver is nearly always busy from 20,000 writes/s on, since it turns any slack into smaller rounds. The threshold is twice the main job's rate, and was not tuned.
- **One way to move a connection,** in `server/src/moving.rs`, for clients and members. A member's moves only between two reads, when it has no timer.
- **Only on the leader.** A receiver on followers was worse in both rounds.

## Wrong guesses

- **That the window of 2,048 writes capped the rate.** Below the capacity it was full for under 2% of the time, and a larger one gained only on a starved host.
- **That the sender thread would saturate next.** It was 39% busy at 110,000 writes/s of `harbor`.
