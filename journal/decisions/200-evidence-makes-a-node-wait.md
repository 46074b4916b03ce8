# 200: A node that has evidence of a loss waits, without a time limit

**Problem.** Three rules gave up safety after a while, so that no cluster would need an operator. Testers sold a slot twice through each, on real processes.

| Evidence | Before | Now | Who pays |
|---|---|---|---|
| A rebooted sole voter knows of other nodes | It listened for 1.5 s | It waits for each | A single voter whose learner is down, or whose settings still name a removed member |
| A voter with a longer log answers, after most have rebooted | 10 s | The others wait while it answers | A cluster in which the node with the longest log hangs, or is half cut off, just after a power cut |
| A successor has answered | A restart could end the halt | `recover --resume` ends it | Whoever lets a rehearsal stray to a member's address |

**Options that lost.** None was built.

- *Await only names that the disk has never known.* That spares a cluster which has shrunk and kept its settings. But a clone's volume knows all the names, as removed ones.
- *Await removed members only if the disk comes from another machine.* A cluster that shrinks and grows again under the same names would still lose writes to one old disk.
- *Let the longer log's holder pass its entries on without being elected.* That would end the wait by itself if the holder is only half cut off, though not if its disk hangs. It needs a new message and a new rule of Raft, and is the next thing to try.

**What the model lacks.** It has the wait for a longer log, which never had a bound there. It was not extended for the sole voter's wait, the quorum that ends a replay, the removal that would leave too few copies,
the record of another history, the record of terms across a term of one entry, or the signs of a missing volume and of a twin machine. Only the simulator or unit tests check those.
