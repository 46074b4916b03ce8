# The model's searches, at `9d264df`

These are the searches of [the model](../../docs/testing.md#the-model), the states that each visited, and what they left out.

## What the models do not cover

The numbers are those of [the rules](../words.md#numbered-rules). Whatever is in the last column has only the simulator and the other tests.

| Rule | In a model | In no model |
|---|---|---|
| 1 to 3, doubt | The ack mark, the limit on votes, and the end of a doubt | A leader that cuts a corrupt entry off its own log |
| 4 and 5, relaxed mode | Votes in doubt, void entries and the ack window | How a loss is reported, how a backup keeps that report, and the wait for a moved directory |
| 6, the state | A contradicted node keeps its data | How a contradiction is found, which includes the record of terms and their openings. When a node may fetch a state, and a state that is ahead of its log |
| 7 and 8, empty and old disks | A new id for such a disk and at another address, `init`, and an outsider's word | How an old copy is recognised: witnesses, starts and files. Listening, and invitations |
| 9, recovery | Seeds, `init`, the reported loss and the fence | `--from-seed`, the comparison of clocks, new revisions for uncommitted writes, the end of a mistaken halt, and waking from a pause |
| 10, commits | All of it | |
| 11, unconfirmed voters | Quorums for votes, commits and reads, confirmation, changes to and from two voters, recounts, a voter with a longer log, the runtime directory's lease, and the operator's word | Repeated votes, counts of opens, a witness that has yet to save a start, and a leader that steps down |
| 12, lost time | Nothing: the models have no monotonic clocks | All of it |
| 13, forks | Links, appends, votes, acknowledgements and confirmation | Reads, commits on a peer's word, and which node halts |
| 14, followers that count | The count, what a read waits for, restarts, doubt, and a suspended leader | A change of membership, but for its mutant. Early answers, forks, and a membership of a later term |

## Damaged disks

| Violation | What has happened |
|---|---|
| `LostWrite` | A leader lacks an acknowledged write, or has acknowledged another write at the same index. Relaxed mode may lose a write only if no majority had synced it and no voter still has it |
| `ReusedIndex` | In relaxed mode, the index of a lost write was given to another write |
| `StaleRead` | A leader and a majority can give a read an index that is below an acknowledged write |
| `TwoLeaders` | Two nodes lead in one term |
| `TwoClusters` | Two clusters can both take writes, although the operator ran `init` once |
| `NeedsOperator` | Every node is back, fewer than half of the disks have had a fault, and yet nobody can be elected. If a node has lost entries that no other log has, an unconfirmed disk may count as one more fault, and the cluster then has to heal only once its disks are adopted. This is checked in the searches without membership changes |

A damaged tail loses any number of synced entries, and may lose the ack mark with them.

States are counted after symmetry between the nodes, and the counts vary a little from run to run.
Every search has two elections unless its name says three terms. Those in italics run only in `make model`.

| Search | Nodes | Faults and changes | States |
|---|---|---|---|
| Growth | 1 to 3 | 3 changes of membership, 1 empty disk | 17,000 |
| Empty disk | 3 | 2 changes of membership, 1 empty disk | 19,000 |
| Old copy | 3 | 1 old copy | 290,000 |
| Unseen copy | 3 | 1 old copy that nobody recognises, 1 power cut | 130,000 |
| Unseen copy while two grow | 2 or 3 | 1 old copy that nobody recognises, 1 change of membership, 1 write | 530,000 |
| Unseen copy while two grow over three terms | 2 or 3 | 1 old copy that nobody recognises, 1 change of membership | 590,000 |
| Liar | 3 or 4 | 1 change of membership, 1 removed member that lies | 62,000 |
| Tails | 3 | 1 power cut, 2 damaged tails | 26,000 |
| Tails of five | 5 | 1 damaged tail | 260,000 |
| Relaxed | 3 | 2 power cuts | 910,000 |
| Relaxed tails | 3 | 1 power cut, 2 damaged tails | 750,000 |
| *Unseen copy of five* | 5 | 1 old copy that nobody recognises | 930,000 |
| *Unseen copy while members change* | 2 to 4 | The same, and 1 change of membership | 2.1 million |
| *Unseen copy while four shrink* | 3 or 4 | The same | 4.3 million |
| *Unseen copy while three shrink over three terms* | 2 or 3 | The same | 3.6 million |
| *Tails over three terms* | 3 | 1 power cut, 2 damaged tails | 780,000 |
| *Three damaged tails of five* | 5 | 3 damaged tails | 2.3 million |
| *Torn and damaged tails of five* | 5 | 1 power cut, 2 damaged tails | 3.1 million |
| *Tails while members change* | 3 or 4 | 1 change of membership, 2 damaged tails | 1.8 million |
| *Relaxed over three terms* | 3 | 3 power cuts, 1 empty disk | 6.9 million |
| *Counts and tails* | 3 | A follower counts commits. 1 power cut, 1 damaged tail | 5.6 million |
| *Relaxed counts* | 3 | A follower counts commits. 2 power cuts | 3.4 million |
| *Counts and an unseen copy* | 3 | A follower counts commits. 1 suspended leader, 1 old copy that nobody recognises | 35 million |
| *Counts of five* | 5 | A follower counts the entries that open two terms | 600,000 |

One more search, which runs only with the tests, adds a damaged tail to "Unseen copy". Another is "Counts and tails" in a single term.
A search of counts while one of five voters is removed catches its mutant, but with the right rules it did not end in 20 minutes.

Several of the mutants are rules that Tidemark once had. These histories break three of them.

| The old rule | The history that the model finds |
|---|---|
| Empty initial members create a cluster by themselves | A cluster is created on one node and acknowledges a write. That node's disk is emptied. It creates a second cluster, which acknowledges another write at the same index |
| An entry commits before the ack marks cover it | Three of five nodes sync a write, and it is acknowledged. One of them loses power, and that write is damaged. It elects a leader with the two that never had the write |
| A voter that has lost entries counts as the one more that rebooted voters need | Two of three nodes acknowledge a write. It is damaged on one, and the other is rolled back and elects a leader with the third |

### What it assumes

- An election, and a follower's receipt of entries with its answer, are each one step. The leader
  keeps an acknowledgement even if its sender then loses the entries.
- Damage can be detected. A block never reads back the valid bytes that it held before its last synced write.
- A term and a vote are never lost unless the whole disk is. An old copy of a disk is recognised as one,
  except in the searches for an unseen copy. Only those have unconfirmed voters.

## Copies

This model has three voters, and Raft is one step: a quorum elects its longest log, and commits a write. Processes stop and start, machines reboot, and five minutes pass, in any order and any number of times.
The operator vouches once, for the latest copy of a disk, and that request can arrive late or twice. No quorum may lack an acknowledged write.

| Search | What happens | Wrong rules that it catches | States |
|---|---|---|---|
| Move | One disk is copied to another machine, and either copy starts | A lease without an end. No wait on another machine, or none after a first start there | 1.1 million |
| Staging | Two disks are copied to other addresses | A disk keeps its id there | 3.0 million |
| Rollback | One disk reboots on a snapshot | The operator's word holds for a later process | 380,000 |

## Twins

Two copies of one disk run at once, and any voter may hear either. Raft is one step. A superseded copy is never told, and either may restart. The operator may vouch for the copy while the original hangs or is cut off.

| Voters | Starts of each copy | Wrong rules that it catches | States |
|---|---|---|---|
| 3 | 5 | Restarts acquit a disk, after a few or after many. A hung log renews the lease, or silence does. A lapse keeps the start | 549,000 |
| 4 | 2 | | 72,000 |
| 5 | 1 | A leader ignores the starts that others report, or those that began with less than it has seen | 134,000 |

## Restores

This model has no damage, and strict mode and fixed members only. But an election takes several steps, and two entries can have one position.
Each search has one campaign, and one moment at which machines go back to where it began. No leader may lack a committed entry, and no follower may apply another than its leader.
A search of a fork among five nodes did not end in nine minutes, so only the simulator covers that.

| Search | Nodes | Writes | What goes back | States |
|---|---|---|---|---|
| Fork | 3 | 3 | The leader, with its memory. The others reboot | 1.4 million |
| Late vote | 5 | 1 | One follower's disk | 370,000 |
| Two old disks | 5 | 1 | Two followers' disks, in a power cut after which every node answers | 510,000 |
| *Long fork* | 3 | 4 | As in the first | 7.3 million |
| *Late vote*, and *two old disks*, with any candidate | 5 | 1 | As above | 1.5 and 2.4 million |

## Recovery

Here the operator may run `recover --accept-loss`, `recover --rejoin`, `restore` and `init` on any machine at
any moment, whether or not that is wise. A seed may come from any disk or backup, however stale, and
`--initial-cluster` may name any of the machines. Every promise is checked in every state that is reached.

| Violation | What has happened | Some of the mutants that lead to it |
|---|---|---|
| `TwoHistories` | Two logs were committed under one id, and neither continues the other | A recovery keeps the id. An id does not depend on the disk that creates it. Empty members vote beside a seed |
| `GaveUpData` | A disk lost applied entries, without a fault or a command on its own machine | A fenced or contradicted node discards its data. `init` empties a member or a second seed. A leader admits a seed. A disk forgets its cluster with its log |
| `UnreportedLoss` | A successor lacks an acknowledged write, and its reported loss does not cover that revision. Writes that the old cluster acknowledges later count too | The loss starts at the end of the seed's log. Earlier losses are forgotten. Revisions do not jump to the time of day. `init` uses a partial seed |
| `ReusedRevision` | A write got a revision that a related cluster has used, or that is reported as lost | The reported loss reaches into the new cluster's revisions |
| `ServedBesideSuccessor` | An old node served, although it could reach a successor at a member's address when it started, joined or dialled. Or an old leader served after `init` had heard it | There is no fence. A node serves before it has dialled. A restart ends a halt. Only a direct descendant fences. `init` ignores a live leader |
| `HaltedWithoutCause` | A node stopped for a cluster that is not a successor at a member's address | An earlier cluster fences a later one. A rehearsal on another address fences by calling |
| `InitIgnoredData` | A new cluster has a seat for a machine whose data nobody has given up | A majority of the initial members is enough |
| `CapturedEmptyDisk` | An empty disk joined a cluster that has no leader to admit it | An empty disk joins a membership that does not name it |
| `SingleCopy` | One disk alone acknowledged a write, in a cluster that has several seats | A seed serves before others have copied it |

| Search | Machines | Writes | What else may happen | States |
|---|---|---|---|---|
| One recovery | 3 | 2 | 1 seed, 1 `init`, 1 volume that fails to mount and may come back | 660,000 |
| Two recoveries | 3 | 2 | 2 seeds, 2 `init`s, 1 backup | 1.2 million |
| Damaged seeds and lost logs | 3 | 3 | 2 seeds, 1 `init`, 1 damaged seed, 1 member that loses its log | 700,000 |
| Rehearsal | 4 | 2 | 1 seed, 1 `init`, 1 backup. One machine is no member | 99,000 |
| Rollback | 3 | 3 | 2 unseen rollbacks, 1 seed from a contradicted node, 1 `init` | 64,000 |
| *One recovery with two volumes that come back* | 3 | 2 | 1 seed, 1 `init`, 2 volumes | 24 million |
| *One recovery of five* | 5 | 2 | 1 seed, 1 `init`, 1 volume | 48 million |
| *Two recoveries with three writes* | 3 | 3 | 2 seeds, 2 `init`s, 1 backup | 12 million |
| *Two recoveries with a volume that comes back* | 3 | 2 | 2 seeds, 2 `init`s, 1 volume | 71 million |
| *Three recoveries* | 3 | 2 | 3 seeds, 3 `init`s | 12 million |

### What is left to the operator

These are limits of the design. The [runbook](../../docs/runbook.md#after-a-disaster) tells the operator about the first two.

- **The operator stops the old nodes that cannot reach the new cluster.** No rule can stop them. They may go on
  selling slots under the old id, and so may an old node that is already running, until it next dials. The searches
  include those histories, and every promise above holds in them: the successor reports those writes as possibly lost.
- **The members' clocks are not all far behind when `init` runs.** The server takes the latest, and refuses if they disagree. The time of day orders the clusters. A slow clock is harmless at a first
  recovery. At a second one from the same ancestor, the newest cluster can be taken for the older of the two, and
  its reported loss can miss the other's writes.
- **The seed has a true record of what was committed.** After a rollback that has forked the history, only a node that
  has halted as contradicted knows of the fork, so a seed from another node reports too small a loss.

The searches in the table have a right clock and a true record. Two tests allow a slow clock and a seed that never saw
the fork, and each requires that the model finds a violation. So does a third, in which a seed loses its log and takes all
that it has applied for committed. That one shows why a real seed also keeps its first lost revision in its state.

### What it assumes

- Raft works, in strict mode. An election with its first write is one step, and the members of a cluster all know its
  latest membership. Nodes of different clusters exchange nothing but hellos.
- `init` is one step, and so is starting a node and dialling. The checks of a live leader and of dialling first are therefore
  little more than the rules restated. The simulator has their timing.
- A write that a voter forgets in an unseen rollback is beyond any rule, and stops counting as acknowledged. A node that has
  applied it must still keep it.
