# 391. An accepted loss waits for the old members

**Problem.** Two members that each accepted a loss both took writes while they could not reach each other (`raft-rs-two-accepted-losses-apart`).

No rule can tell that by itself. In one run B is dead, and in the other it has accepted the loss behind a partition. A hears nothing in both, and must serve in the first.

| Option | Why it won or lost |
|---|---|
| The operator gives a token that only one member may have | Not built. A script gives it twice as easily as the flag |
| **The member waits for each old member, unless the operator names it as fenced** | Chosen. The unsafe run now needs a false statement about a named member, and the default is to wait |
| Also delete the announcements to fenced members | Not done. They exist, and catch the likeliest error, which is to name everybody on two machines |

An old member answers only once it has durably stopped. The answers and the fenced ids are not saved: a member that has stopped cannot answer again, but the operator can name it, and no format changes.

A repeated acceptance keeps the old cluster's term and members until the new one has a write, even if the member has stopped as replaced in between. Otherwise a supervisor that keeps the flag would [stop the rival that serves](../bugs/a-repeated-acceptance-hid-a-rival.md).

**Cost.** A host that passes no ids waits for good beside a dead member, and says so.
