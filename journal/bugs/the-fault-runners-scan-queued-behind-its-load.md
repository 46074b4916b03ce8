# The fault runner's scan timed out behind the runner's own load

**Cases.** `rot-everywhere` with the seeds 850100 to 850102, 850104 and 850400, on a machine with no idle CPU.

**How it showed.** The scan of every key failed, although new connections to the same node were served at once.

**Cause.** The test was wrong. A page of the scan is a costly call, and a connection has two of those under way. The scan shared its connection with a load
that does not wait for answers, and that kept about 70 costly calls queued. Each page waited out its deadline behind them, as the documents say it will.

**Fix.** The scan has a connection of its own. It reads the same keys, beside the same load, with the same limits, and its answers are checked as before.

**Tests.** The scenario itself. No test shows the fault without depending on timing.

**Cost.** None.
