# A term that only the leader's state knew halted a sound node

**Found by** the simulator, with seed 1005974.

**How it showed.** One of three voters was cut off. The other two elected a leader, and committed the entry that opened its term. Within a tick both stopped, and both logs lost that entry
to damage. The leader's state had applied it, so its log restarted after it, and it was elected again. A follower then halted, because "the leader's record of terms does not reach back far enough".
The third voter is in the same position, so the cluster may lose its majority.

**Cause.** The leader had not yet saved the new term in its record. `History::extend` starts afresh when the log begins in a term that the record lacks. No other member
had committed anything in that term, so none could complete the record.

**Fix.** Before a node stores the first entry of a term, it saves where the terms after its record end. A state that is ahead of the log in one of those terms, with the same first entry, shows that they have committed.
A first fix only kept a record that ended just before the log's base, which under load it never does.

**Test.** `no_node_halts_although_a_term_is_left_only_in_the_leaders_state`, and `no_node_halts_although_the_end_of_the_term_before_is_left_only_there_too`, which fails with the mutant `ForgetPendingTerms`.

**Cost.** A follower may save its identity once more in each election.
