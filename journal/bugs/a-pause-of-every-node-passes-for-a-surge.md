# A pause of every node passed for a surge

**How it showed** All five processes were frozen for 1 s under a steady 40,000 small writes/s. Afterwards they refused 11,456 writes with "too many requests; not applied",
although the cluster has several times that capacity. That was one pause of five on the same build: after the other four, none was refused. No release had this rule.

**Cause** It is inferred, and shown only in the model of the test. The overdue tick ends a long period in which nothing arrived, so the node has kept up and forgets that period.
The writes that waited in the sockets then arrive at several times the usual rate. If that lasts for 0.2 s, it is what [the manual](../../docs/api.md#overload) calls a surge.

**Fix** A surge's rate is judged over the period before the node fell behind as well. Four pauses on real processes then refused nothing, which is too few to show the gain.

**Tests** `the_writes_that_waited_in_the_sockets_during_a_pause_are_no_surge` in `crates/core/src/admission/overload/tests.rs`.

**Cost** A sudden rise from a steady load must be about 13% to count as a surge after 0.2 s, where 10% was enough.
