# A late status shortened a follower's record of terms

**Case.** Simulator seed 101016386. It had been taken for a known cost.

**Found by** the simulator.

**How it showed.** No disk had a fault. The leader of three went down, and the other two did not serve. One led, and the other said that it could not be compared with that leader's record of terms.

**Cause.** A follower that is told that it is behind takes up the leader's record in place of its own. It also did so for a status that arrived after it had caught up.
That record ended in an earlier term than the one in which the follower's log now began, so the record started again there.

**Fix.** A follower does not take up a record that ends before its own last commit.

**Test.** The simulator's `a_majority_serves_although_a_late_status_brings_an_old_record_of_terms` failed before the fix, and fails with the mutant `TakeUpOutdatedRecord`.

**Cost.** None.
