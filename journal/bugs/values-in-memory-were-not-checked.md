# Values in memory were served, and saved, without a check

**Found by** a reviewer who compared "every read verifies a checksum" with the code.

**How it showed** A bit that flipped in a recent long value went to clients, to watchers and to a peer's repair. If it flipped before the entry was applied, or before a flush copied the value,
the store hashed the wrong bytes, and the file then passed every check.

**Cause** An entry's head has the hash of each long value, and a blob buffer has another. Only the peer transport and a recovery looked at the first, and a flush that copied threw the second away.

**Fix**

| Where the value is | What happens if it fails its hash |
|---|---|
| The recent rows, or the leader's overlay | The request is refused as unavailable. A read gets the store's copy once that has caught up |
| The applier's queue, where the next entry's link checks the head too | The entry is read from the log |
| The log, under a sound checksum | The log counts as damaged there, so the node fetches a state. Watchers are sent to another member |
| A blob buffer | The log's copy is served, sent and flushed. Without one, the bytes are flushed under their first hash, and repaired from a peer |

**Tests** The four with `the_memory_has_corrupted` in their names that pass. Each was seen to fail without its check.

**Cost** One more pass of XXH3 over each long value when it is applied, and one when the log is read for watchers. A read from memory takes one or two. XXH3 is documented to hash over 10 GB/s,
which would be 0.4% of a core for each pass at 40,000 values of 1 KiB a second. We did not measure it. A sole voter whose log has such an entry now stops applying, and needs a recovery.

**Later** Keys, revisions and short values [got their checks too](short-values-in-memory-were-not-checked.md). Encoded events and replies have none.

The tester of this fix found that a leader also resends such an entry from its own memory for ever, as version 0.1 does (`leader-resends-a-corrupt-entry`). The follower refuses it, so only availability suffers.
That is [fixed](a-leader-resent-a-corrupt-entry.md).
