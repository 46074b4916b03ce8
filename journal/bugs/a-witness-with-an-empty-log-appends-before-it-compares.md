# A witness with an empty log appended before it compared

**Case.** `witness-with-empty-log-later-terms`.

**Found by** a tester of [an earlier fix](a-witness-in-a-repeated-term-does-not-halt.md). We found its two relatives by reading.

**How it showed.** E caught up by a checkpoint, so its log was empty, and its state had the only copies of 50 sales. Three disks of five were rolled back. The cluster led E's last term a second time, sold those slots again, and held two more elections.
E returned, served for about 3 s, and was then halted by the comparison of the states' hashes. A cluster that was recovered from E had 20 of 70 sales.

**Cause.** The base of such a log had no hash, and a missing hash counts as a match. So E applied the next entries before a directive arrived.
A directive would not have helped against a majority that was restored with its memory, whose term has the same opening. And an append that began before the base was not compared at all.

**Fix.** Appends now have the gate that fetches had: a strict node that holds commits takes entries only once a hash has matched, or the present leader's directive has passed (`may_step`).
A node with an empty log takes the hash of its base from the leader's status, and saves it (`keep_base`). An append is compared at the last entry that both hold, wherever it begins.

**Tests.** In the simulator's `witnesses.rs`, with the mutants `AppendWithoutComparing` and `ForgetHashOfBase`, and `an_append_that_begins_before_the_base_is_compared_too`. The model has no hashes, so it has neither rule.

**Cost.** A follower that lacks a hash waits for the leader's next status, about 0.1 s, before it takes that leader's first entries. The identity record has one more field, `base`, which earlier builds ignore.
