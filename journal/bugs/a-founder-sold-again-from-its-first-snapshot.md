# A founder sold a slot again from its first snapshot

**Found by** a review of the cases that nothing was thought to detect: `founder-boots-first-on-its-first-snapshot`.

**How it showed.** A cluster grew from one member to five. After a power cut the founder booted first, on a snapshot from when it was alone, and served that ledger.

**Cause.** A rebooted sole voter [asked the nodes in its settings](a-sole-voter-trusted-an-old-disk.md), and a founder's settings name nobody else.

**Fix.** [Its machine records the members](../decisions/350-a-machine-remembers-its-cluster.md), and it waits while that record is ahead of its disk. The first fix missed a founder that was alone again: `founder-is-alone-again-on-its-first-snapshot`.

**Tests.** `a_founder_that_boots_first_on_its_first_snapshot_sells_nothing_again` on real processes, and the simulator's scenarios for the mutants `SoleVoterIgnoresRecord` and `RecordOfOneIsIgnored`.
