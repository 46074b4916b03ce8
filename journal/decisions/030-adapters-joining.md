# 30. Joining after a compaction, and other state machines, under raft-rs

**Problem.** raft-rs ignores a snapshot whose membership does not name the recipient. The adapter sent the snapshot that
the host had stored at its last `compact`, so a member that was added later never caught up. That is the documented cure
for a lost disk, and no test had tried it. openraft has no such rule: its tests passed without a change.

| Option | Outcome |
|---|---|
| Ask the host for a fresh snapshot | Correct, but a host that ignores the request hangs as before, and a large state is copied again |
| Send the current membership with the old state | Wrong: the recipient would replay changes on top of their own result |
| Name the recipient as a learner in the old membership (chosen) | A learner is in no quorum, and the entry that added it follows. It needs nothing from the host |

The request to the host exists too (`Output::wants_snapshot`), for the one case with no usable snapshot: a persistent
state that is ahead of a damaged log.

**Applying later** had a trap. raft-rs replaces its membership the moment it receives a snapshot, so an older change
that the host applies afterwards lands on the wrong membership. The node now holds a snapshot back until the host has
applied all that it was handed.

**Corruption.** raft-rs panics on any storage error but two. The store therefore answers "temporarily unavailable" or
with no entries, keeps the error, and `poll` returns it before any message or entry leaves the node.
