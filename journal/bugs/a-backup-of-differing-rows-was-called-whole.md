# A backup of rows that were known to differ was called whole

**Found by** a tester of the tools, as a lead.

**How it showed** `backup --local` of a node with a list of differences said "verified" and no more. `verify` called the backup whole, and `restore` made a seed of it without a word.

**Cause** The list lies beside the database, and a backup has only the database.

**Fix** Such a backup gets a file `ROWS-DIFFER`. `backup` and `restore` warn, and `verify` fails. The listing does not name that file, so the backup's format is unchanged.

**Test** `no_command_calls_a_backup_whole_whose_rows_were_known_to_differ` was seen to fail without the fix.

**Cost** None. The restored cluster serves those rows, as the runbook needs. A backup that an earlier build took, or one from before the node knew, has no such file.
