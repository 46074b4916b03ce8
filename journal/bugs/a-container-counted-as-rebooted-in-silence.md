# A container counted as rebooted in silence

**Case.** `runtime-folder-dies-with-its-container`.

**How it showed.** A new container has an empty `/run`. Rolling restarts worked, so nobody noticed. With one of three members down, one clean restart of a follower then
stopped the cluster, and the status spoke of a reboot that had not happened.

**Cause.** The rule is sound, but the node did not tell an emptied directory from a reboot, and the manual did not mention containers.

**Fix.** The log says why its runtime directory does not vouch (`Found::unvouched`). If the file is gone and the boot id is that of the disk's last start, the node warns and
names `--runtime-dir`. It adds the same words to its status while it waits unconfirmed. A node that cannot read the boot id says that instead.
[The manual](../../docs/operating.md#containers) shows the mounts.

**Tests.** `an_emptied_directory_is_told_from_a_restart_and_from_a_reboot` and `a_node_that_waits_says_that_its_runtime_directory_was_emptied`.

**Cost.** None. No decision depends on the difference.
