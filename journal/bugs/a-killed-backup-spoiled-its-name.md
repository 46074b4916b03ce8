# A killed `backup --resume` spoiled its name

**Found by** a tester of the operator's tools.

**How it showed.** A backup was killed while it removed `BACKUP.partial`. The backup itself was whole, but once it had been moved away, the same command failed every time with "there is no MANIFEST".

**Cause.** That directory has an empty database, which only receives the files. The next try opened what was left of it, and gave up.

**Fix.** A backup replaces that database if it is damaged, as a node does at its start.

**Tests.** `a_backup_resumes_in_a_directory_that_was_half_removed` fails without the fix. We also killed a backup at each of its 27 `unlinkat` calls: the next try failed after 9 of them, and now after none.

**Cost.** None.
