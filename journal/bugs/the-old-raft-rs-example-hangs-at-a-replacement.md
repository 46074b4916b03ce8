# The raft-rs example of version 0.1 hangs at a replacement

**Found by** a tester of the library. It is open.

**How it shows** Built on today's crates, that example hangs at `replace 2` in a directory on ext4. It finishes on tmpfs.

**Cause** It keeps its runtime directory beside the logs. One on a disk can be rolled back together with them, so it vouches for nothing, and each restart counts as a reboot. Two such members of three [elect nobody](../decisions/240-unconfirmed-members-under-raft-rs.md).

**Why it stays** To believe that directory would let one restored volume lose committed entries, whenever its machine had not rebooted. The manual of version 0.1 already required tmpfs, and CHANGELOG.md has the step.

**Remedy** Vouch for the two disks. Today's example does so, and it finished the replacement that the old one had begun.

**Test** `restarted_majority_serves_although_its_runtime_directories_are_on_disk`, which is expected to fail.
