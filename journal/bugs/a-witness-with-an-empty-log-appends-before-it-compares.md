# A witness with an empty log appends before it compares

**This is open,** and it loses acknowledged writes. The fix below has not been tried.

**Case.** `witness-with-empty-log-later-terms`, which is expected to fail.

**Found by** a tester of [an earlier fix](a-witness-in-a-repeated-term-does-not-halt.md).

**How it shows.** E caught up by a checkpoint, so its log is empty, and its state has the only copies of 50 sales. Three disks of five are rolled back. The cluster leads E's last term a second time, sells those slots again, and holds two more elections.
E returns, serves for about 3 s, and is then halted by the comparison of the states' hashes. A cluster that is recovered from E has 20 of 70 sales. With one entry in its log, E halts at once and keeps them all.

**Likely cause.** The base of such a log has no hash, so an append that follows it passes. E applies those entries before a directive arrives. It then compares only the term of its last commit, which by then is a later one.

**A fix to try.** A strict node that holds commits takes no entry after a base without a hash until the present leader's directive has passed.
