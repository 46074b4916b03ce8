# The runbook's rescue of a damaged backup failed as root

**Found by** a tester of the operator's tools.

**How it showed.** Root copied a backup into a data directory of the node's user, as the runbook said. The preview of `recover` passed, and `--accept-loss` ended with "Permission denied".

**Cause.** `recover` runs as the directory's owner, on purpose, and the copy belonged to root. The runbook left out a step.

**Fix.** The runbook now says to give the copy to that owner. The program is unchanged, and its error still says to check the disk.

**Tests.** None in the suites. The tester's run passed with that step.

**Cost.** None.
