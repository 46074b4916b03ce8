# A witness in a repeated term keeps its data, but does not halt

**This is open,** and no fix has been tried.

**Case.** `witness-in-repeated-term-halts`, which is expected to fail.

**Found by** a tester of other fixes.

**How it shows.** Two disks of five are rolled back. The others lead E's last term a second time, and take 67,000 writes. E returns with the only copies of earlier sales.
It keeps them, and is not ready. But in most runs it does not halt, so no alarm names the loss, and its status says to check the links.

**Likely cause.** A status shows a fork only while the leader has the hash of that entry in memory, which it has for 65,536 entries. The first entries of a term are compared only for a node that is behind the leader's log.
