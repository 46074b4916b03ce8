# A hidden quota raised no alarm

**Fixed by [one account of the last room](../decisions/660-one-account-of-the-last-room.md).** A refused write starts a trial that measures the quota. `hidden-quota-refuses-puts` was seen to fail first. The rest of this page describes earlier attempts.

The fix of b4a358d9 was undone. A tester showed that the node kept its whole ballast and took no delete, which it had done before.

**Found by** A review of the manual's limits.

**How it showed** A node's writes failed for lack of space while `statvfs` showed plenty. It raised no `NOSPACE` alarm, and named no amount.

**Cause** Only `statvfs` counted.

**Fix** While its trial write is refused for lack of space, a node counts its disk as full.

**Test** Only the case `hidden-quota-raises-the-alarm`, which was seen to fail first. It injects the errors, and uses no real quota.

**Cost** None.

**Open at that time** No reserve lies before such a quota, so deletes stop too. That needs `quotactl_fd`, and a kernel with quotas to test it. On a Btrfs that another program had filled, deletes, a restart and the ballast all worked before this fix too (`full-btrfs`). ZFS and volumes with snapshots are untried.

**A second look** To raise the alarm only once the ballast is gone should pass the case and keep the deletes. But puts would still have used up the ballast and stopped the node, so that is only a warning, and we did not build it.
A fix has to measure the quota beforehand. To probe it by allocating the reserve would itself make the log's writes fail.
