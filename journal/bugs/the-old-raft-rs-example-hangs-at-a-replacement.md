# The raft-rs example of version 0.1 hangs at a replacement

**Found by** a tester of the library.

**How it shows** Built on today's crates, that example hangs at `replace 2` in a directory on ext4. It finishes on tmpfs.

**Cause** It keeps its runtime directory beside the logs. One on a disk can be rolled back together with them, so it vouches for nothing, and each restart counts as a reboot. Two such members of three [elect nobody](../decisions/240-unconfirmed-members-under-raft-rs.md).

**Why it is not believed** To believe that directory would let one restored volume lose committed entries, whenever its machine had not rebooted. The manual of version 0.1 already required tmpfs, and CHANGELOG.md has the step.

**Fix** The open refuses such a directory, and says where to put it.

**Test** `runtime_directory_on_a_disk_is_refused_before_anything_is_written`.
