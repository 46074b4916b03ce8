# 285. A node takes back its own tail, whole or not at all

**Problem.** [Each node had a different bad entry in its last segment](../bugs/a-bad-entry-in-each-last-segment.md), and the cluster waited although every entry had good copies.

| Option | Why it won or lost |
|---|---|
| [A log grows from any longer log](250-a-log-grows-without-a-leader.md) | Built earlier. It took a deposed leader's end, and gave up `cut-off/` on a partial success |
| An open keeps the records behind a bad one | An open would no longer give a correct prefix, which the adapters and the rules of doubt rely on |
| Append the proved entries to the running log | A crash leaves a part, and the first append gives up `cut-off/`. The replica would need a new rule |
| Write them as the node closes | On a full disk, the node would restart again and again |
| **Stage the whole tail in a file, restart, and attach it in the open** | Chosen. The replica is unchanged, and the one save of the list that every open makes is the commit point |

Only the first and the last were built.

## Why it is safe

The proof begins at the node's own intact record at its ack mark, and follows the links backwards. So the giver's history does not matter, and it may give records from its own `cut-off/`.
The result is the log that the disk would have had without the damage. The term, the vote and the doubt stay as they are. Only what the node has said in between needs an argument:

| It has | Argument |
|---|---|
| Voted, in strict mode | Only for logs that reach its ack mark, as the sound node could have |
| Voted, in relaxed mode | That leader may report the entries as lost. So a relaxed node heals only in the term of its last entry |
| Acknowledged entries | Only those of the prefix, which stays. Any append or truncation makes the staged file invalid. [After an append](../bugs/a-damaged-leader-kept-the-tails-out.md), the rest is proved and staged again |
| Said that it is in doubt | Only `lacks_one_of_pair` relies on its staying short. So no node heals if it knows a membership of two voters, unless those have never had a third member |
| Been witnessed | Each start already counts up to the ack mark, and nothing falls |
| Dropped a pending membership | It does not heal, since it would never adopt that entry |
| Met another history, halted or taken a new id | It does not heal |

## What it does not cover

- Two voters that have once had a third member, and a relaxed node that has entered a later term.
- A node whose entry at its ack mark is bad, since no link proves that one. Another node with that entry intact heals instead.
- A node that no longer knows its exact ack mark, as after a relaxed power cut beside the damage. Its doubt reaches to the end of the term, and only lowering that would help.
- The simulator and the model do not run it, since it lies in the server and the log.

**Cost.** Each node that heals restarts once, and needs room for a second copy of its tail. A giver reads its cut segments whole for each request that its log cannot answer.
