# A leader sent a short value that its memory had corrupted

**Found by** a tester of the core. Version 0.1 has it too.

**How it showed** A follower was stopped, and missed a put of a short value. Seconds later, a bit of that value flipped in the leader's memory. The follower returned, served the wrong value to linearizable reads, and then halted (`follower-serves-its-leaders-corrupt-short-value`).
If it was the last entry, the leader halted too (`leader-resends-a-corrupt-short-value`). In relaxed mode, both set their data aside.

**Cause** A short value has no hash of its own. Only the entry's hash covers it, and neither the sender nor the receiver checked that. The follower then logged the bytes under a sound checksum.

**Fix** Before a node sends an entry that has been in its memory since the last tick, it checks the entry's hash and its long values. It evicts one that fails, and so sends the log's copy.

**Options that lost** The receiver could check each entry against the next one's link, but an append's last entry has no next one. Checking every send would hash each entry four more times.

**Tests** The three cases, and `a_leader_does_not_send_an_entry_that_its_memory_has_corrupted`, which fails without the check.

**Cost** Entries for a follower that lags are hashed once more.

**What is left** A flip before the first tick, or before the log has written the entry, is in a write that is under way. That is still a known issue.

**The case** A leader that is asked for that row stops with a panic, as the runbook says. The rig fails any case with a panic, so these three excuse that one message. They fail without the fix.
