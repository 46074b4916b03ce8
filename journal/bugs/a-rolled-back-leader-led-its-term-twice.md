# A leader that was rolled back led its term twice

**Cases** None. A review of [decision 70](../decisions/070-unconfirmed-voters.md) found it.

**How it showed** A was elected, and the power failed before any voter had saved what it witnessed of that. A booted on a snapshot from
before its campaign, and won the same term again. Two different entries then had one position, and the logs differed unnoticed.

**Cause** raft-rs grants a vote again to the candidate that it has voted for. One voter more does not help if all of them do so.

**Fix** A voter ignores a second request for the vote that it has given. No sound candidate sends one.

**Tests** `a_leader_that_is_rolled_back_does_not_lead_its_term_again`, which was seen to fail with the mutant `RepeatVote`. The model
cannot show it, since its elections always take a term above every voter's.

**Cost** Such a candidate needs one election timeout more.
