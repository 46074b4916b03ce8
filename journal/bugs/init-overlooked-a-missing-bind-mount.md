# `init` overlooked a missing bind mount

**Found by** a reviewer who tried the leads of version 0.1: `init-without-bind-mounts`.

**How it showed.** Each data directory was a bind mount within one file system. The nodes started without those, a script ran `init`, and a slot was sold again.

**Cause.** The record of the volume went by the device alone.

**Fix.** It also records the top of the mount. That cannot replace the device, since systemd binds a service's folders onto themselves even if their volume is missing.

**Test.** `a_missing_bind_mount_is_noticed_and_a_present_one_hides_no_missing_volume`, and the case above, which fails without the fix.

**Still open.** Its tester bound the empty folder onto itself, and `init` went through, since only the paths of the mounts are compared. A node that had started once with such a bind, and then without, was refused falsely. Each was seen once.
