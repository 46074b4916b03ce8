# A hung original woke with its lease, and sold again beside its adopted copy

**Found by** a tester of disks and the operator's procedures.

**How it showed** C's disk hung. Its volume was attached elsewhere and adopted, waited five minutes, and sold a slot with A. The first disk then woke, and sold it again with B.

**Cause** The lease was read only at a start, so a running process stayed confirmed for ever. A pause or a partition in place of the hang did the same in the simulator.

**Fix** [The lease is renewed](../decisions/700-one-copy-of-a-disk-counts.md#the-lease) only while the log works and a majority answers. After five minutes without that, the node starts again as after a reboot.

**Tests** `hung-original-wakes-beside-its-adopted-copy`, and the four scenarios in the simulator's `twins` whose names end in `counts_as_rebooted`.

**Cost** After five minutes without a majority, a bare majority needs `tidemark vouch`.
