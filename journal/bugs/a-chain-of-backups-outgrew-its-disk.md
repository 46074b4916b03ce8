# A chain of backups outgrew its disk

**Found by** a tester of the operator's tools.

**How it showed** A node had 20 MB of live data on a disk of 300 MB. Each day replaced most values, and each backup was based on the last. The 21st had 410 MB, and its restore ran out of space.

**Cause** A backup linked every file of its base that had one live value, and no collector runs in a backup. A restore copied every file whole.

**Fix** A backup writes a base's file again, from the base's own bytes, once over half of it is garbage. A restore fetches a backup by value, as from a member, if garbage adds over a sixteenth to its values. That also serves the backups that have already grown.
Other backups were still copied file by file, until [every restore became a fetch](../decisions/470-objects-lie-behind-the-disk.md).

**Cost** A based backup now writes some values that it used to link. A restore by value does not read the garbage, and so does not notice damage there.

**Tests** `a_chain_of_backups_holds_at_most_twice_the_live_values`, `a_restore_leaves_the_garbage_of_a_backup_out_and_refuses_a_damaged_value`, `based-backup-outgrows-the-disk`
