# A local backup did not end

**Open.** **Found by** a tester of the operator's tools, once in 65 tries. `WALK_SEED=764852953` repeated it in one of three runs of `tools-damage`.

**How it shows** `backup --local` does not end within 120 s. Both times a table was empty, and so was a blob file that seems to have been a log segment too. `verify` of that disk is quick.

**Supposed cause** The copy has zeroes for the segment's missing bytes. The rescue seeks each lost value in the log, and each failed read searches those zeroes for an intact record.

**A failed attempt** We had the rescue remember which entries are unreadable, and wrote a case with that damage among 100,000 small values. It took 37 s with the change and without, so neither was kept.
The next step is to take the command's stacks when the search meets the bug again.
