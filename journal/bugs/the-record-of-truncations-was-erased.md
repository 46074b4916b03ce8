# An open erased the record of truncations

**Cases** None. One cause was found by reading, and the other by its test.

**Found by** a developer, as far as the record shows.

**How it showed** A log that had lost both of its lists was salvaged, and entries that had been truncated came back. Either an earlier open had met a read error in both
`cuts` files, or the log had been opened twice since it lost its lists.

**Cause** An open took a record that it could not read for an empty one, and saved that. It also dropped the cuts of each file that was no longer in the log's directory,
although a salvage still reads those that a repair has moved to `cut-off/`.

**Fix** An open that cannot read the record makes it again from the list. If the list is lost too, a read error stops the open. The cuts of a file stay for as long as the list keeps it.

**Tests** `entries_that_were_truncated_stay_out_although_an_open_could_not_read_the_record_of_that` failed without the fix. So did the four tests that salvage without lists, once they opened the log twice.

**Cost** A log that has lost both lists, and has a bad sector in both `cuts` files, opens only after those two files have been deleted.
