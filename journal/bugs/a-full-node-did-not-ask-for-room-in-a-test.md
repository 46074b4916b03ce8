# A full node did not ask for room, in a test

**Found by** A run of `make test`, just after [the shortcut of returns](a-return-missed-changed-rows.md) was deleted.

**How it showed** `a_full_node_keeps_the_only_sound_state` gave up waiting for its node to log `more bytes`. It then failed in 2 of 40 runs. In the logs that were read, the donor had met its damage and declined.

**Cause** The test was wrong. By reading, a node asks for room before it reaches any code of that change. The test flips a bit in each of the donors' tables, and assumes that nothing reads those before the node has a summary.
But a summary takes a snapshot and reads its progress, and a snapshot can start a compaction. If both donors meet their damage that way, the node never learns how much room it needs. The error named the whole first block of a table, which is what a compaction reads first.

**Fix** The test flips the bits once the node has asked for room. To that node, damage that nobody has read is the same as none. With one more write after the flips instead, it had still failed in 2 of 120 runs.
