# 287. A gate for openraft's network

**Problem.** [Under openraft, one old disk lost a committed entry](../bugs/an-adapter-voted-on-an-old-disk.md), and [no store can prevent that](240-unconfirmed-members-under-raft-rs.md).

| Option | Why it won or lost |
|---|---|
| Share the raft-rs rule: tag the answers, and want one voter more | Not built. It uses spare fields of raft-rs's messages and resets a leader's progress, and openraft offers neither |
| **The rebooted member asks the others, and admits only requests within their bound** | Chosen. Only the rebooted member decides, so nothing in openraft's counting changes |

The member needs either every voter of the newest membership that anyone knows, or a commit that a leader has made without it since it started. The second way serves when a voter is down, or when the disk knows only members that are gone.
Waiting for all voters makes a recount unnecessary, since the candidate that holds a forgotten vote is among them.

**What went wrong on the way.** Each of these stopped a cluster, and none lost an entry.

- The bound included the learners' logs. A learner can be ahead of its sole voter, and cannot be elected.
- A new member that rebooted before its first entry knew nobody to ask. It now asks whoever calls it.
- The bound included the floor of a member in doubt. Three rebooted members with one damaged tail then waited, which `library-members-openraft` forbids. So one old disk beside one damaged log is not covered.

**Checks.** The last version passed 560 random histories with 655 rollbacks to a founder's first disk. Each of those comes while the cluster is at rest, so they mostly check that it serves again.
It has been through no model. A tester then found [a hang and a gap](../bugs/the-openraft-gate-waited-for-a-log-in-doubt.md).

**Cost.** A host must change, so one that was written for version 0.1 keeps the bug. If a majority reboots while a voter is gone, the cluster waits for `Gate::vouch_for_disk`.

**Since then,** [the gate is required, and covers a sole voter's disk and one beside a damaged log](390-the-adapters-sit-out-a-lease.md).

## A raft-rs disk from before any learner

That disk is exactly the disk of a cluster that never grew, and its member hears nobody. So the only possible rule is that a rebooted member without any other waits for `Settings::vouch_for_disk`.
That was built, in two lines of `may_campaign`. `raft-rs-old-disk-from-before-any-learner` then passed, and 6 of the adapter's 56 tests failed, among them the random histories. Every cluster of one would need an operator after each reboot, so it was left out.
