# Commits waited for a catch-up that was throttled

**How it showed.** Two followers returned from 10 s away at 40,000 writes/s, and the other two were killed. Writes stopped for 5.6 s, while each of the
first two got half of `--background-rate`.

**Cause.** The throttle protects writes from background I/O. It was lifted only for a cluster made from a seed, although writes also wait for a voter that is
behind, and for a new leader that replays its log. Nor did lifting it end a wait that had begun.

**Fix.** Every member [lifts it in all three cases](../decisions/085-readiness-and-stopping.md), and a wait for the throttle ends within 20 ms of that.

**Tests.** `catch_up_is_not_throttled_while_commits_wait_for_it`, `a_suspension_ends_a_wait_that_has_begun`, and the simulator's
`catch_up_is_urgent_on_every_node_just_while_commits_wait_for_it`.

**Cost.** Backups and watchers share that throttle, so they too run at full speed meanwhile.
