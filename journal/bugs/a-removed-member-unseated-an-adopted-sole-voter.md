# A removed member unseated a sole voter that the operator had adopted

**Found by** a tester of restored disks: `sole-voter-restored`.

**How it showed.** The only voter ran on an older copy of its disk, which an operator had adopted. After a later reboot it gave up its id, and the cluster needed a recovery.

**Cause.** A removed member that still ran remembered it further along. A rebooted sole voter believes even such a witness, and nothing recorded that the operator had already overruled this one.

**Fix.** A process for which the operator has vouched saves that testimony, and later ones ignore exactly that. A removed member that this process never hears is still believed, since the operator may not have known what it knows. That stays open, as `adopted-sole-voter-restarts-before-its-witness-returns`.

**Test.** `a_sole_voter_whose_older_copy_was_adopted_reboots_beside_a_removed_member`, which fails with the mutant `ForgetOverruledTestimony`.
