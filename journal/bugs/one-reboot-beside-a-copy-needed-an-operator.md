# One reboot while an old copy caught up needed an operator

**Cases.** `one_reboot_while_an_old_copy_catches_up_needs_no_operator`.

**How it showed.** Of three voters, one was found to be a copy, and was catching up as a learner. Another rebooted. The cluster waited for `recover --adopt`, and asked for a node that was running.

**Cause.** A copy that holds no more than the candidate counts as asked. But it forgot whose copy it was as soon as it was admitted.

**Fix.** It remembers that until the old voter has been removed.

**Tests.** That scenario, which was an expected failure until now.

**Cost.** The identity record has a new field.
