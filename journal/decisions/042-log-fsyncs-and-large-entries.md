# 42. The log: how many fsyncs, and why 64 KB entries are slow

## One fsync as an option

Since `Durable` waits for the ack mark, the adapters wait for two fsyncs where their rivals wait for one. That put the
raft-rs adapter behind raft-engine: its p99 was 1,113, 1,284 and 1,120 µs against 1,099, 1,012 and 726 µs.

We considered acknowledging on `Synced` and treating every unmet intent as doubt. That is safe, but an ordinary power
loss on all members could then leave all of them in doubt, and neither Raft library can ask its peers as our server does. So
the option, `wait_for_ack_mark = false`, gives up noticing damage to the last write, and says so. It takes 725, 887 and 640 µs.

## The third fsync of a quiet log

It brings the second ack mark block up to date. That should no longer be needed, because the block already names the
entry as its intent, which recovery takes as the ack mark when the other block is unreadable. Without it, the log's tests and
5,000 simulator seeds passed. But the changed timing made two simulator scenarios fail at seed 14:
`a_node_whose_state_hangs_is_not_elected_while_another_can_be` and
`a_node_starts_with_its_state_ahead_of_any_commit_that_it_knows`. Both are now explained, neither test was changed, and
the third fsync is gone.

- **The first was a bug in the election.** A node that had stood in a split vote remembered its rival for the whole
  term. When that term's leader died, it took the silence for the same split vote, and used the retry timeout of 3 ticks.
  That cost a stalled node half of the delay that lets a healthy one win. A node now forgets the rival once it knows a leader.
- **The second was a gap between the simulator and the server.** We had guessed that the test assumed too much. In fact
  the server closes its log before its last snapshot, so that snapshot covers all that was applied. The simulator
  skipped the snapshot if the node had applied an entry that its own ack mark did not cover yet. It now does as the server does.

With both fixes, the two scenarios pass under the very timing that had failed them.

## 64 KB entries at 10,000/s

The target of 1.25 times the bare file's p99 is still missed, and no design that we tried was better. All figures are
p99 in µs with one fsync, from three runs of 1.5 s.

| First VM | p99 |
|---|---|
| Bare file | 628, 613, 702; in alternate runs 669, 642, 1,989 |
| Bare file that also writes a block at its start | 651, 625, 702 |
| Bare file that is not in the page cache | 957, 737, 932 |
| The log | 1,094, 944, 990 |
| No eviction, so recycled segments stay cached | 907, 1,811, 931 |
| No eviction, and no ack mark | 928, 1,037, 991 |
| No eviction, and the writer always calls fsync itself | 832, 1,050, 1,042 |
| The writer always calls fsync itself | 1,063, 1,211, 1,352 |
| Direct I/O for writes of 60 KB and more | 1,598, 1,467, 1,239 |
| Segments of 256 MiB | 2,182, 1,816, 1,421 |
| Eviction in pieces of 64 KiB | 1,239, 1,303, 1,236 |

| Second VM | p99 |
|---|---|
| Bare file | 894, 644, 518 |
| Bare file that is not in the page cache | 787, 736, 708 |
| The log | 1,346, 1,699, 1,335 |
| The syncer's thread always calls fsync | 1,138, 2,328, 1,349 |
| raft-engine | 805, 1,193, 811 |

On the first VM the page cache seemed to be the answer. The bare file overwrites cached pages while the log allocates each
one, and against an uncached bare file the log took 1.14, 1.28 and 1.06 times as long. That guess explains only a part: on the
second VM the same ratios were 1.71, 2.31 and 1.89, and turning eviction off did not close the gap. The ack mark's block costs nothing that we
can measure. We have not isolated the checksum, the fsyncs of the list at each new segment, or the log's unaligned record sizes.
