# 661. A ballast for the shared log

**Problem.** A plain log opens and truncates without free space. In a shared log, opening a group and truncating it are records, so a full disk could not be trimmed, and might not open (`group_can_trim_on_a_full_disk`).

| Option | Why not, or why |
|---|---|
| Keep truncations in the meta record | It changes the format, and a group's opening is a record too |
| Delete a file to make room | Whatever has filled the disk takes that room as well |
| Rename a preallocated file into each log as its next segment (chosen) | The space is never free. No format changes, and an earlier build ignores the files |

These were judged by reasoning and by the tests. Nothing was timed.

**Decision.** An open that finds less than 8 MiB free gives both ballasts to their logs. Groups append only while both ballasts are whole, so entries cannot use up the room for the trim.
Meanwhile the stream deletes the segments that it would recycle, and the upkeep refills the ballasts as soon as they fit.

**Costs and limits.** A shared log holds 68 MiB more by default, and takes no entries on a disk without room for that. A second open gives the unused part back to the file system, so it fails if another program takes that too. A file system without `fallocate` has no ballast.
