# The openraft gate waited for a log that was in doubt

**Found by** a tester of [the gate](../decisions/287-a-gate-for-openrafts-network.md) (`openraft-damaged-log-is-the-longest`).

**How it showed** Three members lost power, and the longest log had a damaged end. All three were up, and nobody campaigned.

**Cause** The other two took that log as their bound, and its member could not be elected while it was in doubt.

**Fix** A member in doubt testifies to no log.

**Undone** That let an old disk beside a damaged log lose a committed entry. [The members wait again](../decisions/390-the-adapters-sit-out-a-lease.md), and say that they need a vouch (`rebooted_members_wait_for_a_longer_log_that_is_in_doubt_until_they_are_vouched_for`).

## What that tester found besides

[The original of a moved member was believed](the-adapters-believed-the-original-of-a-move.md), and [a leader that removes itself was not asked](old-disks-got-past-the-openraft-gate.md).
