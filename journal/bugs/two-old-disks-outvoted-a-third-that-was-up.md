# Two old disks lost a write although its third holder was up

**Case.** The simulator's `two_rolled_back_disks_lose_no_write_while_its_third_holder_is_up`.

**How it showed.** The power failed, and two of a write's three holders booted on older snapshots. All five nodes returned, and four of them elected a leader without the write.

**Cause.** The third holder had not yet saved what it had witnessed, so it could expose neither. Nobody looked at its longer log.

**Fix.** A candidate that needs unconfirmed voters first gives a voter that answers with a longer log about 10 s to win. A first version waited for ever, and a reviewer stopped
a connected quorum with it (`a_longer_log_that_cannot_win_holds_up_an_election_only_for_a_while`).

**Tests.** That scenario, and the model's `two_old_disks_lose_no_write_while_every_node_answers`. Both fail with the mutant `IgnoreLongerVoter`.

**Cost.** After a power cut, an election can need another try. It takes 10 s longer if the voter with the longest log reaches the best other candidate, and too few of the rest.

## A slow third

**Found by** a tester of this fix (`two-old-disks-slow-holder`). The wait did not apply to a voter whose log seemed stuck. On a slow disk, saving its own vote was enough for that, so the others won after 2 s.
The exception is gone, since the wait is bounded anyway. The simulator's `two_rolled_back_disks_lose_no_write_while_its_third_holder_is_slow` fails with it.

That tester also found that the 10 s began again whenever voters were slow to save their votes, so that four connected nodes never elected a leader (`longer-log-stops-slow-quorum`).
The count now only pauses (`a_longer_log_that_cannot_win_holds_up_slow_voters_only_for_a_while`).

## A third that cannot win

**Found by** a tester of the known bugs: `old-disks-outvote-a-hung-holder` and `old-disks-outvote-a-half-cut-holder`. The holder answered, but its log hung or it reached too few. After the 10 s, the others sold its slots again.

**Fix.** The bound is gone, as it always was in the model. After 5 s the waiting nodes name the holder, and say that stopping it lets them go on. [Decision 200](../decisions/200-evidence-makes-a-node-wait.md) has the cost.

**Tests.** `two_rolled_back_disks_lose_no_write_however_long_the_log_of_its_third_holder_hangs`, and `a_longer_log_that_cannot_win_is_named_and_holds_up_an_election_until_it_is_stopped`, which replaces the test of the bound.
