# An original returned to its old machine, and lost its copy's sales

**Cases** `back-on-old-host-moved`, `back-on-old-host-snapshot`, `back-on-old-host-later`.

**How it showed** B was down. C's disk was copied to another machine, adopted, and sold slots with A. The original then started beside B, and the two showed those slots as free.

**Cause** A runtime directory vouched for its disk until the next reboot, and knows nothing of other machines.

**Fix** [It does so for five minutes, and an adoption elsewhere waits for that long](../decisions/072-a-runtime-directory-gives-a-lease.md).

**Tests** In the simulator, `an_original_that_returns_to_its_old_machine_loses_no_write_of_its_adopted_copy`, which fails with the mutants `ConfirmForEver` and `VouchAtOnce`. The model of copies has both too.

**Cost** A node that was stopped for longer counts as rebooted, and a bare majority with a moved disk waits for five minutes.
