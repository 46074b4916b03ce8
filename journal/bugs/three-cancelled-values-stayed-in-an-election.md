# A candidate that cancelled three values stayed in the election

**Cases** `three-cancelled-values-stay-in-the-election`

**Found by** an earlier tester of locks. It was a known issue, since [a key's third version looks like an adoption and a proclamation](../decisions/316-one-retrys-value-does-not-pin-a-key.md).

**Cause** The call that had created the key judged it by the present row alone.

**Fix** It reads the key's history. It deletes the key if every later write has changed the value, which an adoption and a guest's win do not, and the last was made behind another contender.
If it leaves the key, it answers `UNKNOWN`, where it used to give its own error. A key of over 32 versions stays, and so does one whose history has expired.

**Tests** `a_candidate_that_cancels_all_its_values_leaves_in_whichever_order`, `a_candidate_that_cancels_two_values_leaves_although_the_holder_leaves_just_then` and `a_creator_whose_key_a_guest_has_won_with_has_an_unknown_outcome`.
The mutants `WithdrawAdoptedKey` and `WithdrawKeyAtHead` break the two conditions. The simulator's clients also adopt keys as Go's mutex does, and none was deleted, which closes an old lead.

**Cost** A read for each version, only when such a call fails.
