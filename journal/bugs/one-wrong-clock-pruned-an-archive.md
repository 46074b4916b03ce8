# One wrong clock pruned an archive, or moved `--until`

**Found by** a tester of the archive.

**How it showed** A machine whose clock was a year fast ran `backup --archive-keep 30d`. All revisions before the last base were pruned, although they were seconds old, and the archive claimed to cover the next year.
A machine that was a minute slow took a backup after a mistaken delete. An export as of two seconds before the delete then lacked the key.

**Cause** A base is dated by its taker's clock, and that date counted like a leader's mark. Pruning took the earlier of the pruner's clock and the archive's last time, but the pruner had just set the second with its own base.

**Fix** A base whose entry is in a run gives no time, unless it begins a stretch. Pruning counts from the last mark, unless the runs have ended before the last two bases.
A base that is dated beyond the present no longer keeps later ones from being pruned, or from falling due.

**Cost** A backup of an idle cluster no longer moves `last_time`. The first base of a stretch, and an archive of backups alone, still have only the taker's clock.

**Tests** `archive-beside-a-fast-clock`, `archive-beside-a-slow-clock`, `a_base_from_a_fast_clock_neither_dates_the_archive_nor_ends_the_pruning`
