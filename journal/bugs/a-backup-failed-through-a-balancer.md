# A backup failed through a load balancer

**Cases** `backup-through-a-balancer`, `backups-through-any-balancer`.

**How it showed** Through a balancer that chooses a node for each call, `backup` failed in every run with "it has given up its checkpoint, or has restarted".

**Cause** The command took one address for one node. It makes many calls, and only one node has its checkpoint.

**Fix** Each request names its node. Any other node says so and does nothing, and the command asks again, on a new connection after 16 misses. It also asks each endpoint for 16 statuses, so that it can choose among the nodes behind it.
[The decision](../decisions/076-safe-settings-and-tools.md) has the alternatives.

**Tests** The two cases.

**Cost** Through a balancer with five nodes, each request takes about five round trips.

## A balancer of connections

**Case** `backups-through-a-tcp-balancer`.

**How it showed** One node of three was cut off from the others, and the balancer still passed connections to it. One backup in three failed with "no node is ready", and advised `--local`.

**Cause** All 16 statuses were asked for on one connection, so the command saw one node.

**Fix** Each has a connection of its own, and the copy goes on over the one that reached the chosen node.

**Cost** A backup opens 16 connections to each endpoint.
