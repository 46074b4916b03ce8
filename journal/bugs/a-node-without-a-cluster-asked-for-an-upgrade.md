# A node without a cluster told an `Add` to finish the upgrade

**Cases** None.

**Found by** the fault runner's first run with `--api extended`, whose clients begin before `tidemark init`.

**How it showed** Until `init`, a put got `UNAVAILABLE`, but an `Add` got `FAILED_PRECONDITION` and "Finish the upgrade". Clients take that for lasting, and do not try again. Nothing was applied.

**Cause** The node compared the request with the version of its membership. Without a cluster, that is the default one.

**Fix** A node that has no cluster answers `UNAVAILABLE`. Commands have their version checked by the leader, so only `Add` was affected.

**Tests** `an_add_that_comes_before_init_is_told_to_try_again` was seen to fail without the fix.

**Cost** None. A node that has not yet heard of `upgrade finish` still gives the old answer.
