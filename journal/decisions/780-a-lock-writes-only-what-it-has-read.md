# A lock's call writes only over what it has read

**Problem.** Any write can land after its call has ended and its client has called elsewhere. A late release [ended the next hold](../bugs/a-late-release-ended-the-next-hold.md), and a late join [held the lock for nobody](../bugs/a-late-join-held-a-lock-for-nobody.md).
These were the sixth and seventh such bugs, and each earlier one had got a rule of its own. All lay in the server, where no simulator ran them.

**Decision.** One rule: a call reads its key, [pings its client](380-asking-the-client.md), and writes only if nobody has written the key since that read. The decisions are `async` functions in `core/src/locks`, over a trait.
The simulator runs them against the real sequencer. It holds up any step, loses cancellations, and lands writes after they were called unknown.

For a key that exists, the condition is its `mod_revision`. An absent key has no row to compare:

| How to tell that an absent key was not used meanwhile | Verdict |
|---|---|
| Drop the write when its client leaves | Done too, but it only narrows the window. A standby's source can hold the write for any time |
| After an unknown join, delete the key | The node cannot tell its own key from the retry's, and would give the lock two holders |
| Join with a short lease of the node's own | Four writes for one, and observers would see a false leader meanwhile |
| Leave a marker key at each release | Clients would see it, and a plain delete leaves none |
| Search the undo records | A leader that is short of space has none, and the unapplied entries need a second search |
| Remember deletions in the sequencer | A large delete does not list its keys, so each round of a sweep would refuse all joins |
| **Remember puts of contenders' keys in the sequencer** | Chosen. 8,192 slots, each with its last key's hash. A displacement or a new term only makes the call read again. With a revision alone in each slot, one busy key could have starved a distant client |

The join says "`mod_revision` is 0, and is below R + 1". That is a valid transaction for every release, so it needs no cluster version, and passes through old followers and standbys. An old leader just does not protect it.

**JSON** cannot be pinged. An interim `100 Continue` would break some clients, and a proxy would answer for them. So such a call goes by the revision that its node knew at its arrival. With only that, a client behind a load balancer would have failed
whenever its node was a millisecond behind, so a read counts too if it returns within 0.25 s. A request that arrives late on a connection that still looks open gives the node the same bytes as a new call, and nothing can help that.

**A wrong guess.** A guest over JSON may join anew without a proof while an earlier contender still waits, since nobody can have won. At first that also held when a retry had made the key again. That retry then wins without a write, and the guest would have joined after it had left.

Nothing was timed. Go's own mutex and election use neither service.
