# 6. Driving `raft::Raft` without `RawNode`

**The problem.** raft-rs's usual interface is `RawNode` and its `Ready`. Reading its source beside our
needs gave four conflicts:

- A follower's every message waits for its entries to be flushed, heartbeat replies too. A slow disk
  then looks like a dead node, and check-quorum deposes a healthy leader.
- Committed entries are read back through `Storage`, on the consensus thread, with no back-pressure.
- Before campaigning, it reads all unapplied entries at once to look for membership changes. With 50 GB
  unapplied that cannot work.
- It counts every granted vote alike, the candidate's own too. Rules 3 and 4 need a different count.

**Options.**

1. `RawNode`, with entries stripped of their payloads for everything but sending. That still makes 30
   million stubs of 104 bytes before an election, and leaves the first and last conflicts.
2. Our own Raft. It would be the cleanest fit, and the least tested code in the most dangerous place.
3. `raft::Raft`, the state machine under `RawNode`, which is public. We take its unstable entries and
   its messages ourselves.

We built only the third; the others were ruled out by reading, not by measurement. raft-rs still
decides terms, votes, log matching, flow control and commits. We decide what waits for the disk.

**What followed from it.**

- *raft-rs never sees a membership entry.* A membership is a whole value in an ordinary entry. It is
  saved beside the vote before it is appended, and adopted when it commits, by the replica and not by
  the applier. So a restart scans nothing, and `Storage::entries` asserts that it is called only to
  send. That assertion caught one real bug within minutes: a sole voter that was ticked before its
  first poll.
- *Grants are held back* until `election::judge` says that they win, and are then stepped together.
- *A follower is never ticked,* so raft-rs's thread-local random timeout is never consulted, and a seed
  replays exactly.
- *ReadIndex is ours* (100 lines). raft-rs confirms with a round of heartbeats, and each heartbeat reply
  draws an empty append. Under load we send nothing at all: the commit of the next entry is the
  confirmation. The cost is that a read then takes as long as a write, where a round of its own would
  take one network round trip. An idle leader asks outright.

**The price** is that we touch fields that `RawNode` would keep in step (`committed`, `persisted`,
`unstable.offset`, `matched`), so the version is pinned exactly. One of the simulator's first five
findings was a stall where our reading of old entries met raft-rs's flow control.
