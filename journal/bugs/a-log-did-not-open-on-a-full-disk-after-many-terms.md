# A log did not open on a full disk after many terms

**Found by** a tester of the library. Case: `library-full-disk-after-many-terms`.

**How it showed** One segment had entries of 600 terms. After a kill, the open failed on a full disk, so the host could not trim the log to make room.

**Cause** The list grows by 16 bytes for each term when its segment is sealed, as by an open or a close. Room was reserved only when a running log sealed one.

**Fix** The writer reserves that room before it writes an entry, and waits like any append if there is none. To leave it to the allocator would let terms pile up while the disk is already full.
A lead of the same tester went with it: an open now passes over a free segment whose `stat` fails.

**Tests** `a_log_closes_and_opens_on_a_full_disk_after_many_terms_in_one_segment` and `a_free_segment_that_cannot_be_examined_is_left_alone`.

**Cost** The writer lengthens two files once in 256 terms. The reserve is not synced, so a power cut soon afterwards gives that space back to the file system.
