# The archive's status hid gaps, and a time between two backups was resolved

**Found by** a tester of the operator's tools.

**How it showed** After the members stopped archiving, `gaps` was empty although only the backups could be restored. A time between two backups with one sale between them gave the ledger without that sale.

**Cause** Gaps before a backup were assumed to close. The search for a later mark counted the end of the runs as success.

**Fix** The gaps are exactly what lies between the stretches, and `is_pending` is only a label. A time resolves only where runs lead on to a later mark, or within 100 ms of its own mark or base.

**Cost** An archive of backups alone now prints its gaps.

**Tests** `archive-status-shows-the-gaps-after-its-runs`, `time-between-two-backups`, `the_gaps_are_exactly_the_revisions_that_cannot_be_restored`, `a_time_between_two_backups_is_refused_although_only_one_write_parts_them`
