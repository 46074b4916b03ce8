# A witness in a repeated term did not halt

**Cases.** `witness-in-repeated-term-halts`, `witness-with-empty-log-*` and `forked-witness-is-a-donor`.

**Found by** two testers of other fixes.

**How it showed.** Some disks were rolled back, and the others led E's last term a second time. E returned with the only copies of earlier sales, and did not halt.
It gave its state to a sound node, which then answered from the wrong history. If its own log was empty, it took the others' entries or their state, and so lost those sales.

**Cause.** A status shows a fork only while both sides have the hash of an entry at hand. The first entries of a term were compared only for a node that was behind the leader's log.

**Fix.** Every directive of a strict leader says who opened the terms in that follower's log.

**Test.** `a_follower_that_is_not_behind_is_told_who_opened_its_terms_too`. The comparison itself has the mutant `TrustRepeatedTerm`. This use of it has no scenario in the simulator, whose short runs keep every hash at hand.

**Cost.** A leader's status grows by about 11 bytes for each term in the follower's log.

## It had not saved the repeated term as committed

**Case.** `stateless-witness-in-repeated-term-halts`. E then compared the opening of an earlier term, on which all agree. It dropped each append for the fork after its last commit, so none ever reached that commit. It kept its data, and did not halt.

**Fix.** Every strict directive also has the leader's record of terms, from the start of that follower's log.

**Test.** `a_witness_that_is_not_behind_halts_by_the_record_of_terms_alone` fails with the mutant `RecordOnlyIfBehind`.

**Cost.** About 5 bytes more for each such term. With 1,100 terms in the log, three idle nodes send each other 354 KiB/s in all, where they otherwise send 49.

An append could also [overtake the directive](a-witness-with-an-empty-log-appends-before-it-compares.md).
