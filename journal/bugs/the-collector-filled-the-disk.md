# The collector filled a small disk, and the node then took no deletes

**Cases** `collector-wedges`, `collector-overfills`.

**How it showed** Puts filled the disks, and keys were deleted. The collector then began a rewrite that took all the free space. The database
failed and the half-written file stayed, so a state with a disk of its own remained at 0 bytes free.

**Cause** A blob file could be many times larger than the reserve, which is counted in segments. The room for a rewrite left out its slots.
A lack of space was a failure of the database, and the output was removed only if a value was missing.

**Fix** A blob file ends at the size of a segment, and a fifth of the room is left for slots. A rewrite that fails deletes its output, and
one that lacked space is tried again.

**Tests** `a_rewrite_that_finds_no_room_leaves_nothing_behind_and_is_tried_again` was seen to fail without the fix. So were
`the_room_for_a_rewrite_allows_for_the_slots_of_the_shortest_blobs` and `a_state_ends_its_blob_files_at_the_size_of_a_segment`.
A reserve that was smaller than one segment [was another bug](the-state-filled-a-small-disk-from-memory.md).

**Cost** With small segments and much memory, a state has more blob files.
