# 702. One byte of each entry's hash, while a member is away

[Decision 580](580-the-last-three-rows.md) left the short fork open, and rejected a hash of every entry for its 27 GB a day. A tester pointed out that one byte will do. Hashes are chained, so every entry of a fork differs.

| Option | Verdict |
|---|---|
| Keep the bytes in the state, beside its landmarks | Lost. They would be compared only after the member has given up its log and fetched a state, and not at all if its own state is damaged |
| The member compares its last 4,096 entries | Lost. It would have to read them all. If a fork is longer than eight entries, its last eight differ too |
| Any member may answer | Lost. One that is itself on the wrong side of a fork would halt a sound member. Only the leader answers, and every member keeps the bytes |
| **A file beside the log, and eight bytes in the leader's status** | Built |

The comparison uses only logs, and comes before the member empties its own. So it also covers what [decision 360](360-a-checkpoint-must-descend-from-the-state.md) left out by choice: values that differ in one bit, a damaged state, and a kill before the fetch's snapshot. No test combines those with a fork.

A wrong byte would halt a sound member, so each block has a checksum and names its cluster and its disk. The file is not synced, since that would take turns with the log's fsyncs just while a member is missing.

## One disk that has forgotten a meeting

A leader that was rolled back by just its last save made a sound member halt. That member now first gives the others 36 ticks. It goes on if one of them remembers the meeting, and shares a hash with the leader at or beyond it.
We did not let a matching trail stand in for that. It would turn a certain halt into a chance of 1 in 255 for a fork of one entry.

## Costs

- While a member is away: one byte for each entry, which is 3.5 GB a day at 40,000 writes/s, up to 16 GiB. Ten small writes a second to the page cache, on a thread of their own. A disk that is short of space drops the file.
- A member that is behind the log waits for up to three more rounds of statuses, or 0.3 s, before it begins to catch up. It waits for 2 s if the leader's disk hangs.
- 3 bytes or more in each status.

## What remains

One fork in 255 of a single entry, and one in 65,000 of two. A leader that was down during the fork, has fetched its state since, has lost power before the kernel wrote the file, or is short of space.
