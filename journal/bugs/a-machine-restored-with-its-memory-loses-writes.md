# One virtual machine that is restored with its memory can lose acknowledged writes

**This is open, and no fix has been tried yet.**

**How it showed.** A reviewer of [the rule for rebooted disks](one-rolled-back-disk-loses-writes.md) built it in the simulator. A, B and C acknowledge writes while D and E are cut off.
A and B go down, and C resumes from a snapshot with its memory. C, D and E elect a leader without those writes, in 12 seeds of 12.

**Cause.** Only a start makes a node unconfirmed, and C never starts.

**A fix to try.** C notices that it has stood still whenever its clock is set right after the restore. It could then become unconfirmed, as after a reboot. A bare majority would then wait
after any long pause. If the clocks are restored too, nothing on C shows that anything happened.

**Tests.** `one_machine_that_is_restored_with_its_memory_loses_no_write` is expected to fail.
