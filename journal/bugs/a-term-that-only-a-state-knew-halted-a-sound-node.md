# A term that only the leader's state knew halted a sound node

**This bug is fixed only for a term of one entry.** It loses no write and gives no wrong answer.

**Found by** the simulator, with seed 1005974.

**How it showed.** One of three voters was cut off. The other two elected a leader, and committed the entry that opened its term. Within a tick both stopped, and both logs lost that entry
to damage. The leader's state had applied it, so its log restarted after it, and it was elected again. A follower then halted, because "the leader's record of terms does not reach back far enough".
The third voter is in the same position, so the cluster may lose its majority.

**Cause.** The leader had not yet saved the new term in its record. `History::extend` starts afresh when the log begins in a term that the record lacks. No other member
had committed anything in that term, so none could complete the record.

**Remedy.** That of any halted node. The leader has every write, so it should be the seed if a majority has halted. We have not tried that.

**Fix.** The record is kept if it ends just before the log's base, since no term can lie between. That trusts the state to continue this log, as it already did within one term.
A term that commits several entries before the record is saved is not covered. A whole fix keeps the ends of terms in the state.

**Test.** `no_node_halts_although_a_term_is_left_only_in_the_leaders_state`, which was an expected failure.
