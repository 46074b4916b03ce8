# A lease listed keys that it did not have

**Found by** a tester of the operator's tools: `corrected-key-stays-with-its-old-lease`.

**How it showed.** Version 0.1 had missed some keys with a lease. After the upgrade they were put again without one, and `LeaseTimeToLive` still listed them. Its revocation deleted none.

**Cause.** The keys' rows were missed, and their attachments were not. A put that finds no earlier row detaches nothing, and the list came from the attachments alone.

**Fix.** The list follows each attachment to its key's row, as a revocation does.

**Tests.** That case, and `a_lease_lists_only_the_keys_that_have_it`, which was seen to fail first.

**Cost.** The list reads one more row for each key. That was not measured. It is refused if one of those rows is known to differ.

**Still open.** Rights are judged by the attachments alone, so such a key can get a user denied: `a_lease_needs_no_right_to_a_key_that_does_not_have_it`. We left that untried. The sequencer repeats the check without the keys' rows, and a mistake there would allow too much.
