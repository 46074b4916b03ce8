# A removal was acknowledged before the other members had saved it

**Found by** a tester of the core: `power-cut-after-a-removal` and `crash-after-a-removal`. Version 0.1 has it too.

**How it showed.** On slow disks, the members crashed just after `MemberRemove` had succeeded. They then waited for the removed node. Nothing was lost.

**Cause.** The reply waited until a majority had adopted the change, but counted memberships that were only in memory.

**Fix.** A node counts its own membership once that is saved, and sends no status meanwhile. If its log hangs it sends one all the same, which says so and is not counted: the others may need its word that the change has committed.
Showing the old membership instead would have made a sole voter take the removed member for a sign of its own rollback. A status has no room for a new field while version 0.1 must read it.

**Test.** `an_acknowledged_removal_outlasts_a_power_cut`, which fails with the mutant `ShowUnsavedMembership`.

Its tester got past it with a retry, which was told "member not found" at once. That now waits too (`a_member_is_not_found_only_once_a_majority_has_saved_that`).

**Cost.** A change of members takes one more save. On slow disks, removing the leader through a follower now ends as `UNKNOWN`, although it happens: `a-leader-is-removed-beside-slow-disks`. That is open.
