# 74. In the adapters, an accepted loss begins a new cluster

**Problem.** `Start::AcceptLoss` only forgot a doubt, so the same cluster went on with a leader that lacked committed entries. Raft assumes that this never happens.
We guarded it twice, first [by comparing entries](../bugs/an-accepted-loss-left-a-voter-with-another-history.md) and then
[with outlines of snapshots](../bugs/an-adapter-installed-a-snapshot-of-another-history.md). Three tests still showed a last copy being overwritten, and an openraft host had to make three calls.

| Option | Why it won or lost |
|---|---|
| Better comparisons | A member that has restarted cannot know which of its entries had committed |
| A cluster's id in each message, as in the server | openraft's requests have no field for it, so the host would again have calls to forget |
| The seed takes a new member id | openraft's requests name no recipient, so an old leader that dials the same address is obeyed. An old member that is added by mistake is overwritten |
| **A generation in the high bits of the term** | Chosen. Every message has a term, and both libraries save a higher one before they act on it |

Only the last was built.

**Decision.** The member that accepts the loss raises the top 28 bits of its term by a random step of up to 65,536, and makes itself the only voter. Raft rejects the old cluster's lower terms by itself.
A member that has a term refuses any of a later generation, and stops with its log untouched. That one rule replaces every comparison of histories.

Under raft-rs, the seed appends and commits ordinary changes of membership. To replace the membership at the start of the log would not work, since every replay would apply the old changes on top of it.
Under openraft, it appends one membership entry.

**A wrong guess.** We expected to keep `open_as` with `Start::AcceptLoss` under openraft. But a state machine on disk is often ahead of a damaged log, and openraft ignores a membership entry below what is applied.
The store cannot see the state machine, so `LogStore::accept_loss` takes it. `open_as` refuses that start and names the call.

**Cost.** Every other member is copied afresh. Terms need 64 bits. Two members that both accept a loss make two clusters, as two seeds of the server do.
A stop for `Replaced` is not saved, so an old majority that is restarted out of reach of the new cluster serves again.
