# The scrub falls behind its rate under load

**Cases** `tidemark-faults run --seed 75111 --runs 1 --rate 40000 --api extended --scenario rot-everywhere`, by chance. That run had seven more scenarios.

**Found by** [the outside check](../runs/outside-check-291e7290.md).

**How it showed** A node had about 1.1 GB of state and `--scrub-rate` at 25 MB/s, so a pass should take 45 s. After 90 s it had not reached a damaged file, and the scenario failed. The file was repaired 10 s later, once the load had stopped.
The cluster served 33,000 writes/s meanwhile. In the strict run, the last damage was found after 62 s of a pass.

**Cause** This is from reading the code, and the scrub's rate was not traced. While the log is busy, the scheduler gives the scrub more than its floor of 2 MiB/s only in its member's turn, and only while commits are quick.
Five other classes raise their floors as they fall behind, and the scrub does not. So nothing enforces the pass of 12 hours, for which 2 TB need 46 MB/s.

**Fix** A scrub that is over 2.5 s late tells the scheduler to allow twice its rate, until it is less late. So it still takes turns where those suffice, and yields to a short surge. Under lasting load the writes now bear its whole rate.

**Tests** `a_pass_keeps_its_time_although_the_scheduler_gives_only_the_least`, and `a_class_gets_its_least_rate_out_of_turn_and_on_a_slow_disk`. The scenario is unchanged.
