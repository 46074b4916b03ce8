# A lost list of blob files cost a rescue a whole sound file

**Found by** a tester of the operator's tools.

**How it showed** A node had once been killed under load. Later one bit flipped in its `VALUES`. `recover` named up to 1,329 damaged values, although each was intact on that disk.

**Cause** After a crash, the last blob file may go on beyond the rows' snapshot, and the replay writes those entries to the next file again. Only the list says where the first one ends.
A list that was made from the files took the two for the input and the output of a rewrite, and left the later one out.

**Fix** A rescue that has lost the list searches all of the database's files for each value that it then lacks. A copy must match its own slot, and its row's hash if there is one.
That covers any overlap, also that of a rewrite whose inputs were partly deleted. A transfer's mirror already searched the files that it had left out.

**Test** `a_lost_list_costs_no_value_of_blob_files_that_overlap` was seen to fail without the fix.

**Cost** Such a rescue writes those values again, where it links the other files.
