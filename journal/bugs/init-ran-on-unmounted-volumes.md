# `init` made an empty ledger while the volumes were not mounted

**Found by** a tester of the known bugs: `init-without-volumes-same-boot` and `init-without-volumes-after-reboot`.

**Cause.** A node kept nothing outside its volume, so the folder under the mount point looked like a new disk.

**Fix.** A node whose log is on a volume notes the mount point in its runtime directory, and in a folder that outlasts a reboot (`server/src/volume.rs`). If the log's path is later on a file system above that point, `init` creates no empty cluster.

We did not refuse whenever the runtime directory remembers another log. That would also refuse whoever deletes a data directory to start afresh, and would not outlast a reboot.

**Test.** `a_volume_is_missing_only_if_the_log_is_now_on_a_file_system_above_it`. Only the two cases really unmount.

**What is left.** Everything looks like a new disk on a new machine, or after a reboot if the node has no lasting folder.

A tester later read that each start rewrote the record in place, without an fsync, so that a power cut could empty it. It is now replaced atomically, and only if it differs. `a_record_is_never_overwritten_in_place` was written with that fix. No test checks the fsyncs.
