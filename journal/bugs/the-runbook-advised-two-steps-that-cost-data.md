# The runbook advised two steps that can cost data

**Cases** None. They were found by reading.

**How it showed** The runbook used a backup only if no disk had usable data, so a survivor at revision 13 beat a backup at revision 53. It also said to replace every
disk that a node calls failing, which discards a majority after a passing outage of shared storage. No document showed the `restore` command.

**Cause** Each step assumed that only one thing had gone wrong.

**Fix** The runbook compares the backup with the disks, and `verify` prints a backup's position as `recover` prints a disk's. It says to restart first, to replace one
disk at a time while a majority is ready, and to keep the old one.

**Tests** None for the wording. `the_steps_after_a_disaster_work_as_they_are_written` still runs the runbook's commands.

**Cost** None.
