# A relaxed cluster gave up writes that a moved directory held

**Case.** `relaxed-moved-holder`.

**Found by** a tester of the core.

**How it showed.** A, B and C sold slots. A and B lost power, and with it about 40 entries. C's directory was moved with `cp -a`. The other four elected a leader, reported those sales as lost and sold a slot again, while C was up and had them all.

**Cause.** An election in doubt waits for every voter whose disk still exists. A copy answers under a new id, so C's disk counted as gone.

**Fix.** A copy that could be adopted, and whose log is longer than the candidate's, is awaited. The status says to adopt it, or to empty it.

**Test.** The simulator's `a_relaxed_cluster_gives_up_no_write_that_a_moved_directory_holds`, which fails with the mutant `LongerCopyIsGone`. The model has no copies that are current.

**Cost.** In that case a relaxed cluster now waits for the operator. A status has a new field.

**A holder that loses its log** in the same power cut still counts as gone, even if its state has the writes. Its votes and its id went with the log, so it cannot be adopted. Every holder has then failed, which relaxed mode does not promise to survive.
The loss is reported, and that node sets its state aside.
