# A shared log could not trim a full disk

**How it showed** On a full disk, a shared log did not open, or stopped at the truncation that would have made room. Nothing was lost.

**Cause** Opening a group and truncating it are records, which need a new segment.

**Fix** [A ballast](../decisions/661-a-ballast-for-the-shared-log.md) for each of its two logs.

**Tests** `group_can_trim_on_a_full_disk`, which was an expected failure, and `a_full_disk_refuses_entries_until_a_trim_has_made_room_and_does_so_each_time`.
