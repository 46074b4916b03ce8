# A backup that got SIGHUP left its files

**Found by** a tester: `hung-up-backup-leaves-its-files`.

**How it showed.** A directory `partial-backup-*` stayed, as it would after a dropped SSH connection.

**Cause.** Only SIGINT and SIGTERM removed it.

**Fix.** SIGHUP does too, unless the command was started with that signal ignored. A plain handler would have ended a backup under `nohup`.

**Tests.** That case, which was seen to fail first, and `hung-up-backup-goes-on-under-nohup`.

**Cost.** None.
