# A crashed transfer deleted its unfinished files

**How it showed** In a test, a node crashed after it had fetched a value, which then rotted on every member. Its next try deleted that last good copy, and installed a hole.

**Cause** [The fix for backups](a-resumed-backup-deleted-its-unfinished-files.md) kept unfinished files beside the new ones. Nodes were left out, because each crash would have cost them more room.
Both also deleted their unfinished files when a donor failed.

**Fix** The next try *adopts* each such file: it reads it, and lists it up to its last intact value (`adopt_unlisted` in `store/src/blobs/mirror.rs`). The rest is fetched like any other gap.
So no value is kept twice, and a node in a crash loop makes progress.

**Tests** `a_value_in_an_unfinished_file_is_kept_although_every_member_has_lost_it_since` and `a_node_that_crashes_again_and_again_keeps_no_value_twice`

**Cost** A try after a crash first reads up to 38 files. After a power cut, a file whose slots are ahead of its values is written again, and keeps its room until the transfer ends.
The last 128 KiB of each unfinished file were only in memory, and a power cut takes whatever was not synced.
