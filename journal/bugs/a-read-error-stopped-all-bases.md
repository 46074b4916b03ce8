# One unreadable object stopped all bases

**Found by** a tester of the archive's fixes.

**How it showed** On btrfs, one flipped bit gave `EIO`. Every later base and backup failed, and no restore went round it.

**Cause** Each error but a missing file counted as an outage. [Reading the shared objects](each-base-shared-a-rotten-object.md) made that fail the bases too.

**Fix** A file is damaged if it gives such an error twice, while the archive's probe can be read. A base sends an object again after any failure, if the store still gives the last base's list.

**Cost** In S3, one object that always fails holds a base up for two minutes, and still ends a restore. Only the outside cases test this, since it takes a real file system's error.

**Tests** `backup-follows-a-read-error`, `members-base-follows-a-read-error`, `archive-falls-back-after-a-read-error`
