# A restore blamed a checksum for any fault

**Found by** [a tester of the store](../runs/attack-on-collection-and-restores.md).

**How it showed** One block of a backup gave `EIO`, or one of its files was missing. The restore said that "a value of revision 1052 fails its checksum", and named no file. An operator would give up a backup that a second try, or a second copy of one file, would have saved.

**Cause** A backup answers as a member does, and that answer says only that a value cannot be had. Until [every restore became a fetch](../decisions/470-objects-lie-behind-the-disk.md), this concerned only backups with much garbage.

**Fix** The backup reads the file again, and reports that error, with the file's name.

**Cost** One more read of one file, after a failure.

**Tests** `a_restore_names_the_blob_file_that_is_damaged_or_gone`
