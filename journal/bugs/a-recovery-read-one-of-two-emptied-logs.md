# A recovery read only one of two emptied logs

**Found by** a tester of the offline tools.

**How it showed** A node had emptied its log in two parts, and then lost its state. `recover` offered only the first part, and gave up 50 acknowledged sales that the disk had.

**Cause** It took at most one emptied log, since an older one may have entries that a later one has replaced.

**Fix** It goes on from each part to any later one that continues it, with their salvages, and never to an older one.

**Tests** `a_log_that_was_emptied_in_two_parts_gives_both`, and the cases `recover-beside-two-emptied-logs-*`.

**Cost** None.
