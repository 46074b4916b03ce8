# A write was refused for values that it does not use

**Cases** `unused-values-refuse-a-write`, `lost-in-other-branch`.

**How it showed** A transaction that put a key and read the last of 20 MB of values, with a limit of 1, was told to set a limit. A compare-and-swap on a key
whose value was lost got `DATA_LOSS` for the read in the branch that it did not take, so the usual way to overwrite such a key did not work.

**Cause** Before a write is evaluated, the leader reads every value that it may use, in both branches and in key order, up to 16 MiB. Any failed read refused the write, and
the values that it did use could lie beyond the limit.

**Fix** If those values are too many or one cannot be read, the write is evaluated once against the same view, and only the values that it then uses are kept. A failed
read refuses only an evaluation that uses that value. If other writes change its course to a value that was left out, the node tries it again.

**Tests** `a_write_may_name_more_values_than_it_may_use`, `a_lost_value_refuses_only_a_write_that_reads_it` and
`a_write_that_turns_out_to_need_a_value_that_was_left_out_is_tried_again` were seen to fail without the fix.

**Cost** Such a write is evaluated twice, and may read up to 32 MiB. Other writes are unchanged.
