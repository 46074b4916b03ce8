# A removal was acknowledged before the other members had saved it

**Found by** a tester of the core: `power-cut-after-a-removal` and `crash-after-a-removal`. Version 0.1 has it too.

**How it showed.** On slow disks, the members crashed just after `MemberRemove` had succeeded. They then waited for the removed node. Nothing was lost.

**Cause.** The reply waited until a majority had adopted the change, but counted memberships that were only in memory.

**Fix.** A node counts its own membership once that is saved, and sends no status meanwhile. If its log hangs it sends one all the same, which says so and is not counted: the others may need its word that the change has committed.
Showing the old membership instead would have made a sole voter take the removed member for a sign of its own rollback. A status has no room for a new field while version 0.1 must read it.

**Test.** `an_acknowledged_removal_outlasts_a_power_cut`, which fails with the mutant `ShowUnsavedMembership`.

Its tester got past it with a retry, which was told "member not found" at once. That now waits too (`a_member_is_not_found_only_once_a_majority_has_saved_that`).

**Cost.** A change of members takes one more save.

## The follower gave up on a leader that had removed itself

**How it showed.** After that fix, removing the leader through a follower on slow disks ended as `UNKNOWN`, although it happened: `a-leader-is-removed-beside-slow-disks`.

**Cause.** The leader steps down at the commit, and now answers a save later. The follower awaited a former leader for only one election timeout.

**Fix.** Once the recipient of a removal is no longer a member, the follower awaits it until the call's deadline, or until the connection breaks. Other calls are given up as soon as before.

**Tests.** That case, which was seen to fail first, and `a_leader_that_has_removed_itself_is_awaited_until_the_deadline`.

**Cost.** If such a leader hangs just then, its removal ends as `UNKNOWN` after 5 s instead of 0.3 s.
