# A seed forgets the names of removed members

**Found by** a tester of the known issues.

**How it showed.** After a recovery, a removed member's certificate that was valid for every host read a new value.

**Cause.** A certificate may speak for another member unless it carries a name that the node knows, and a seed knows none.

**Fix.** None yet; it is open. The untried plan is to give the seed the old disk's known and former names, and to note them in its first membership.

**Test.** `seed-forgets-removed-certificate`, an expected failure.

**Cost.** None.
