# A rebooted voter was confirmed by one that had not saved its start

**Case.** `back-on-old-host-hung-witness`.

**Found by** a tester of the core.

**How it showed.** C's volume was moved to another machine while B's log hung, and A and C sold slots. The move was undone: C started on its first machine, from the snapshot that had been taken for the move.
With A away, B and C sold a slot again. So one old disk lost acknowledged writes.

**Cause.** The first machine had not rebooted, so its runtime directory vouched for the snapshot, and only a witness could expose it. B had helped to confirm C on the second machine, but had never saved that it saw that start.

**Fix.** Only a voter that has saved a node's start helps to confirm it. Every later majority with that node then includes a witness.

**Test.** The simulator's `a_voter_whose_log_hangs_helps_to_confirm_nobody`, which fails with the mutant `ConfirmByUnsavedWitness`. The model has no runtime directories.

**Cost.** A confirmation waits for one fsync on the other voters, and for their next statuses. If one voter of three reboots while another's log hangs, the cluster waits, as it would if that one were down. A status has a new field.
