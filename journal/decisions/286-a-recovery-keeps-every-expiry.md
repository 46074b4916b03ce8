# 286. A recovery keeps every expiry that it can read

Extended by [370](370-a-seed-refuses-what-it-cannot-know.md), which gives neither answer.

**Problem.** [A recovery applies an expiry that never committed](../bugs/a-recovery-keeps-an-expiry-that-never-committed.md), and [leaving such expiries out](265-a-recovery-reprieves-leases.md) gave a lock two holders. Is there a narrower rule that is right?

**There is none.** Two cases kill the leader at the same point: when only its log has the expiry. It never runs again before the recovery, so nothing that happens later can be on its disk.

| Case | Meanwhile, the other two | The recovered cluster must |
|---|---|---|
| `recovery-keeps-an-uncommitted-expiry` | Never get the entry, and acknowledge a renewal | Keep Alice's key, and renew her lease |
| `recovery-keeps-an-expiry-that-others-committed` | Get it and commit it. Bob sees that he holds the lock, which writes nothing | Lack her key, and refuse her renewal |

Both were run on one build. The first fails and the second passes, and any rule that reads only the disk can at best swap them.

| Option | Why it lost |
|---|---|
| Drop only the expiries at the very end of a leader's log, and mark revocations in a new format | It avoids the two faults of decision 265, and still fails the second case |
| Keep the keys for one more TTL, but refuse renewals | In the second case, Alice's fenced writes succeed beside Bob's. In the first, her renewal still says that the lease is gone |
| Commit a notice first, and expire a TTL later | A renewal can then be acknowledged between the two entries instead. If the notice ends all renewals, it is the expiry |

None of these was built.

**Why keeping is the lesser harm.** A wrong keep takes a hold away, which its owner learns at her next renewal or fenced write, and the revision lies within `possible_loss`. It needs an entry that reached no majority.
A wrong drop lets two owners write under one lock, and neither learns of it. It needs only a committed entry whose commit this disk has not heard of. The bug stays open.
