# 412. The last losses: one is fixed, one is narrower, and one needs a choice

## The restored relaxed leader

[Decision 351](351-a-vouch-covers-the-members-that-it-meets.md) left two fixes untried.

| Option | Verdict |
|---|---|
| Before an election in doubt, any former leader drops what only it holds | Unsafe. A and B sync entry 10, so it is below the tidemark. A is killed, and forgets its commit. B's disk is rolled back. A would drop the last copy |
| Give those entries new revisions | Their effects name the rows that they replace, so each later entry would have to be evaluated again |
| Only widen the reported loss | One revision would still name two writes |
| **The process that proposed them drops them,** if it has seen no commit of them and no other disk may have synced them | Chosen. It knows that nobody has counted its copy |

We guessed that this was enough, since a real leader steps down long before its followers have booted. The simulator boots them at once. They followed the old leader, took its new entry, and one of them won with it.
Without any new entry the leader simply went on in its term, and reported nothing. So a follower in doubt now needs a second follower that has lost nothing, or else an election. The mutants are `KeepUnsharedProposals` and `FollowAlone`.

A random seed then showed a write done twice. The leader took its dropped entry for one that had never committed, and routed the call again. Such a call now ends as unknown (`RepeatGivenUpProposals`).

**Cost.** A write is lost that used to survive, if every follower loses power between answering its client and the leader's hearing of that. It is reported, and within relaxed mode's bound.
The simulator's check required that every holder of a lost entry had lost power. It now excuses the author, if that never learned of the commit.

That rule first held up a follower that had only a damaged log, and still had its clock. [A second reader](../runs/attack-on-groups.md) found that, and it now applies only after a reboot.

**What is left** is the first row's twin: the restored leader is restarted, or a voter's disk is gone. Keeping the entry breaks one promise there, and dropping it another.

## The short fork

| Option | Verdict |
|---|---|
| A member remembers how far each other has *saved* its testimony of it | It needs a new message, and misses a fork that is shorter than two lazy saves, or 4 s. It costs the majority its ids, where a hash would halt only the holder. Not built |
| The hashes of all entries that a leader may have sent to the absent member | A new leader does not know that bound, so it would have to be in the log, and would throttle a follower. Not built |
| **[Round samples](363-round-samples.md)** | In. A differing hash is proof, so they raise no false alarm |

The patch had disturbed other scenarios by saving whenever a leader's ordinary sample lay at a round index. A follower now keeps only those that its own log cannot give.
Four scenarios test an older rule against a fork that the samples would catch first, so they run without them.

A holder that was away at the snapshot is still missed. The first option would narrow that to a few seconds.

One random seed then halted a sound node, which had fetched the state of a member with a flipped bit. That is no effect of the samples, and the node cannot tell it from a rollback. The check of false alarms now accepts just that cause.

## The second recovery

A recovery that does not know its lineage's epoch must begin above every successor that did, for any epoch. A later one that does know it then begins lower, and has the same inputs whether or not the first took place.
So no numbering with an epoch for each lineage is in order in all cases.

| Option | Why it is not in |
|---|---|
| Every successor also reports the revisions that a count from 1970 would use | `possible_loss` would then span all new writes, and a loss ends every lease's time |
| One epoch for all, with a revision every 4 µs | It lasts 12 years, but a cluster at 250,000 writes/s outruns it, and then revisions are used twice |
| A successor under an early clock begins low | Two such recoveries would use revisions twice, which is worse |
| Refuse to count from 1970 until the operator agrees | It ends the case under default settings, and relies on the operator to remember that at the next recovery. This is the one left to try |
