# A seed of an unknown cluster fenced nobody

**Case.** `an_old_majority_halts_for_a_seed_that_has_lost_its_log_and_its_membership`, an end-to-end test.

**Found by** the developer who [mended the rescue](the-first-rescue-still-left-readable-data-behind.md), and stated it as a limit. A review of the undetectable cases gave it a test.

**How it showed.** A cluster was recovered from a disk that had lost both its log and the table with its membership. The old majority returned, reached the new cluster, and sold its slots again.

**Cause.** Such a seed was given a random root, so it was nobody's successor.

**Fix.** It has a reserved root, which stands for any. The preview of `recover` says so.

**Test.** The case above, which was an expected failure.

**Cost.** Such a cluster also halts an unrelated one, if it answers at a member's address. `recover --resume` lifts that.
A tester showed that this holds both ways: such a cluster is itself halted by any cluster that was made from a later seed and answers at a member's address. It cannot tell that from a restore of its own backup.
