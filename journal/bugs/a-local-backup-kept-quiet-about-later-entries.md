# `backup --local` kept quiet about entries that it left out

**Cases** None.

**Found by** a developer.

**How it showed** The last node had logged entries that it did not know to be committed. Its backup lacked them, and said only "verified". They may have been acknowledged, and an operator could then wipe their last copy.

**Cause** Only the documents said that a local backup leaves such entries out.

**Fix** The command says to keep that disk, and names `recover`.

**Tests** `a_local_backup_says_that_it_lacks_an_entry_that_its_node_has_logged` was seen to fail without the fix.

**Cost** A node that is taking writes may cause that advice without need.

**The first fix compared only the log of the node that was copied**, as a tester of the fixes found. It missed a longer log on another endpoint, and entries behind a bad record.
The command now names each endpoint that has a later entry, is in doubt, or has set data aside. It cannot see every disk, so it also always says to wipe none on its word.
`a_local_backup_names_another_node_that_has_logged_more` and `a_local_backup_says_that_it_lacks_the_entries_behind_a_bad_record` were seen to fail without that.

**It still missed the last tick's writes**, as another tester found. A node's state and its status are each up to a tick old, so a backup just after a write lacked that write and named no node.
The node now waits for its next status before it answers, and the command asks for the statuses again after the copy. `a_local_backup_has_the_write_that_was_just_acknowledged_or_names_its_node` was seen to fail
without that. A local backup takes a few ticks longer. Another endpoint whose tick is late can still go unnamed for its last writes.

**The list was then dropped.** With unequal ticks, `local-backup-names-no-later-node` showed that omission in 5 runs of 5. No list can be complete, since the command cannot see a
member that is down, and an incomplete one suggests that the other disks may go. So the command names no node, and always says to keep every disk.
`a_local_backup_says_to_keep_every_disk_and_singles_out_none` tests that.
