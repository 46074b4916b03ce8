# One hung donor stopped a transfer that did not need it

**Cases** `hung-donor`.

**How it showed** A disk was being rebuilt from three followers, when the state's disk hung on one that only helped with values. The rebuild stood still for five minutes.

**Cause** A donor that is working on a reply says so, and is then awaited for five minutes. That suits the first donor, which may be taking a snapshot. The others had the same time.

**Fix** A further donor has 10 s for each request for values. If it misses that, the others give its share, and it is left alone for five minutes.

**Tests** `a_transfer_goes_on_without_a_further_donor_whose_reads_hang` in `cli/tests/e2e/hung_state.rs` was seen to fail without the fix.

**Cost** A helper whose `--background-rate` is below about 600 KB/s is left out too.

## The first donor

**How it showed** A first donor whose disk hung was awaited for five minutes, and three times over, before another was tried.

**Fix** If the cluster has another member, the first donor has 20 s for each reply. If it misses that, it is left alone for 20 s, in which the replica puts another first.
The limit doubles with each miss, up to five minutes, so a transfer also ends if every donor is slow.

**Tests** `a_transfer_turns_from_a_first_donor_whose_reads_hang_to_the_leader` in `cli/tests/e2e/hung_state.rs` was seen to fail without the fix.
`a_first_donor_whose_disk_hangs_holds_up_a_transfer_for_at_most_30_s` was an expected failure, and `a_transfer_outlasts_donors_that_are_all_slow` tests the doubling.

**Cost** A stall of over 20 s costs a checkpoint and the tables that have arrived from it, but no values. If no other member can give a state, it also costs 20 s of waiting.

## A mend

**How it showed** By reading: a node that mends its state awaited each member for five minutes, although another could give the same rows.

**Fix** While there is another member to ask, each has the first donor's limit.

**Tests** `a_mend_waits_minutes_for_no_member_while_it_has_another_to_ask` fails with the old rule. It checks only which limit is chosen. No test hangs a real member's tables during a mend.

**Cost** If every member takes over 20 s for 256 KiB of rows, the first tries fail until the limit has doubled enough.
