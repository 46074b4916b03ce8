# A runtime directory on a disk vouched for an old log

**Cases.** `rolled-back-container`, `rolled-back-container-5` and `rolled-back-runtime-dir`.

**How it showed.** C's data and its `/run` are on one file system, as in many containers. A bare majority with C sells 40 slots. That file system is rolled back
to a snapshot without a reboot. C and the members that were down then served without those sales, or sold a slot again.

**Cause.** The documents said that the runtime directory is lost with the page cache, and nothing checked it. The old runtime file had the old log's nonce and
this boot's id, so it vouched for that log. A boot id that could not be read counted as 0, and so matched the 0 of any other boot.

**Fix.** The log trusts a runtime file only on tmpfs or ramfs, and only with a readable boot id (`flaw` in `runtime.rs`). That covers every host of the log.
The server's default skips a place that is not in memory, and `serve`, `restore` and `recover` refuse a given one.

A file that cannot vouch can still accuse. If it shows that the log had been further, the log is possibly lost. To ignore such a file would have hidden a rollback
of the log alone from a host whose runtime directory is on another disk.

**Tests.** `runtime_dir.rs` in the log's `promises`, and `a_contradiction_is_one_line_that_names_the_flag`.

**Cost.** A container whose tmpfs does not outlive it counts as rebooted at each restart. So does a process that cannot read the boot id.
