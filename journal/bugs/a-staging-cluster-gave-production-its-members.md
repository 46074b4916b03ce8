# A staging cluster gave production its members

Most of the rules below have been replaced: [a disk keeps its id only at its own address](../decisions/071-an-id-is-bound-to-its-address.md). That closed the open cases, except for clones at the same addresses and `sole-voter-restored`.

**Cases.** `staging-newcomer-*`, `staging-takes-empty-disk`, `staging-volume-*` and `witness-knows-of-a-move*`.

**Found by** a tester of the core. A tester of the first fix found that it took proxies for moves, and missed the volume of a node that had been copied while it ran, or had been down since.
A tester of the second fix found that it ignored a real witness, and a leader that had been a learner. A third found the same for a witness whose disk had been replaced. Those parts were undone.

**How it showed.** Copies of A, B and C were adopted, and ran at other addresses. That cluster added S, and removed C and E. S called D while D had no leader. D and B then counted as a majority, and sold a slot twice.
S also captured D's empty replacement disk. And when A booted on its copy's volume, the four sound members took up that membership, or gave up their ids on its word.

**Cause.** Adopted copies keep the ids of the cluster and the disks. A copy that calls is refused for its address, but S has no original, and a volume has no address. A node also took a membership from a disk before it checked whether it could expose it.

**Fix.** The membership now records each member that answers at another address than its seat's, if the leader dials every member directly. So a staging cluster marks itself. A node that does not know of such a move ignores that status, unless it is from a member's name, and not from an old copy.
No node takes a membership from a disk that it can expose, and a node that has a leader takes one only from that leader or its own log. A strict sole voter that has just booted believes a former member which shows that its cluster has gone on.

**Tests.** In the simulator's `staging.rs`, with the mutants `BelieveUnknownMove`, `LearnFromOldCopy`, `BelieveBesideLeader` and `IgnoreOutsidersTestimony`. They alter real statuses, since no simulated machine can be in two clusters. The model has no addresses. The last corrections have unit tests in `trust.rs`.

**Cost.** A move writes one membership entry. A node that is cut off from its leader learns a membership from the others only once it has given that leader up. A node that has missed both a move and a change of members believes no new member until its command line has the new address, and logs that.
A removed member that lies can make a sole voter give up its id in the 1.5 s after a reboot, in which it could already give it a false membership.
So can an honest one that was left running, if the operator has adopted an older copy of that voter's disk (`sole-voter-restored`, which is expected to fail).

## What is still open

A volume cannot be exposed if its original has got no further, or if staging has replaced that disk. It remembers the staging copies of B and C further along than the originals, so those give up their ids. We tried to ignore such a status beside a live leader. That also ignored a real witness which knew of a move,
and a slot was sold twice, so we undid it. `staging-volume-down-3`, `-down-5` and `-live-3-idle` are expected to fail.

This fix has caused one wait. A member that dials directly takes a seat with a proxy's address for a move. An empty disk then joins only on the word of a member on its command line, and logs the addresses that it lacks.
We kept the rule, because without it a staging cluster can capture that disk. `proxies-empty-disk` is expected to fail.

## What no rule can fix

A staging cluster that has replaced all its copies, runs behind proxies, or has run at production's addresses in another network, shows no move. Its new member, or its copy of a voter that nobody can expose, says just what a real one would to a node that was away,
and [that node must believe a real one](../../docs/design.md#invariants). `a_node_without_a_leader_believes_no_staging_cluster_that_shows_no_move` is expected to fail.

A cluster of one that is called by its own copy's cluster stops serving (`staging-of-one`, also expected to fail). It sees what it would if its disk had really been moved, and it had been started by mistake. To ignore the call would then sell slots twice.
A relaxed sole voter believes no former member, whose word may be about entries that the cluster has since lost (`a_relaxed_sole_voter_that_boots_on_a_copy_believes_a_former_member`).
