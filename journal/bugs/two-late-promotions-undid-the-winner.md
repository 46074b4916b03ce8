# A late planned promotion made the winner halt, or replaced it

## How it showed

[An attack](../runs/attack-on-promotion.md) found both on paper, and the simulator now shows them.

1. A planned run looks at three standbys, and stalls. The region is lost, and a run that forces two of them claims the archive. The planned run then takes its pledges, and lets those two take a last entry from the third.
   That successor serves, and **would halt** for the claim, with whatever it had sold.
2. Two planned runs share no standby. A standby of the loser lacks the last entry, has the winner as its source, and passes on the order to hand over. The winner obeyed.

## The causes

1. A ballot is the latest clock among a run's standbys, so the run that looks first can have the higher one. A forced successor always counts as later than a planned one, whatever the ballots. The simulated standbys all had one clock.
2. The order did not say which cluster it was to end. The earlier fix had the standby check that, by the cluster of its state, which is not always the cluster that it passes calls to.

## The fixes

1. A planned run chooses no successor if any of its standbys has been told that a forced run starts afresh. All standbys of a forced run save that before it claims or begins, and a rival must name half of them.
   A standby forgets it once it is pledged against another cluster.
2. The change names its predecessor, and the leader refuses any other. That replaces the standby's check of this order.

## The tests

`a_slow_planned_run_lifts_no_hold_of_a_forced_one` catches the mutant `LiftHoldsOfForcedRun`, and `the_winner_refuses_the_late_order_of_a_loser` catches `HandOverForAnyPredecessor`. Each mutant is the former code.
The random races now run 3,000 more seeds, with clocks that differ. The model has no halts and no standby that follows a successor, and is unchanged.

## The cost

If the old cluster returns after a forced run has started afresh, no planned run can use those standbys until they are emptied.
