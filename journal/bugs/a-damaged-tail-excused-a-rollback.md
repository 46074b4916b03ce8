# One bad disk excused the rollback of another

**Cases.** `rollback-beside-*`.

**Found by** two testers of the core. The second found the half that the first fix had left.

**How it showed.** In a cluster of three, A and B sell a slot while C is down. The power fails, and B boots on a snapshot from before the sale. A's copy of it has a flipped bit, or A is put back from a backup.
B and C elected a leader and sold the slot again, although A was up and known to have lost entries.

**Cause.** Rebooted voters need one voter more than a majority. So that one bad disk would not stop a cluster of three, a disk that was in doubt beyond the candidate's log, or known to be a copy, counted as that one more.
But such a disk cannot show that the write never happened, which is all that the extra voter is asked for.

**Fix.** That exception is gone. The status names the bad disk, and says when `recover --adopt` is safe.

That first caused a deadlock, which 4 of 40,000 simulator seeds found. While three voters shrink to two, a candidate needs both of those, and one that was in doubt could never vote.
It is now enough that such a voter answers. `a_removal_goes_on_although_one_of_the_last_two_voters_is_in_doubt` fails with the mutant `AwaitPairInDoubt`.

**Tests.** The simulator's `a_disk_that_has_lost_entries_completes_no_quorum_for_a_rolled_back_one` fails with the mutant `ExcuseBadDisk`.
The model's `one_disk_that_is_rolled_back_beside_a_damaged_tail_loses_nothing` fails with `ExcuseDoubt`.

**Cost.** If all three voters reboot, the cluster waits for `recover --adopt` if one disk is a copy, has lost its last segment, or has lost synced entries that neither of the others has. The same goes for two such disks of five.
It also waits if one of the two sound voters reboots [while the copy catches up](one-reboot-beside-a-copy-needed-an-operator.md). It already did both for an empty disk. A torn last write is no such loss, so an ordinary power cut costs nothing.
