# A late `Lock` or `Campaign` held the lock for nobody

**Cases** `lock-holds-for-nobody-after-a-partition`, `campaign-leads-for-nobody-after-a-partition`, `lock-through-a-standby-holds-for-nobody`, `campaign-through-a-standby-leads-for-nobody`

**Found by** a tester of locks.

**How it showed** Ada's call ended as `UNKNOWN`. She called again elsewhere, won and left. Her key then came back, and Ben waited until her lease ended.

**Cause** The write's condition was that the key is absent, which is true again once the retry has left.

**Fix** [The write names the revision at which the key was absent](../decisions/780-a-lock-writes-only-what-it-has-read.md), and the leader refuses it if the key has been put since.

**Tests** `a_late_write_neither_ends_a_hold_nor_takes_the_lock_for_nobody`, with the mutant `JoinAfterRetryHasLeft`.

**Cost** A `Lock` takes a linearizable read and a round trip to its client more, and a `Campaign` the read. A leader keeps 192 KiB once it has seen a contender, and decodes the effects of each entry that attaches a key to a lease.
