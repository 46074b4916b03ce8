# 325. A restarted openraft member takes part on probation

**Problem.** [A restarted member followed nobody beside version 0.1](../bugs/a-restarted-openraft-member-followed-nobody.md). It waited for a majority to rule out [a move](300-a-move-raises-the-term.md), and version 0.1 cannot answer.

| Option | Why it won or lost |
|---|---|
| Believe every restart again | The original of a moved member would lose entries again |
| Believe a log that no gate has opened yet | Not built. A second restart during the upgrade would wait as before |
| Follow and vote without an answer, but never campaign | Not built. If the leader fails and this member has the longest log, nobody is elected |
| **Take a full part, but only in terms below that of a move** | Chosen. It is the raft-rs rule, and here it applies only until a majority has answered |

A copy counts only once every majority has another voter in the move's term. So below that term the original can complete no quorum.
The term can reach it in a request, in a testimony, or in the answer to a request of its own. The last passes no gate, so the store tells the gate of each vote before it saves it.
The gate then turns campaigns off, and leaves the sign that the log is unconfirmed.

openraft handles several notifications before it saves a vote, and a host may trigger a campaign. So one campaign can slip through. The store refuses to save its victory, which stops the member.

**Cost.** A member on probation asks the others every 50 ms, for as long as most hosts have no gate. If any member moves in that time, it counts as rebooted. This has been through no model.

**Replaced** by [a lease](390-the-adapters-sit-out-a-lease.md).
