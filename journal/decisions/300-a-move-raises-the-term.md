# 300. Under the adapters, a move raises the term

**Problem.** [The original of a moved member was believed](../bugs/the-adapters-believed-the-original-of-a-move.md). Nothing on its machine has changed, so only another member can tell it.

| Option | Why it won or lost |
|---|---|
| [The server's lease](072-a-runtime-directory-gives-a-lease.md) | Not built. Without the server's witnesses, each moved member would count for nothing for five minutes |
| Every restart counts as a reboot | Not built. Two restarted processes of three must serve |
| Each member stores who has moved | Not built. It needs a new record and new messages, and members of version 0.1 would store nothing |
| **The copy raises the term to a multiple of 2²⁴** | Chosen. Every member of any version already stores the term, and sends it with every message |

The copy counts only once each majority has another voter with that term. So the original cannot join a majority without seeing it, and then counts as rebooted.

Under raft-rs, every member that crosses such a term becomes unconfirmed. Having followed a leader since its start would prove nothing, because that leader may be stale too.
Under openraft, that rule would stop five members while one is down, since a gate needs every voter. So there only a member that starts checks, by asking a majority. [It no longer waits for that](325-a-restarted-openraft-member-is-on-probation.md).

**Wrong guesses.** The deposed leader was made to campaign at once, to keep its place. With `check_quorum`, its own lease refused it, so that was taken out.
And the jump hid from a learner which terms its sole voter may have led. After a move, any longer log of a learner therefore counts.

**Cost.** A move costs an election. Under raft-rs that needs one voter more, so moving a learner stops a bare majority. An openraft member waits for a round trip after each restart.
After 4,095 moves in one generation, further ones are not announced. It has been through no model, and the random histories move no member.

**Replaced** by [a lease](390-the-adapters-sit-out-a-lease.md).
