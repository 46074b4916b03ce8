# A resumed backup deleted its unfinished files

**Cases** `resume-drops-last-copy`.

**How it showed** A backup with `--resume` was killed once it had a value, which then rotted on the node. The next try deleted that last good copy, and said that it lacked the value.

**Cause** Opening the fetched values deleted every file that their list did not name. That [used to be](a-fetch-replaced-a-good-value-by-a-hole.md) one unfinished file. Since
[decision 130](../decisions/130-the-rate-of-a-copy.md) it was up to six, and a 64th of the finished ones. An unfinished file's slots were still in memory, so its values could not have been found either.

**Fix** A backup moves such files to `replaced/`, where every fetch and rescue already looks for values by their hashes. It writes the slots of each piece of 128 KiB right after that piece.

**Tests** The case, unchanged, and:

- `a_value_in_a_file_that_an_earlier_try_never_listed_is_kept_although_the_node_has_lost_it`
- `the_written_values_of_an_unfinished_file_are_found_if_its_slots_are_written_early`

**Cost** Those files keep their room until the backup is complete, and their values are not sent again. A backup makes one more small write for each piece.

**Since replaced** by [one mechanism for backups and transfers](a-crashed-transfer-deleted-its-unfinished-files.md).
