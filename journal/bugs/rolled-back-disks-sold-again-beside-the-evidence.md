# Rolled-back disks sold slots again, although the archive had the first sales

**Found by** a tester who tried to refute the faults that nothing can detect.

**How it showed** A sole voter's volume was rolled back, or two of five. The cluster sold the lost slots again, raised the archive's alarm, and went on selling.

**Cause** No election looked beyond the members' disks.

**Fix** [A rebooted node elects no log that ends before a commit which its machine has recorded, or the archive has.](../decisions/701-commits-that-are-known-outside.md)

**Tests** `evidence-archive-beside-a-rolled-back-sole-voter` and `-two-rolled-back-disks`, the two `evidence-record-*` cases, and the simulator's `known_commits`.

**Cost** One small synced write a second, and up to 2 s for the archive in an election after a reboot.
