# 12. What a power cut does to RocksDB's MANIFEST

**The problem.** The state has no log of its own, and we knew it to survive `kill -9`. Nobody had tried a power cut.
It matters more than it seems: a damaged state is replaced from a peer, but one power cut reaches every peer, and the
log under the last flush may be trimmed.

**The test.** `crates/lab/tests/state.rs` runs a state's whole life (create, flush, compact, checkpoint, reopen,
receive, install, discard) on the fault disk, mounted with FUSE. It forks the disk before every change, cuts the power
on each fork three ways, and opens what is left: about 1,400 cuts. Each must open undamaged, at the last flush or the
one under way, with exactly the model's keys. Leaving out the flush of blob files, of received files or of the state's
directory is caught.

**Our guess** was that it would pass, since our own steps have one commit point each and RocksDB flushes its files in
a careful order. Our steps did pass. Three things about the MANIFEST did not.

1. **A torn end.** The first failure was ours: `verify_state` read the MANIFEST strictly, and called a half-written
   last record damage. RocksDB forgives a short one. It does not forgive one that kept its length and lost a sector,
   which a file system that does not order data before size can leave.
2. **`CURRENT` names a file that is not there.** Each open creates a new MANIFEST and renames `CURRENT`, then flushes
   the directory once. The fault disk undoes any subset of unflushed names, and kept the rename alone. RocksDB
   refused to open, though the previous MANIFEST and all its files were there. A journalling file system probably
   keeps those two in order, but POSIX does not promise it.
3. **Zeroes are padding.** We wrote a test that zeroes 50 bytes in an early record and expects damage. It got a sound,
   *empty* state. The zeroes covered a record's length and type, which RocksDB takes for preallocated space: it skips
   the rest of that 32 KiB block and reports nothing. In a longer MANIFEST it would read on in the next block, and could
   show a recent position with older flushes missing. We did not reproduce that last step; we closed the door instead.

**Options.**

| | Verdict |
|---|---|
| Report damage and fetch from a peer | Right for one node, wrong for five at once and for a cluster of one. Does nothing about 3 |
| RocksDB's `best_efforts_recovery` | Not tried. By its documentation it also falls back silently when a data file is missing, which must be reported |
| Read the MANIFEST ourselves before RocksDB does | Chosen. We had the parser already, for the files' checksums |

Every record must pass its checksum. Bad bytes with at most two whole records after them are a torn write and are cut
off; anything earlier is damage. If `CURRENT` names a missing MANIFEST, the one before it is used. Mending needs a lock
before RocksDB takes its own, or a second process would cut a MANIFEST that the first is appending to.

**What stays.** Rot in the last flush's record looks like a tear, and gives the state before that flush. That is
sound, and the node replays or fetches the rest.

**Later.** The cut of a torn end was wrong: a torn sector can hold durable records too. Each edit now gets a new MANIFEST, and
[the cut is gone](../bugs/a-torn-manifest-destroyed-snapshots.md).
