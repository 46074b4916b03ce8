# A call with a deadline of over 5 s was answered many seconds late

**Cases.** `long-deadline-is-late`.

**How it showed.** A range with a deadline of 6 s, which waited for a thread behind long scans, was answered after 14 to 16 s.

**Cause.** Once an attempt had lasted for 5.1 s, admission ended it only if the disk had stalled, and no longer looked at its deadline.

**Fix.** Either reason ends a call, however long it has lasted.

**Tests.** `a_call_is_answered_at_its_deadline_although_that_is_later_than_the_router_would_wait` fails without the fix.

**Cost.** None.
