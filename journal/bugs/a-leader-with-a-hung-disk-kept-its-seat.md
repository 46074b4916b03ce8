# A leader whose disk hung kept its seat while a follower was catching up

**Cases** `hung-leader-3`, `hung-leader-5`, `hung-leader-relaxed`

**Found by** a tester of the core. A developer found the relative in which only reads hang.

**How it showed** A minority had missed more entries than the leader keeps in memory, and returned after the leader's disk had hung. All
other nodes were sound, and no write succeeded until the leader was killed.

**Cause** The leader handed over only to a follower that had committed more than the leader had synced. That commit needed the
lagging follower, whose entries had to be read from the hung disk. A leader whose reads alone hung never gave way at all.

**Fix** A leader steps down if nothing has committed for 16 election timeouts, an fsync or a read of old entries has hung for as long, and the voters
whose logs work are a quorum. It does not hand over, since its successor might need entries that it cannot read.

**Test** `a_leader_whose_disk_hangs_gives_way_while_a_follower_needs_old_entries` in the simulator, with the mutant `LeadWithHungLog`.

**Cost** Such an outage still lasts about 5 s by default. A shorter wait would cause elections when every disk is merely slow.
