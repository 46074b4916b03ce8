# A backup that was told to stop left its files

**Found by** a tester of the operator's tools.

**How it showed** After SIGINT or SIGTERM, `partial-backup-*` stayed. A nightly job that timed out would fill its disk.

**Cause** Only a destructor removed that directory.

**Fix** A thread removes it at either signal, and then ends the process by that signal. A lock keeps the backup from getting its name meanwhile. This costs one thread. SIGKILL still leaves the directory.

**Test** `a_backup_that_is_told_to_stop_leaves_no_files` fails with the program from before the fix.
