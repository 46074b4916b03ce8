# Two voters elected a leader without the third that they had promoted

**Cases** None. A review of [decision 70](../decisions/070-unconfirmed-voters.md) found it.

**How it showed** A and B promoted C, and B went down before it learned that this had committed. A and C acknowledged writes. A then
booted on a snapshot, and elected a leader with B. The writes were gone, without an error. Every replacement of a disk in a cluster of
three passes through such a promotion.

**Cause** Two voters are a quorum after a reboot, since there is no other to ask. But there was another, in B's own log. The model's
searches of changes began with three or four voters.

**Fix** Such an election waits until the third has said that it holds no more than the candidate.

**Tests** `two_voters_wait_for_the_third_that_they_have_promoted`, and the model's search "unseen copy while two grow". Both were seen
to fail with the mutant `IgnoreThirdVoter`, which undoes the fix.

**Cost** If the power fails during that promotion, and the third stays down, loses its disk or alone has synced the latest entries,
the two need `recover --adopt`.
