# Round samples show a short fork

[Decision 412](412-the-last-losses.md) put them in after all.

[Decision 360](360-a-checkpoint-must-descend-from-the-state.md) called one fork undetectable: it is within a term, lies between two milestones, and has left no row.
Its argument was that the holder may have stopped at any entry, so the others would have to keep something for every one. That is wrong. The others know where they last saw the holder, and the fork usually begins just there.

| Option | Cost | Verdict |
|---|---|---|
| A hash of every entry while a member is away | 27 GB a day at 40,000 writes/s | Complete, and too large |
| The hashes of the first 1,024 entries that it has missed | 16 KB in every saved vote | Passes the test only because its fork is short. Not built |
| **Round samples** | About 40 bytes for each bit of an index, and each doubling of an absence | Built, and left out |
| Each member says how far it has *saved* its testimony of another. One that later remembers less was rolled back | A new field on the wire | Needs no hashes, and would cover a holder that was away at the snapshot. Not built |

**Round samples.** Any stretch of indexes has exactly one multiple of its highest power of two. So the others keep the first multiple of each power after the holder's last known commit, and the holder keeps the last of each up to its own.
One of those is in both sets and in the fork, however short that is, and however long the absence. The samples are in the identity, and travel among those of a status, so the holder halts before it gives up its log.

| Step | First of the 24 seeds that fails `a_witness_notices_a_fork_within_its_term_that_the_others_have_trimmed` |
|---|---|
| Each node keeps its own samples | 0: the next leader lacked the one that mattered |
| Followers take missing ones from the leader | 3: both were killed after the trim, and before a lazy save |
| A sample of a trimmed stretch is saved at once | 16: one that came from the leader was not |
| That one is too | None, with the original workload and requirement |

## Why it is left out

- It hides the mutants `TrustRepeatedTerm`, `SaveOpeningsLate` and `IgnoreContradictedRows`, which need new scenarios.
- Its last step makes `a_witness_halts_although_it_crashed_before_it_had_saved_its_identity` lose a write. The prompt saves probably delay the mark of the commit.
- It adds a way to halt a strict node, and has met neither the random seeds nor a real process.
- It misses a holder that was away at the snapshot and came back before the restore. It can also miss a fork that is no longer than the commits between two statuses.

So the bug is in [the known issues](../../docs/known-issues.md#lost-data) again. Try the last option of the first table next.
