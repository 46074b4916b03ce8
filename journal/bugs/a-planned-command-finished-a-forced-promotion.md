# `promote` without `--accept-loss` halted a live cluster, and lost its sales

**Found by** a tester of standbys and promotion.

## How it showed

A forced run was killed once one standby of three had joined. The old region returned and sold 30 slots. The planned command finished the forced successor, which halted the old cluster.

## The cause

A run that found a successor finished it, and looked neither at its own flag nor at the old cluster.

## The fix

One gate stands before every step towards a forced successor that does not serve, and an assertion behind it: see [decision 740](../decisions/740-a-promotion-is-one-state-machine.md). The refusal names the standby to leave out. That voter no longer stops a planned successor that dials it, and feeds no standby.

## The tests

The mutants `FinishWithoutConsent`, `BeginBesideLeader` and `AnnounceUnservedSuccessor`, `a_forced_successor_of_one_voter_is_left_behind_if_the_region_returns`, and the case `regions-planned-command-finishes-a-forced-one`.

## The cost

None.
