# A clone took the archive over once its log had dropped the anchor

**Found by** the archive's author, and reproduced later.

**How it showed** A clone with the original's URL began a gap and a base, or added a backup. A restore of the present then gave the clone's sales.

**Cause** A member compared only the archive's last entry, and only while its log had that. It forgot even a proof of a fork when it restarted.

**Fix** A member keeps the hashes of the entries that lie 0, 1, 2, 4, ... beyond each start, until the archive is known to share them. It compares the last that the runs have, also while a gap begins. A backup uses its node's.

**Cost** A small file, `ARCHIVE-TRAIL`. A clone that ran without `--archive`, or that was cloned with its memory and could not reach the store, may have no sample that tells.

**Tests** `clone-takes-the-archive-over`, `clone-adds-a-backup-to-the-archive`, `a_clone_does_not_take_the_archive_over_once_its_log_has_dropped_the_anchor`, and the mutant `ForgetOwnHistory`
