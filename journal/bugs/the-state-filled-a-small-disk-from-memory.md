# The state filled a small disk of its own with values that it had held in memory

**Cases** `default-reserve-wedges`.

**How it showed** `DIR/state` had a disk of 500 MB, and the node had the default sizes. Puts filled that disk to the last byte, and then even deletes failed.

**Cause** A state on its own disk collects a segment's worth of values, 64 MiB, and then writes them at once. The free space did not count them until then,
and the reserve of such a disk was only 62 MiB. Also, of two disks the node watched the one with fewer bytes free, although the other might have the larger reserve.

**Fix** What the state has yet to write counts as taken from a disk of its own. The default reserve has at least two segments, up to a quarter of the disk,
so that a snapshot or a rewrite fits into it. Of two disks, the node goes by the one that has less for its reserve.

**Tests** `values_that_the_state_holds_in_memory_count_against_a_disk_of_its_own` in `cli/tests/e2e/full_disk.rs` was seen to fail without the fix.
`the_defaults_follow_the_segment_size_and_spare_a_small_disk` has two new rows, and `a_small_disk_under_the_log_does_not_hide_that_the_states_is_in_its_reserve` tests a new function.

**Cost** A disk of under 16 segments (1 GiB by default) refuses puts sooner. One of 500 MB takes about 320 MB.
