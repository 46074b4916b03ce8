# A vouch covers only the members that the node meets until it has met a majority

## The problem

B is away while C reboots and is vouched for. A and C sell a slot, A fails, and C is restored with its memory to before the sale. C notices lost time only against a clock that it has seen before, and it has never seen B's.
So B and C sold the slot again. A node that is confirmed by catching up has no such gap, since it has met more than a majority.

## The options

| Option | Result |
|---|---|
| Any process that has had a leader needs a third member's word for a voter that is new to it | [Tried earlier](../runs/what-nothing-can-detect.md). Six scenarios without a restore raised a false alarm |
| A vouched node becomes unconfirmed whenever it meets a new member | Not built. If that member then turned out to be an old copy, a serving majority would need the operator again |
| A vouched node that has had a leader ignores a new member until one that it knows has shown that no time is lost. After 3 s without that, it counts as rebooted | Chosen. It is the second opinion that long drift already needs, and touches no other node |

## Cost, and what is left

If the only members that the node knows are down just when the absent one first returns, the operator must vouch again. The simulator met that in one scenario of 42, in which its last stage switches that member off at once.
Its check of false alarms now accepts this restart on a machine that was vouched for. A scenario of its own requires that an ordinary return causes no restart and no election.

The first version let a vouch cover every member until the node had a leader, and called an image from before that undetectable. That was wrong: an operator vouches for a node that has met a majority and waits for one more, so the node already knows a clock.
The vouch now closes once a majority has been met (the mutant `VouchLastsUntilLeader`). Only an image of a node that was vouched for before that is missed. It sees the same if the other member simply answers first.

The model of copies has the search `Restore`, and both it and the simulator catch the mutant `VouchCoversLateMembers`.

## The restored relaxed leader is an open bug

A relaxed leader acknowledges a write at index 10, and a power cut takes it from every follower. The leader is restored with its memory, and appends another write there. It wins the election in doubt, and revision 10 names two writes.

In the twin run nobody is restored. The leader appends that second write first, the followers count its commit and tell the client, and they then lose it in the power cut. The leader has heard no acknowledgement in either run, and the followers boot on the same disks.
The first run needs the entry dropped, and in the second it is the last copy of an acknowledged write. `a_relaxed_leader_keeps_a_write_that_only_its_followers_knew_to_be_committed` runs the twin.

| Attempt to refute it | Why it fails |
|---|---|
| Compare monotonic clocks | The followers have rebooted, and their processes are younger than the leader's last comparison |
| Compare times of day | The twin may have had its clock set, or its machine suspended |
| Let only the leader acknowledge, so that it knows which entries nobody was told of | That costs a hop for every forwarded write, and a restart of the restored process forgets that knowledge |
| Propose the tail again, under new revisions | In the twin, a client holds revision 10 for that write |
| Drop whatever only its author holds, and report it as lost | It is safe, and relaxed mode's bound allows it. But it loses acknowledged writes in plain power cuts, to guard against a restore that the manual advises against |

The last of these keeps every promise and needs no operator, and keeping the entry breaks one. So this is a choice that was left open, and belongs in the known issues.
The fourth is no worse: `possible_loss` would cover revision 10, and a recovery already gives such a write a new revision. Neither has been built.
