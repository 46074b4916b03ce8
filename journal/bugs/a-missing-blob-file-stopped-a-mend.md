# A missing or short blob file kept a node from mending its tables

**Cases** `a_missing_blob_file_keeps_no_member_from_mending`.

**How it showed** Every member had a bad table, and the furthest also lacked a blob file, or one byte of it. Each of its tries to mend copied all tables and then failed. The others
may take no rows from a member that is ahead, so the cluster needed `recover`.

**Cause** The mend linked every listed file, and then opened the result with the checks for a finished transfer, which require every file whole. A running state requires neither.

**Fix** The mend passes over a file that is gone, and looks for orphans without checking sizes. The mended state finds the file damaged when it opens, and repairs it from its peers.

**Tests** That test, which failed without the fix. It now covers missing and short files of values and of slots.

**Cost** None.
