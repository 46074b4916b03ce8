# The first version of the rescue still left readable data behind

**Cases** None in the repository. A review of [the rescue](recover-refused-or-destroyed-the-last-copy.md) found these by damaging files at random, and by killing `recover`.

**How it showed**

1. One bad entry in the log's tail cost 200 later sales, although the state had applied that entry.
2. With a bad table and one bad entry, none of 400 slots was served, although 399 were in the log.
3. A log without its term and vote was set aside, by a start of the node or by an interrupted `recover`. The next run ignored its entries.
4. A backup whose membership was in the bad block was refused whole.
5. A second run no longer named the missing spans, and refused the flags that the first had printed.

**Cause** `recover` saw the log only as a node does, which ends it at the tail's first bad record and forgets it once it is set aside. A bad entry made it drop all
that the log had said about a span. It needed a cluster's id, and kept the spans only in its output.

**Fix** A *sequel* may continue the state: a salvage of the tail, or the last log that was set aside without an identity. The log's version of a key now yields only to a
readable row that is newer. A state without a membership makes a seed of an unknown cluster, which [now fences any](a-seed-of-an-unknown-cluster-fenced-nobody.md). A seed's state records its spans.

**Tests** In that order: `a_bad_entry_in_the_tail_that_the_state_has_applied_costs_no_later_one`, `a_bad_entry_costs_a_missing_span_none_of_the_logs_other_writes`,
`a_log_that_was_set_aside_for_its_lost_identity_still_continues_the_state`, `a_state_that_has_lost_its_log_and_its_membership_makes_a_seed` and
`missing_rows_need_their_own_consent_and_a_sale_that_the_log_still_has_is_kept`. Each failed without the fix.

**Cost** A recovery from a damaged tail reads the log once more, and copies the entries behind the damage to a temporary directory. A seed's state has one more record.
