# A successor handed over to itself, and the first fix broke moves between releases

**Found by** a tester of the journal's open leads, and then by a tester of upgrades.

## How it showed

With one slow standby, three of six plain moves ended with a successor whose last entry named itself, and nothing served. After [the first fix](two-late-promotions-undid-the-winner.md), no move finished while the members, the standbys and the command had different releases.

## The cause

An order to hand over waited at a standby, and went to whichever cluster that linked to next. The first fix named the cluster, but changed the bytes of the change and of the order without a new version.

## The fix

Both have their old bytes again. A standby's call carries the id of its cluster in a field that earlier releases ignore, for every change of the members or the leader. Each source checks it, and a standby ends such calls that wait when its own cluster is replaced. It also checks the ballot of every order.

## The tests

The mutants `RelayToAnyCluster` and `HandOverForAnyPredecessor`, `the_file_and_the_orders_of_cluster_version_12_are_still_read_and_written`, and the cases `promotion-successor-hands-over-to-itself`, `promotion-waiting-order-of-a-loser` and `move-between-releases-*`.

## The cost

A change of the members through a standby that lags behind a move is refused, and can be tried again.
