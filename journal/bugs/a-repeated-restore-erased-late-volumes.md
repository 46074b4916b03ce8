# A restore that was run again erased volumes that had been mounted since

**Found by** a tester of the fix for [late mounts](a-volume-that-was-mounted-during-a-start-was-erased.md).

**How it showed** A restore into the bare mount points of `log` and `state` was interrupted, and the volumes were mounted. The second run deleted the real log, and passed the real state off as the backup.

**Cause** The file `RESTORING` lies in the data directory, and spoke for whatever was at `log` and `state` later.

**Fix** Each of those gets a mark of its own, and one without it must be empty.

**Tests** `a_restore_that_is_run_again_refuses_the_volumes_that_have_been_mounted_since`, and the cases `repeated-restore-*`.

**Cost** A restore that an earlier release began must be finished by that release, or begun again in an empty directory.
