# An attack on promotion

A tester who had not written [`tidemark promote`](../decisions/560-promotion.md) read its rules, and ran it on real processes on one overloaded machine. The cases are `record-promotions-*` and `promotion-*` in [testing/outside](../../testing/outside/README.md).
No run lost a write outside the named loss, sold a slot twice, used a revision twice or gave a stale answer.

## What broke

| Fault | Outcome |
|---|---|
| Two forced runs are killed, and a third finishes the first one's successor | [The winner halted](../bugs/the-winner-of-two-promotions-was-stopped.md), at once or after it had sold. Fixed |
| Two planned runs share no standby | [The loser replaced the winner](../bugs/the-winner-of-two-promotions-was-stopped.md). Fixed |
| The standbys' disks are full | [Neither region sold](../bugs/a-move-onto-full-disks-stopped-both-regions.md). Fixed |

The first came from reading the fence beside the pledges. Its first reproduction passed, because a voter that restarts halts before the third run can find it. It has to hang instead.
One case was wrong: `promotion-restores` exported the first revision after a forced promotion, which can lie in the documented gap. It now exports the archive's last one, and demands the same keys.

## What held

| Promise | How it was tried |
|---|---|
| One ledger across moves and a loss | Both modes, with 3 + 3 and 5 + 5 nodes and one more standby, on disks that lose unsynced writes. Kills, pauses, partitions and power cuts hit leaders, single nodes and whole regions. The first four runs made 26 moves and 4 forced promotions, with 393 runs of the command, most of them killed. They kept 4,840 sales, and lost 25 within `possible_loss`. Reads, renewals of revoked leases, "not applied" and a resumed watch were checked too |
| The old cluster stays closed | A deposed leader, a follower and a standby miss the last entry. Its holders lose their power, and one returns. There is no archive, and the successor is cut off. Also two of three on snapshots from before the move |
| The command can be killed | At each of seven orders, when it has reached two standbys of five, one of which then fails |
| Rivals | Planned and forced pairs that share none, one or two standbys |
| A voter's old or new disk | A snapshot from when it was pledged made no majority. An empty disk took its seat |
| Standbys that lag | One fetched from a fellow in a forced promotion, and from the successor in a planned one. One without a state holds the command up, which stops nothing |
| Locks | One with a TTL of 12 s was held for 13.2 to 15.0 s after its last renewal |
| The archive | Exports before and after a move, of a lost write, and after a forced promotion. A restore and a new standby after that. A restore of the last entry, and a recovery of an old member |
| Rights | Only root promoted. A right whose revocation was lost stayed unusable until the release |
| Version 11 | With the last release and with this one, the command was refused and stopped nothing. That was run once, and is no case |

## Left as it is

- After a forced promotion, the archive's warning says that "the log dropped entries". The gap is real, but the cause is the promotion.
- The command prints "no answer" for a standby that merely restarts, if it has waited for 2 s.

## Not tried

TLS, S3, wrong clocks, large states and high rates: the recorded clients made a few hundred calls a second. A damaged `PROMOTION` file. Changes of members during a move. A forced rival beside a planned one that shares no standby, which nothing decides.
A planned run that looks before the region is lost, and takes its pledges after a forced run, lifts that one's holds. On paper, its successor could then halt for the forced one's claim. No run showed that, but [the simulator later did](../bugs/two-late-promotions-undid-the-winner.md).
