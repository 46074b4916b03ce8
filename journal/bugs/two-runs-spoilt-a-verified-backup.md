# Two runs of `backup --resume` left a verified backup that could not be restored

**Cases** `backup-run-twice-paused`, `backup-run-twice`.

**How it showed** The command was run again while the first run was verifying. The first said "verified" and exited with 0, but its backup had no `LISTING`.

**Cause** Only the state inside `BACKUP.partial` was locked, and only while it was open. The second run rebuilt the directory that the first then renamed.
Other commands had the same gap. `restore` checked for an empty directory before it took its lock. `recover` had no lock without a log, and let go of it around a salvage and while it set a log aside.

**Fix** `backup --resume`, `restore`, `recover`, `serve` and `dev` hold a `DirectoryLock` on their directory to their end. It replaces the lock on `RESTORING`.
A plain `backup`, `floor` and `sweep` write under names of their own. `tidemark-log-salvage` holds the new log's lock throughout.

**Tests** `a_backup_leaves_the_directory_of_another_run_alone` and `no_command_writes_a_data_directory_that_another_holds_even_if_it_has_no_log`.

**Cost** One descriptor.
