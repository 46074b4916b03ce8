# 240. Under raft-rs, no quorum rests on one rebooted disk

**Problem.** [One rolled-back disk made two members apply different entries at one index.](../bugs/an-adapter-voted-on-an-old-disk.md) After a reboot, nothing on that machine shows the rollback.

| Option | Why it won or lost |
|---|---|
| Every reboot puts the member in doubt | After a power cut on all machines, nobody could vote |
| The rebooted member asks its peers, and takes their longest log as its floor | It asks the members that it remembers, which may be gone. Peers of version 0.1 never answer. Nobody may be able to reach that floor |
| **The member tags its answers, and whoever counts them wants one voter more** | Chosen. The candidate or leader knows the membership, and version 0.1 ignores the tag |

Only the last was built. It is the server's rule, outside raft-rs: `unconfirmed.rs` holds answers back until they may count.

**A wrong guess.** At first only a heartbeat confirmed a member. Three tests then found no leader, because they cut off the first one before its first heartbeat. A voter of the first election is now confirmed by the first entry.

**Cost.** With one of three members down, a reboot of another stops the cluster until the first is back, or the operator uses `Settings::vouch_for_disk`. A reboot costs one more save of the vote.
Version 0.1 refuses the record of an unconfirmed member as undecodable.

**What it does not cover.** Two old disks at once. [At first](../bugs/an-emptied-member-passed-for-a-founder.md), an emptied member beside one that had never started. A candidate or leader of version 0.1.
It has been through no model, and a tester found [four holes](../bugs/one-old-disk-got-past-the-adapters-gate.md) in it. The adapter's random histories roll no disk back.
One run of 150 other histories, with three fixed voters and one disk that went back at random, lost nothing. That test was not kept, since a forked `FaultDisk` may repeat its nonce, and so its tag.

**openraft.** The rule needs to know who has voted, and a store never learns that. Take B and C, rebooted. If A is down and B is old, C's election must fail. If A is up and nothing is old, it must succeed.
The stores of B and C get the same calls in both runs. So no store can do this: the adapter would have to wrap the host's network, and every host would have to change. That was not built.
