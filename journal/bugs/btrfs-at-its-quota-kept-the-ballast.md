# Btrfs at its quota kept the ballast

**How it showed** A node under a Btrfs quota was exhausted, took no delete, and kept all its ballast until the quota was raised.

**Cause** The ballast was released by shortening it, which Btrfs refuses at a quota. It does allow a deletion.

**Fix** A ballast that a quota keeps from being shortened is deleted.

**Test** `btrfs-quota-is-used-up`.
