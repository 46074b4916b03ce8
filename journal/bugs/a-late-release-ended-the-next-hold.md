# A late `Unlock` or `Resign` ended its client's next hold

**Cases** `cancelled-unlock-frees-the-next-hold`, `cancelled-resign-ends-the-next-win`, `cancelled-resign-at-a-standby-ends-the-next-win`

**Found by** a tester of the clients, and a tester of locks.

**How it showed** Ada's `Unlock` timed out at a follower that was cut off. She locked again at the leader. The follower returned and sent the `Unlock`, and Ben won beside her.

**Cause** `Unlock` was a plain delete, and `Resign` compared only the `create_revision`, which a second win with the same key keeps. Both outlived their clients, since a task's requests had no deadline and no cancellation.
The same let a cancelled `LeaseRevoke` or grant of a role land after its retry.

**Fix** [A call reads its key, asks its client, and writes only at that `mod_revision`](../decisions/780-a-lock-writes-only-what-it-has-read.md). The writes of every method now carry their client's deadline and cancellation, also at a standby.
A request whose cancellation has been read with it, as after a pause, is dropped.

**Tests** `a_late_write_neither_ends_a_hold_nor_takes_the_lock_for_nobody` in the simulator, with the mutants `ChangeByCreateRevision` and `ChangeUnasked`. `no_write_lands_that_was_given_up_at_a_member_or_a_standby_that_is_cut_off` covers every writing method.

**Cost** A release takes a linearizable read and a round trip to its client more. One whose client hangs up at once releases nothing.
