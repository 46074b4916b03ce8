# A halt outlasted a member's move

**Case.** `rehearsal-halts-absentee-after-move`.

**Found by** a tester of the core.

**How it showed.** C was away while E was removed, and added again at another address. E's old machine was then used for a rehearsal. C dialled it first, halted, and needed `recover --resume`.

**Cause.** Such a halt ended only if no member had that name any more.

**Fix.** It also ends if the cluster has removed that name from the address that was dialled.

**Test.** `a_halt_ends_if_that_member_was_added_again_at_another_address`.

**Cost.** None.
