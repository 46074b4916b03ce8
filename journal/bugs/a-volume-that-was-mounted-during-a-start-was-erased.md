# A volume that was mounted while its node started was erased

**Found by** a tester of disks and procedures.

**How it showed** A node examined its empty mount point, and its volume was mounted within the next 0.1 s. It then wrote a new log over the real one, and committed an empty database above the real state. With three nodes at once the whole ledger was gone, and nothing was set aside.

**Cause** The lock was on a directory, but every file was reached by name.

**Fix** A node, `recover` and `restore` open the data directory, `log` and `state` before their first look, and reach every file through those descriptors. `RealDisk` does the same for any directory that it has locked, which covers the hosts of the library. See [the decision](../decisions/720-anchored-directories.md).
A node whose directory has been covered or replaced starts again within a second, and a command says to run it again. So an empty node that is admitted later cannot fetch a state over the volume's either.

**Tests** `late_mounts::*` in the end-to-end tests, `log_that_is_mounted_after_an_empty_directory_was_examined_stays_as_it_is` on both kinds of log, and the cases `volume-is-mounted-during-the-start-of-*`.

**Cost** Three descriptors, and three `stat` calls a second. Tools that trace system calls show paths under `/proc/self/fd`.
