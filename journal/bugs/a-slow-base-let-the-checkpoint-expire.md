# Copying a base to a slow file system let the checkpoint expire

**Cases** `slow-base-copy`.

**How it showed** `backup --base` failed if the files that one list of values covers took more than 60 s to copy.

**Cause** The node drops a checkpoint that has not been used for 60 s, and the backup asked nothing while it copied.

**Fix** The backup sends an empty request after each file that it takes from its base.

**Tests** `a_backup_uses_its_checkpoint_after_each_file_that_it_takes_from_its_base`, which failed without the fix. The case was meant to hold up
five files for 16 s each, but its shim held the first for all 80 s. The shim is mended, and the case still fails without the fix.

**Cost** One round trip for each blob file of the base. A single file must still be copied within 60 s, which takes about 1 MB/s.
That is still open, as `one-slow-base-file`.
