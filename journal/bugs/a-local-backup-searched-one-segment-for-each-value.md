# A local backup searched one segment again for each lost value

**Found by** a tester of the operator's tools, once in 65 tries. `WALK_SEED=764852953` repeated it in `tools-damage`.

**How it showed** `backup --local` did not end within 120 s. A table was empty, and so was a blob file that was also a log segment.

**Cause** The copy has zeroes for the segment's missing bytes. The rescue sought each lost value in the log, and each failed read searched all those zeroes for an intact record.

**Fix** A rescue remembers which entries are unreadable.

**Cost** None.

**Test** `local-backup-of-an-emptied-segment` has the damage, but only its duration shows the difference.
