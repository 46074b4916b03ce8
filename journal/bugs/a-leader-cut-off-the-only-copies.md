# A leader cut off the only copies behind one bad entry

**Cases.** `leader-cuts-only-copies-*`.

**Found by** a tester of the core.

**How it showed.** A and B acknowledged 300 sales and crashed, and B's disk was lost. One bit had flipped in A's copy of sale 100. A was elected, could not send that entry to C, and removed it with the 200 intact sales behind it.
A read error that passed after 3 s did the same.

**Cause.** A leader cut off any uncommitted entry that it could not read, so that another voter could lead. But after a crash, acknowledged entries count as uncommitted too.

**Fix.** It cuts only if the voters that answer could elect a leader without those entries, so that each is on another disk or has never committed. Otherwise it keeps them, says so, and reads the entry again.

**Test.** The simulator's `a_leader_keeps_the_only_copies_behind_an_entry_that_it_cannot_read`, which fails with the mutant `CutOnlyCopies`.

**Cost.** None. The cluster waited in this case before, too.

## It took another voter's word

**Cases.** `cut-on-damaged-word-*`. **Found by** a tester of that fix.

A still cut its log if B's was as long. But B's copy of a later sale was damaged, so A had removed the only good one, and the cluster was stuck for good.
Now a leader never cuts an entry that another voter may have. It steps down, and the holders lead in turn, each sending what it can read.
The simulator's `two_logs_that_are_damaged_in_different_places_take_turns_to_lead` fails with the mutant `CutOnAnothersWord`. If all holders have lost the same entry, each costs an election every 30 s.

## It took an election in doubt for proof

**Case.** `relaxed-last-holder-read-error`. **Found by** a tester of later fixes, from an earlier tester's lead.

In relaxed mode, the other holders had lost the entries in a power cut. They could have elected a leader and reported the loss, so a read error of 2.5 s made the leader cut off about 40 acknowledged writes.
Now only voters that are not in doubt can show that an entry never committed. `a_relaxed_leader_keeps_the_last_copies_that_a_power_cut_has_left` fails with the mutant `CutForElectionInDoubt`.
The cost is that such a cluster waits for the operator if the error lasts.
