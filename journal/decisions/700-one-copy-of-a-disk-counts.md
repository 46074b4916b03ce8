# 700. One copy of a disk counts, also while both run

A tester sold a slot twice in three ways, each with an original that went on running beside its copy. A disk was judged only when its process started, and a witness told only the disk itself.
The model `copies` had assumed that the two never run at once. The model `twins` and the simulator's scenarios of that name now run both. With the old rules as mutants, both lose the write.

## How a quorum learns of a start

| Option | Verdict |
|---|---|
| A node that a member refuses as a copy counts as unconfirmed | Lost. The witness need not reach the original at all |
| Every message carries the whole list of starts | Lost. It is 100 bytes on each acknowledgement |
| A message carries the list until its addressee has echoed it | Lost. The sender cannot tell which process an address leads to, so a vote for the copy could reach the original without the list |
| **A status carries the list, and each other message names a status** | Built. A message whose status has yet to arrive is dropped. A status is sent at once when its sender learns of a start |

The form is chosen by the connection's protocol, and not by the cluster's version. So the rule holds as soon as every member runs this program, and the way back stays open.
A follower's read counts the leader's commit index as a voice, and that answer has no mark. The leader therefore gives it only to a follower that has echoed its list.

**Wrong guess: a start supersedes another only if it covers all that was seen of that.** A stale copy can have the later start, so this looked like the way to spare a sound original.
The model loses a write with it (`IgnoreStaleCopy`): the copy's witnesses may not have seen the original's last commit, and have confirmed the copy all the same. So if members have witnessed both, neither counts, and the disk takes a new id.

**Wrong guess: it is enough to keep what others report in memory.** Two witnesses are removed, the one voter that never met the copy restarts, and the original has a quorum again. Reports are now saved and passed on.

## Restarts

A disk keeps every start since the last that a majority has saved, up to 256. Beyond that it counts as rebooted. With the old limit of 32 as the bound, half a minute of a crash loop would have cost a bare majority an operator.
One case is left, which the model found and now leaves out: the operator vouches for a copy that has dropped starts in that way, the original is confirmed meanwhile, and no witness has saved a commit of the original's since.

## The lease

| What ends it | Verdict |
|---|---|
| A stop, as before | Not enough: a hung or paused process wakes with its lease |
| Also a log that syncs nothing, and a pause | Not enough. The model loses a write if all three nodes are cut off from each other, one is copied and vouched for, and the other two meet again (`SilenceRenewsLease`) |
| **Also five minutes without a majority** | Built. Those two see exactly what they would if the third had died, so no weaker rule tells the runs apart |

The node saves since when it has heard no majority, or each restart would give it five more minutes. The log holds the same lease, which covers a hang during the start, and a kill just as the disk wakes.

**Wrong guess: a lapse need only clear the flag.** The model then confirms the original again under its old start, which supersedes nothing (`LapseKeepsStart`). So the node restarts itself once.

**Wrong guess: the first tick is soon enough to save that.** A tester killed a start just after it had opened the log, and stopped a frozen process as it woke. Each gave five more minutes.
The first save of a start now adds up the stops, and a process that wakes saves at its first reading of the clock. A kill between that waking and that save still renews the lease, since the log's thread may be first.

The lease makes up for one copied disk. With two, the lapsed originals are a quorum of rebooted voters, as after a power cut.

An original that rejoins a majority within those five minutes cannot be caught: it sees a short outage, and the copy's side sees a vouch that was true when it was given.

## Costs

- Each message of the replica has about 11 more bytes, and takes two lookups in a map of the members. Each status has about 35 more bytes for each member.
- Each start of a member causes two more rounds of statuses. A reply that overtakes one is dropped, and is repeated within a heartbeat.
- A start makes up to two more saves of the identity, and so does each loss of the majority.
- After five minutes without a majority, a running node restarts once, and a bare majority that includes it needs `tidemark vouch`. Before, that took a stop of five minutes.
- A node that hears first one copy and then the other, which has run for longer, may take that for time that it has lost itself, and count as rebooted. That is not new, but the simulator now shows it.
