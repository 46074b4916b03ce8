# `Status` named two leaders of one term

**Found by** a reviewer who tried the leads of version 0.1: `status-names-two-leaders-of-one-term`.

**How it showed.** A follower whose log hung gave the new leader with the old term.

**Cause.** It reports only a term that it has saved, so that the term never goes back. But it named its present leader.

**Fix.** `Status` names no leader while the term is being saved.

**Test.** `a_follower_whose_log_hangs_names_no_second_leader_of_its_term`, and the case above, which fails without the fix.
