# The longest log held up four sound nodes

This is open.

**Found by** A tester of the new safety rules.

**How it showed** Five nodes lost power while the leader had unacknowledged entries. It booted, and its disk then hung, or refused every write. No write succeeded in 45 s, until that node was stopped. Version 0.1 served after 11 s.

**Cause** By [decision 200](../decisions/200-evidence-makes-a-node-wait.md), rebooted voters wait without limit while a longer log answers. They cannot tell its entries from ones that two rolled-back disks have lost.

**Fix** None yet. The wait stays, because the limit that it replaced lost acknowledged writes. [Copying the longer tail](../decisions/250-a-log-grows-without-a-leader.md) ended the wait after 3.1 s, but lost writes elsewhere.

**Test** `longest-log-hangs` and `longest-log-has-no-room`, which are expected to fail.
