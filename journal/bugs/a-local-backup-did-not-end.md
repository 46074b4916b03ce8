# A local backup did not end

**Found by** a tester of the operator's tools, once in 65 tries. `WALK_SEED=764852953` repeated it in one of three runs of `tools-damage`.

**How it shows** `backup --local` does not end within 120 s. Both times a table was empty, and so was a blob file that seems to have been a log segment too. `verify` of that disk is quick.

**Cause** The copy has zeroes for the segment's missing bytes. The rescue seeks each lost value in the log, and each failed read searches those zeroes for an intact record.

**A failed attempt** We had the rescue remember which entries are unreadable, and wrote a case with that damage among 100,000 small values. It took 37 s with the change and without, so neither was kept.
A second case, `local-backup-with-an-empty-segment`, empties a segment that is known to be shared, and a table that has none of its rows. It did not end in 120 s.

**Fix** The rescue seeks the lacking values once, in the order of the log, and remembers each damaged range. It also takes a value from a log that lacks the state's last entry, if it matches its row's hash.
Such a log used to give nothing.

**Tests** That case was seen to fail first. `a_rescue_searches_a_damaged_segment_only_once_for_all_its_values` and `a_log_that_has_lost_its_end_gives_the_values_that_match_their_rows` were not run without the fix.

**Cost** None.
