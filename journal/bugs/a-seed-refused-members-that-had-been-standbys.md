# A seed refused the members that had once been standbys

## How it showed

The runbook admits the members as standbys before a move. In [an attack](../runs/attack-on-standby-keys-and-top.md), they were removed again after the move back. A later restore or recovery on the same machines then never finished.
`init` said "no answer from n2, n3", and only the seed's log said why.

## The cause

A removed standby [may claim no address](../decisions/600-a-standbys-key-keeps-its-name.md) unless it is a member, and a seed's only member is the seed. The remedy was to admit them again, which needs the cluster that they were to found.

## The fix

While a node knows no leader, a removed standby may give the address that `--initial-cluster` has for its name. Only a leader gives a vacant seat away, so that stays closed to it.
The first fix did not ask for a leader. It let a promoted voter, once removed as a member and as a standby, take a vacant seat at its old address.

## The tests

`promotion-with-certificates` failed at its `init`. `a_removed_standby_may_found_a_cluster_with_a_seed_and_take_no_later_seat` has both limits.

## The cost

A seed trusts such a key as it trusts a former member's, under the name and at the address that the operator has listed.
