# A late read gave an entry the hash of the one that it had replaced

**Cases** None. Only a unit test has shown it.

**Found by** a tester who read the code.

**How it showed** A node took its own log for a fork of an identical one. That needs a read of the log that is delayed while its entry is replaced, over 65,536 later
entries commit, and the hash of the new entry is asked for. The later entries take under 2 s at 40,000 writes/s.

**Cause** The answer to a read was matched to its request by the index alone.

**Fix** An entry that the log no longer holds gives no hash, and its index may be read again. A late read that *fails* names no entry. It still counts as a read error, which leaves that one hash unknown.

**Tests** `a_read_that_was_overtaken_by_a_truncation_gives_no_hash` in `crates/replica/src/safety/fork.rs`, which was seen to fail without the fix.

**Cost** None.
