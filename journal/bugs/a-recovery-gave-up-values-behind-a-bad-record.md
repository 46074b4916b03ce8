# A recovery gave up values that lay behind a bad record

**Found by** a tester of the fixes for last copies. Version 0.1 has it too.

**How it showed** A sole node had a zeroed `.slots` file, and a bad record in its log's last segment. `recover` called 16 values damaged, although they lay intact behind that record (`recover-gives-up-values-behind-a-bad-record`). A plain start served them.

**Cause** A rescue read only the entries up to the log's end. A running node also searches what was cut off.

**Fix** The rescue searches that too, and takes a value only if it has its row's hash.

**Test** That case, and `a_recovery_takes_values_from_behind_the_record_that_ends_its_log`.

**Cost** If it seeks such a value, a rescue reads the whole log once. It holds the values that it finds in memory.

**Elsewhere** A node that had started once without its log's lists lost 515 values in the same way. The fix covers that too (`recover-gives-up-values-in-a-log-without-lists`).
