# Unsealed values kept a delete from freeing a full disk

**How it showed** Puts filled three disks, and another program took the reserve. A delete of every row then freed nothing on two of them, in four of five runs with segments of 64 MiB.
The last release did so in one of five, because its log mostly failed there, and the restart sealed the segment. Nothing was lost.

**Cause** Space comes back only after a snapshot, which has to copy the values in the log's last segment. Those were up to 30 MB, and more than the ballast could pay for. The segment's space was reserved, so it never ended early.

**Fix** While such values keep a snapshot from fitting, a reserved segment ends early too. The snapshot then links it. A segment ends only at an append, so a node that fills up after its last write needs one more delete.

**Test** `delete-frees-a-disk-with-unsealed-values`, which the last release fails too.
