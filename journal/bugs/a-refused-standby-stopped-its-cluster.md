# Anybody could stop a cluster through a standby that it refused

**Found by** a tester of standbys and promotion.

## How it showed

Users were turned on before a standby was admitted. `promote --accept-loss` needed no login there, and its successor halted the members.

## The cause

The standby never got the entry that turns users on, and took a cluster that refused it every second for a lost one.

## The fix

A refusal to admit it is a sign of life. The standby itself then takes no order. From its first order on it also dials every member, since one that a refused standby feeds hears no refusal of its own.

## The tests

The mutants `TakeRefusalForLoss` and `AskOnlyListedSources`, `a_standby_that_its_cluster_refuses_is_not_forced_and_nor_is_one_that_it_feeds`, and the case `regions-refused-standby-stops-its-cluster`.

## The cost

A surviving member that refuses a standby must be stopped before that standby can be forced.
