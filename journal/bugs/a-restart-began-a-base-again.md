# A restart began a base again

**Found by** the author of [512](../decisions/512-a-base-that-ends.md), who left it open.

**How it showed** A base of 2 TB takes four to five hours, and lost all that it had sent when its member or `tidemark backup` restarted.

**Cause** Its objects are safe from the sweep only while its basing stands, and that names one process.

**Fix** The work directory records that process's number, and the next process takes it. So the basing goes on, and no rule of the sweep changes. The others wait longer for a basing that has lasted long. `backup` does so with `--resume`.

**Cost** A base whose taker is gone for good is begun again up to 30 minutes later. Members of the last release wait only 20 s. Tables are sent again.

**Tests** `a-base-goes-on-after-a-restart`, `a_base_goes_on_after_a_restart_with_the_values_that_it_has_sent`
