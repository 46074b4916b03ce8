# The longest log held up four sound nodes

**Found by** A tester of the new safety rules.

**How it showed** Five nodes lost power while the leader had unacknowledged entries. It booted, and its disk then hung, or refused every write. No write succeeded in 45 s, until that node was stopped. Version 0.1 served after 11 s.

**Cause** By [decision 200](../decisions/200-evidence-makes-a-node-wait.md), rebooted voters wait without limit while a longer log answers. They cannot tell its entries from ones that two rolled-back disks have lost.

**Fix** The others [copy the longer tail](../decisions/250-a-log-grows-without-a-leader.md), and then elect one of themselves. They still wait if that tail cannot be read, or if all their logs end in entries that the longest lacks.

**Test** `rebooted_voters_serve_although_the_disk_with_the_longest_log_hangs`, which fails with the mutant `NeverExtend`. The first cases were `longest-log-hangs` and `longest-log-has-no-room`.

**Cost** A rebooted node reads up to 4 MiB of its log at once. There are two new messages, which go only to nodes with the new program.
