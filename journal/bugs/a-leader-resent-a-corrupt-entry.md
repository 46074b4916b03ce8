# A leader sent an entry again and again that its memory had corrupted

**Found by** the tester of [the checks of long values](values-in-memory-were-not-checked.md).

**How it showed** A bit flipped in a long value that a leader had yet to send to one follower. That follower refused it for ever (`leader-resends-a-corrupt-entry`), and writes stopped if they needed it (`corrupt-entry-in-memory-stops-a-majority`).

**Cause** Only the receiver checked the entry, and its only answer is to close the connection.

**Fix** A node checks the first 8 MiB of entries that it sends on each connection. After a refusal, the corrupt entry is among them. The node then restarts in place, and so reads the entry from its log.

**Options that lost** Checking every send would hash each value four more times. Evicting the entry in the replica would save the restart, but cannot help while the log has yet to write it. We built neither.

**Tests** Both cases, and `a_new_connection_reports_an_entry_that_the_memory_has_corrupted`, which waited in vain without the check.

**Cost** One restart and one election for such a fault. If the log has the corrupt bytes under a sound checksum, the node restarts each time that it leads and has to send them. We did not test that.

**Later** The replica came to [evict such an entry](a-leader-sent-a-corrupt-short-value.md). The restart remains for one that the log has too.
