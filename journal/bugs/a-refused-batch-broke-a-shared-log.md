# A refused batch broke a shared log

**Found by** a tester of the libraries.

**How it showed** After a batch with over 1 GiB of meta records was refused, every append failed with a gap.

**Cause** The stream counted its records before the log had taken them. A batch also took its groups' commits first, and carrying and paging moved places first.

**Fix** Memory changes only after the append, or is put back.

**Tests** `batch_that_is_too_large_changes_nothing`, and the case `shared-log-breaks-on-a-refused-batch`.

**Cost** None.
