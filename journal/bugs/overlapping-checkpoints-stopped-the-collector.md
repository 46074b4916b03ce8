# Checkpoints that overlapped stopped the collector

**Cases** `inherited-pin`.

**How it showed** While backups were begun and abandoned, eight keys took 268 MB, and puts were refused.

**Cause** A new checkpoint pinned the horizon, which the checkpoint before it was holding back. So the oldest pin was handed on for ever.

**Fix** A checkpoint pins the last snapshot.

**Tests** `checkpoints_that_overlap_keep_only_the_garbage_of_their_own_time` was seen to fail without the fix.

**Cost** None.
