# Held standbys did not see a live cluster, and nothing lifted their holds

**Found by** a tester of standbys and promotion, and by a tester of the journal's open leads.

## How it showed

A forced run was killed after its pledges, and the old region returned. Once its logs had moved on, or the standbys had restarted, a planned run never got further. A forced one was not refused, and halted the live cluster.

## The cause

The check for a live cluster asked whether the standby follows a leader, which a held one cannot. And the order that lifts a hold came after checks that the hold makes fail.

## The fix

A standby notes every sign of its cluster, also on a link that it then closes. A run lifts holds before those checks, and so does a forced run that is refused. A successor that serves lifts them too. See [decision 740](../decisions/740-a-promotion-is-one-state-machine.md).

## The tests

The mutants `HearOnlyWhileFollowing` and `KeepHoldsOfForcedRun`, `a_forced_run_that_is_refused_lifts_the_holds_of_an_earlier_one`, and the cases `regions-held-standbys-*` and `promotion-held-standbys-stay-held-after-a-restart`.

## The cost

A forced promotion begins no sooner than 3 s after the loss or after a standby has started, and up to 20 s if the old members are silent.
