# A `Campaign` that failed left its value, or its key

**Found by** the tester of the fixes of locks, in `late-campaign-replaces-the-retrys-value` and `cancelled-retry-stays-in-the-election`.

**How it showed** A late call timed out, and its client's retry then won with the late call's value. A candidate that cancelled two calls with different values stayed in the queue.

**Cause** A call that found its key wrote its value as it joined. Nothing undid that, and the key's creator could no longer withdraw.

**First attempt** We let such a call [write only to win](../decisions/290-a-guest-writes-only-to-win.md). That caused [a worse bug](an-election-published-an-abandoned-value.md), and was undone.

**Test** Both cases became expected failures. The fix's own test went with it.

**Second attempt** The creator now [withdraws despite one retry's value](../decisions/316-one-retrys-value-does-not-pin-a-key.md). `cancelled-retry-stays-in-the-election` passes, and so does `a_retry_with_another_value_alone_joins_anew_and_can_then_leave`.
Three overlapping values stay open.

**Fix of the late call** The node [pings its client](../decisions/380-asking-the-client.md) before it replaces a value. Both `late-campaign-*` cases pass, and so does `a_call_that_arrives_after_its_retry_and_whose_cancellation_is_lost_replaces_no_value`, which covers `Proclaim` too.
