# A `Campaign` that failed left its value, or its key

**Found by** the tester of the fixes of locks, in `late-campaign-replaces-the-retrys-value` and `cancelled-retry-stays-in-the-election`.

**How it showed** A late call timed out, and its client's retry then won with the late call's value. A candidate that cancelled two calls with different values stayed in the queue.

**Cause** A call that found its key wrote its value as it joined. Nothing undid that, and the key's creator could no longer withdraw.

**Fix** Such a call [writes only to win](../decisions/290-a-guest-writes-only-to-win.md). That decision also shows what remains, and why.

**Test** `a_campaign_that_fails_leaves_the_other_with_its_lease_free_to_win_or_leave`, which failed before the fix.

**Cost** If the first call's key was never withdrawn, observers see its value for a moment before the retry's. A retry that overtakes the first call's withdrawal joins anew at the end of the queue.
Of several calls that wait with one lease and different values, some may fail with `UNKNOWN`.
