# A backup held up the repair that it was waiting for

**Cases** None in the repository. It showed in 2 of 15 incremental backups that began just as the peers of a node with a damaged slot returned.

**How it showed** The backup failed after 10 s with `it cannot list its values`. The node repaired its file only afterwards.

**Cause** If the peers do not list a file's values as of the node's horizon, they list them as of its newest rows. The repair then waited for the horizon to
reach those rows. But the backup's checkpoint held the horizon back, and the backup was waiting for the repair. A transfer could do the same.

**Fix** The repair waits only for a snapshot of those rows. The node's own tombstones then show whether the list lacks a value that an open view needs. If it
lacks none, the repair goes ahead.

**Tests** `a_donor_repairs_a_slot_although_its_peers_have_collected_beyond_its_checkpoint` and
`an_open_view_holds_up_the_rebuilding_of_slots_only_if_it_needs_one_that_the_peers_have_collected` in the store. Both were seen to fail without the fix.

**Cost** None. If the key of the damaged slot is itself overwritten after the checkpoint, the peers may no longer list its old value. That backup used to fail. It now asks for a later checkpoint, up to three in all, and keeps the values that it has.
`a_backup_takes_a_later_checkpoint_if_the_values_of_one_cannot_be_listed` tests that with a donor whose answers are replaced, and was not run without the fix.
