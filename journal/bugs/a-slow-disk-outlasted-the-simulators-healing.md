# A slow disk outlasted the simulator's healing

**Cases.** Simulator seed 557020283, as of the commit "Take no late message from before a peer's rollback for lost time".

**How it showed.** The liveness check reported a stuck watcher, on a node that rightly said that its disk had stalled.

**Cause.** The bug was in the simulator. The length of an operation on a slow disk is drawn when it begins. Healing made later operations quick, but one that had begun just
before could still take 115 ticks, and a watcher is allowed 100.

**Fix.** Healing also ends the log's operations that are under way, within two ticks. No deadline has changed.

**Tests.** `healing_ends_an_operation_that_began_on_a_slow_disk`, which was seen to fail without the fix.

**Cost.** None.
