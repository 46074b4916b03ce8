# A restored leader's fork went unnoticed once it had reached another log

**Cases.** The simulator's `forks.rs`. Three of its scenarios were expected failures.

**Found by** the simulator's scenarios for [the earlier fix](a-machine-restored-with-its-memory-loses-writes.md), which left it open. Who wrote each was not recorded.

**How it showed.** A leader was [restored with its memory](a-machine-restored-with-its-memory-loses-writes.md), and no clock showed it. It was elected with its second entries while the holder of the first was away,
or gave them to a follower that had just booted, or the two histories ended in the same write. Members then applied different entries, and acknowledged sales could be lost.

**Cause.** Only the leader that had made an entry compared it, only the last one, and only with members that were up. Everything else went by term and index.

**Fix.** [Rule 13](../../docs/design.md#invariants). Each entry begins with the hash of the one before, and each message gives the hash of the entry that it names. The questions and answers in
statuses are gone, and a former leader no longer ignores its peers. A first version let a rebooted voter be confirmed beside a fork, which a scenario found. A second never confirmed one, in 2 of 6,000 random runs.
And the reads of single entries at first waited for the background rate, which `a_log_that_was_emptied_to_follow_the_leader_still_continues_the_state` found.

**Tests.** Each of the seven rules has a scenario that fails with its mutant, and five are in [a model](../runs/model-searches.md#restores). The simulator now follows both sides of a fork.
`no_fork_commits_beside_its_rival_whoever_crashes_or_lags` is the random scenario. Of 12,000 runs in both modes, none failed, and 662 rightly waited for an operator. It lets a relaxed cluster sync the first writes,
since [nothing can show a fork](../../docs/guarantees.md#what-nothing-can-detect) whose other side is on no disk. No real virtual machine was restored.

**Cost.** Entries are version 4, and 9 bytes longer. The peer protocol is version 8, and each message between replicas is about 20 bytes longer. A leader copies each write once more, and every node hashes it.
A node reads its last entry before it takes part, and one entry after each trim. A sound node that holds the side which lost halts, and needs `recover --rejoin`. If neither side has a quorum, the cluster needs a recovery.
