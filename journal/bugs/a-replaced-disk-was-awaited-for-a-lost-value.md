# A rebuild waits for the very disk that it is replacing

**This bug is open.** A fix was tried, and undone because it lost data.

**Cases** `rebuild-past-lost-value`, which is expected to fail.

**How it showed** One of three disks was replaced while one value was corrupt on both others. The new disk did not catch up until that key was overwritten.

**Cause** A value is lost only once every member has answered. The old disk stays a member until its successor has caught up, and can never answer.

**The fix that was undone** A member that answered at its address with another disk counted as having no copy. But a volume that is not mounted looks the same.
The others then answered `DATA_LOSS` for a value that still existed. If their slots were damaged, they recorded it as lost, and the volume's node later replaced its good copy with theirs.
Letting that node keep its file only narrowed the loss: nothing shows that a value which is alone in its file is of the same history.

**Not tried** Letting the transfer go on without the value, while it is not yet called lost.

**Tests** `last-copy-on-unmounted-volume` fails with that fix, and passes without it.
