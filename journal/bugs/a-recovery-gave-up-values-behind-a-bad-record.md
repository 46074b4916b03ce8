# A recovery gave up values that lay behind a bad record

**Found by** a tester of the fixes for last copies. Version 0.1 has it too.

**How it showed** A sole node had a zeroed `.slots` file, and a bad record in its log's last segment. `recover` called 16 values damaged, although they lay intact behind that record (`recover-gives-up-values-behind-a-bad-record`). A plain start served them.

**Cause** A rescue read only the entries up to the log's end. A running node also searches what was cut off.

**Fix** The rescue searches that too, and takes a value only if it has its row's hash.

**Test** That case, and `a_recovery_takes_values_from_behind_the_record_that_ends_its_log`.

**Cost** If it seeks such a value, a rescue reads the whole log once. It holds the values that it finds in memory.

**Elsewhere** A node that had started once without its log's lists lost 515 values in the same way. The fix covers that too (`recover-gives-up-values-in-a-log-without-lists`).

## A kill in the middle of the repair

**Found by** a tester of that fix. A repair first saves the shortened list, and then moves the rest into `cut-off`. After a kill in between, the log looked whole, so the next `recover` searched nothing. It gave up 16 values, or asked to give up 50 sales.

**Fix** An inspection now says that the list still has such segments, and both searches ask it.

**Tests** `interrupted-recover-gives-up-*` and `interrupted-start-hides-values-behind-a-bad-record`, which kill it at that step. They failed before. No lower test shows it, and no tester has tried this fix.
