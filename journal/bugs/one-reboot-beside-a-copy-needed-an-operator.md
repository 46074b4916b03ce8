# One reboot while an old copy caught up needed an operator

**This fix has been undone,** because to count a copy as asked [lost writes](a-damaged-tail-excused-a-rollback.md). The voter that has rebooted may have been rolled back too, and no node can tell.
The cluster waits and says why, as `one_reboot_while_an_old_copy_catches_up_asks_to_be_adopted` shows.

**How it showed.** Of three voters, one was found to be a copy, and was catching up as a learner. Another rebooted. The cluster waited for `recover --adopt`, and asked for a node that was running.

**Cause.** A copy that holds no more than the candidate counts as asked. But it forgot whose copy it was as soon as it was admitted.

**Fix.** It remembers that until the old voter has been removed.
