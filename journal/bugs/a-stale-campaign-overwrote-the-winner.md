# A `Campaign` that was given up overwrote the winner's value

**Found by** the tester of clients, in `stale-campaign-overwrites-the-winner` and `stale-campaign-undoes-a-proclamation`. etcd passes both.

**How it showed** A client campaigned again with a new value, and the first call's cancellation was lost. `Leader` then showed the old value for good, even over an acknowledged `Proclaim`.

**Cause** An earlier fix had each winner write its own value again. A call could so take effect twice.

**Fix** A call writes its value once, as it joins. Its win keeps the row's value. The tester of this fix found that a guest which joined anew could still overwrite a newer call's key (`stale-guest-writes-its-value-again`). It now leaves that key's value alone.

**Fixed later,** by [a ping](../decisions/380-asking-the-client.md). A call that its node first reads after the retry has joined, with no cancellation, is just what a newer call would be: `late-campaign-replaces-the-retrys-value`. The earlier fix won that race only if the retry wrote last. [A later fix](a-campaign-that-failed-left-its-value.md) was undone.

**Test** `of_two_campaigns_with_one_lease_the_later_value_stays_whichever_wins_last`, which failed before the fix. It replaces a test that [required the bug](../runs/tests-that-were-wrong.md).

**Cost** If a retry with another value overtakes the first call's withdrawal, and is then given up too, the key stays for as long as its lease. That call fails with `UNKNOWN`.
