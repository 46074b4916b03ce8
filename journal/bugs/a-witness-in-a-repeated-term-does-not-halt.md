# A witness in a repeated term did not halt

**Cases.** `witness-in-repeated-term-halts`, `witness-with-empty-log-*` and `forked-witness-is-a-donor`.

**Found by** two testers of other fixes.

**How it showed.** Some disks were rolled back, and the others led E's last term a second time. E returned with the only copies of earlier sales, and did not halt.
It gave its state to a sound node, which then answered from the wrong history. If its own log was empty, it took the others' entries or their state, and so lost those sales.

**Cause.** A status shows a fork only while both sides have the hash of an entry at hand. The first entries of a term were compared only for a node that was behind the leader's log.

**Fix.** Every directive of a strict leader says who opened the terms in that follower's log.

**Test.** `a_follower_that_is_not_behind_is_told_who_opened_its_terms_too`. The comparison itself has the mutant `TrustRepeatedTerm`. This use of it has no scenario in the simulator, whose short runs keep every hash at hand.

**Cost.** A leader's status grows by about 11 bytes for each term in the follower's log.

**What is left.** An append can [overtake the directive](a-witness-with-an-empty-log-appends-before-it-compares.md). If E had not saved that any entry of the repeated term was committed, it still does not halt. It keeps its data and fetches nothing (`stateless-witness-in-repeated-term`), and its status gives another reason for the wait. No fix has been tried, and `stateless-witness-in-repeated-term-halts` is expected to fail.
