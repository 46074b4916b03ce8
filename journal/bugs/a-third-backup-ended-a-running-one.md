# A third backup ended one that was running

**Cases** `third-backup`.

**How it showed** Two backups were under way when a third began. One of the first two failed with "this node is sending other backups".

**Cause** Each request needs one of twelve permits, and was refused if none was free. A backup ends at its first refusal.

**Fix** A request waits for its permit, in order, for up to 80 s.

**Tests** `backups_beyond_the_nodes_limit_wait_for_their_turn_and_end_no_other`, which failed without the fix.

**Cost** Further backups slow the running ones down.
