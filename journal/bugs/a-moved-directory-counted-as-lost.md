# A relaxed cluster gave up writes that a moved directory held

**Case.** `relaxed-moved-holder`.

**Found by** a tester of the core.

**How it showed.** A, B and C sold slots. A and B lost power, and with it about 40 entries. C's directory was moved with `cp -a`. The other four elected a leader, reported those sales as lost and sold a slot again, while C was up and had them all.

**Cause.** An election in doubt waits for every voter whose disk still exists. A copy answers under a new id, so C's disk counted as gone.

**Fix.** A copy that could be adopted, and whose log is longer than the candidate's, is awaited. The status says to adopt it, or to empty it.

**Test.** The simulator's `a_relaxed_cluster_gives_up_no_write_that_a_moved_directory_holds`, which fails with the mutant `LongerCopyIsGone`. The model has no copies that are current.

**Cost.** In that case a relaxed cluster now waits for the operator. A status has a new field.

## A holder that has lost its log

Such a disk also answers under a new id, and counted as gone although its state had the writes: `relaxed-holder-loses-its-log`. An election in doubt now awaits any disk in a voter's seat that is longer and is no member. It cannot be adopted, so the status says to recover from it or to empty it.

The first fix stopped waiting once that disk had become a seed. Nodes that were started too early in the recovery then went on without its writes, so a seed of the same cluster is awaited too.

A learner in that seat is not awaited, as a first trial had it. A power cut would then need an operator whenever a new disk was catching up.

The model of disks and the simulator's `a_relaxed_cluster_gives_up_no_write_whose_holder_has_lost_only_its_log` catch the mutant `LongerStateIsGone`.
