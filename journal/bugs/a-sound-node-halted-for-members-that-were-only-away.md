# A sound node halted because the members that remembered its term were away

**Found by** the simulator, in 1 of 40,000 seeds.

**How it showed.** The leader had lost the end of its log, and with it its record of earlier terms. A follower that was behind the log halted for good, while the two members with a whole record were cut off for a few seconds.

**Cause.** A node that cannot be compared with the leader's record waited only for members that were up.

**Fix.** It halts only once every member has answered. Until then it waits, and names those that are silent.

**Test.** `a_short_record_is_given_up_on_only_once_every_member_has_answered`.

**Cost.** If a silent member never returns, the node waits for good where it used to halt. Its status gives the same remedy, `recover --rejoin`.
