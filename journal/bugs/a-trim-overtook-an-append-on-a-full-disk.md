# A trim overtook an append on a full disk

**Found by** a tester of the library. Case: `library-trim-overtakes-on-a-full-disk`.

**How it showed** A host appended an entry that replaced all the older ones, and truncated those. The disk was full. After a kill, the log had neither, and its verdict was clean.

**Cause** [The earlier fix](a-prefix-truncation-overtakes-an-append.md) left this exception on purpose, so that a full disk would not stop the log. Only the host knows whether it is safe.

**Fix** A truncation waits for every earlier append, also on a full disk. The server truncates only what its state has durably, and says so with `Config::truncations_may_overtake`.
A truncation that frees a segment now ends its batch. Otherwise it would wait for the sync of a *later* append, which waits for its space.

**Tests** `a_prefix_truncation_does_not_overtake_an_append_that_meets_a_full_disk` and `a_prefix_truncation_makes_room_for_an_append_that_is_queued_behind_it`.

**Cost** A log that meets a full disk before its host truncates stops after 10 s, and must be opened again. A truncation that frees a segment can cost one more fsync.
