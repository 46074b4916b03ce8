# A late `Lock` call deleted the key of a waiting mutex

**Found by** the tester of the fixes of locks, in `late-call-unseats-a-waiting-mutex`.

**How it showed** Two clients held one lock. The first had given up a `Lock` call at a paused node, and had queued with the Go client's mutex and the same lease.

**Cause** The late call rewrote the mutex's key, timed out, and deleted the key as its last writer. The mutex of Go's client 3.4 wins without looking at its key again.

**Fix** A call deletes a key only if it has made every write of it. See [decision 220](../decisions/220-who-may-delete-a-contenders-key.md), which also has the cost.

**Tests** `a_late_call_that_times_out_leaves_the_key_of_a_waiting_mutex` and `a_retry_joins_anew_when_the_first_call_leaves_and_can_then_leave_or_win`. Both failed before the fix.
`a_call_that_was_given_up_does_not_release_the_lock_that_another_with_its_lease_has_won` awaited the second call's rewrite of the key, which is gone. It now awaits that call's watch, and asserts the same.
