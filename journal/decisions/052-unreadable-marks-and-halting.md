# 52. An unreadable mark block, and a node that is contradicted

## Two damaged disks lost an early commit

[Decision 27](027-last-write.md) claimed that it takes four damaged disks of five. An audit did it with two. Four nodes synced a
claim and lost power. The entry was flipped on C and D, and so was the mark block that C's same fsync had written. C's other block
ended one fsync earlier, so C reported no intent, and C, D and E sold the slot again. Neither the model nor the simulator had ever
damaged a mark block together with an entry. Once they did, both found the story.

| Option | Verdict |
|---|---|
| Write each intent to both blocks | One fsync would then write both copies, and a tear could take both. That turns a harmless power cut into doubt |
| Put the node in doubt | A torn mark block is a normal result of a power cut. Three of them would call for an operator |
| **Report an intent without a bound** | It needs no new rule. The node counts as one that may have lost any entry of its term, which an election can overrule once |

In the model, three voters now survive two damaged disks, and lose a write only when every synced copy is damaged. The price is
that an unreadable block counts against every candidate of its term, even when no entry is missing.

The same audit found that a log which was written without `wait_for_ack_mark`, and opened with it, reported too low an exact mark.
We could have extended every reported loss to the intent, with no change of format. But the server's damaged nodes would then refuse
votes for entries that nobody had acknowledged. So the list of segments now records how the log was written.

## Witnesses gave way in silence

Three nodes were reverted to snapshots of their virtual machines, with their memory. They kept their process ids, so no witness
objected, and they sold a slot again. The two witnesses then took themselves for the odd ones out, and set their data aside.

Two nodes that hold the truth look just like two nodes with bad memory, so no rule can choose. A strict node now halts, keeps its
data and raises an alarm. A node with bad memory therefore needs an operator, where it used to heal by itself. A process also puts
its tick into what its peers witness, so a revert with memory is noticed at the next status.

We first told a follower of a contradiction only once the leader had committed another entry at that index, since the leader might
be the one that is out of date. On real processes, a rolled-back leader was then elected with the witnesses' votes. It could commit
nothing without them, so it never told them, and the cluster hung without an alarm. A leader now also tells them once a majority has
been seen in its term since their claim.
