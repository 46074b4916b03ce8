# What the simulator found

The replica had just served its first writes when the simulator first ran it. Of the first 8,000
seeds, five failed for a true reason. The later bugs took up to 100,000 seeds, or a kind of fault that
had to be added first. None was in the log, the ledger or the clerk, and none lost a write in the
strict tier.

A story written later did [lose one](../decisions/025-membership-two-changes.md).

A seed stops reproducing as soon as the code changes, so each bug is kept as a story in
`crates/lab/src/sim/tests/bugs.rs`. Each story was seen to fail with its fix taken out.

## Losing data (all relaxed)

| What happened | Cause | Fix |
|---|---|---|
| A node whose disk was rolled back under a live runtime directory voided entries that it had flushed | Rule 4's mark was the one on disk, even when the exact one proved that more was gone and that no power loss was to blame | An exact mark is always used. The cluster waits for the operator |
| One power loss lost a write that had committed with a voter just promoted | A membership takes effect when it is known to be committed, and the node forgot that with the write. Its election was then unanimous among the *old* voters | Entries from a membership on are acknowledged only when flushed, until it is adopted. A vote in doubt counts only once a report from that same process has been heard |
| One entry existed nowhere after a follower's power loss and the loss of the leader's state | The leader trimmed what it alone had flushed | Trim only up to the tidemark |

The second was not hit by a seed. It came of asking why a check of ours was wrong (the first in the
last section), and a story then showed it.

## Missing an old copy

A witness replaced its record of a disk with that disk's newest report, if that was further along.
An old copy's next open, or its replayed state, often is, so the evidence was gone before the copy
heard it. Reports now say where their process *started*, and a record that this does not cover is
kept.

## Never recovering

| What happened | Cause | Fix |
|---|---|---|
| A follower was sent nothing, for good | raft-rs notices lost appends by sending the next. The next was old, and we read no old entries while four seemed to be in flight | Probe a follower that has not moved for an election timeout |
| A leader led for ever and committed nothing | An uncommitted entry that only it held was rotten: it could not be sent, and no state could cover it | It cuts the entry off and is in doubt, like any node with a damaged tail |
| Three nodes waited for each other's state | The one with the state that the others needed was waiting for a later one, and so would not give | Any voter whose state reaches far enough gives |
| The same, when that node had the entries but had not applied them | No leader could tell it any more that they were committed | A voter's base is committed, and reports carry it |
| A follower waited for a state that only a lost leader had | What one leader demanded outlived it | The demand is the current leader's only |
| A seat kept its stand-in for good | The seat's own disk came back and led, and a leader hears no report from its own address | It removes its stand-in itself |
| A leader with a hung disk gave way for ever, and three sound nodes served nothing (relaxed; seed 64459 at `7972968`) | It chose the same successor each time. That one had flushed more than the leader and then hung too, so it looked fit and would not campaign | The fit take turns |

Three of these are about checkpoints. Letting a node skip ahead and fetch its state later is what
makes a long transfer finish, and it also makes "who has enough to rebuild whom" a real question.

## Needless harm, and wrong advice

| What happened | Cause | Fix |
|---|---|---|
| A sound learner wiped itself after a relaxed loss | The voters' hashes of the lost entries outvoted its hash of the voids | A claim from before an entry's term says nothing about it |
| A node wiped a state that it had just replaced | It still answered for the old state's hashes | An install forgets them |
| A node wiped a checkpoint that it had just fetched | Its log's disk had hung before its identity was saved | No fetch begins while a membership is unsaved |
| "No action is needed", with no state left anywhere | The status named a donor that could no longer give | It names only one that can |
| An operator removed the only voter that had the state | Only the majority was checked | That is refused |
| The same, once clusters were allowed to shrink | The last voter's report said that it was whole, but it had just been told to restart its log | A report counts only if it shows a state from this term that the leader's log still reaches |

The simulator also hit a panic when a node campaigned before its first poll, which had been found on
real processes and fixed minutes earlier.

## Where the simulator was wrong

About as many first failures were the checks' fault. Each taught something about what is promised.

- A leader may commit under the membership *before* the latest committed one. The same lag can
  strand a cluster whose only disk that knew of a removal is then lost.
- A sole voter leads before its term is flushed. Nothing leaves it until then, so if it crashes that
  term never was.
- Holders of an entry must be counted by disk, not by machine: a seat can have a voter and a learner.
- A learner may rightly find its history contradicted before the contradiction is committed.
- A relaxed entry can be destroyed by one damaged disk, if the others that had it lost power.
- If a majority's states have strayed alike, they outvote the truth. Nothing can be promised there.

## What made it find more

- **Tiny segments hid a case.** A flush pads its block, so a 4 KiB segment takes one flush, and the
  mark on disk never trailed within a segment. Sizes now vary by seed.
- **A fair power loss is too kind.** Most keep the last writes on at least one of three nodes, and a
  story about a loss passed 24 times without one. Half of the seeds now take the worst of four.
- **Healing under load hid a rule.** With writes flowing, raft-rs finds a follower's lost tail by
  itself. The cluster must now catch up first without a single write.
- **A disk that comes back** (unmounted, then mounted) was added late, and found its bug in the
  first 2,000 seeds.

## Open: a recovery beside a cluster that a second `init` left behind

Seed 16325 at `1bba78a` fails to heal. Two runs of `init` around a swapped disk left a second cluster, which never committed
anything. Two empty disks later joined that one, so the recovery of the real cluster could not get its majority. No answer
was wrong, and each node said that a data directory is in the wrong cluster and should be emptied. The simulated operator
does not follow that advice after a recovery. Neither the server nor the simulator has been changed for it.

## Two seeds from builds that were never on main

Later changes shifted every seed, so neither can be replayed.

- A removed node went on reporting its last leader as working, and so a stuck cluster refused its recovery for ever. A node
  that is no member now reports no leader. A unit test covers this.
- **Open:** in relaxed mode a sound learner was told to discard its data, because the leader's note that it had diverged
  outlived the checkpoint that had repaired it. That costs a second transfer, and loses nothing. An earlier soak likewise saw a
  relaxed learner take a new id needlessly (seed 126736 at about `b40c97e`).

## While recovery was rebuilt

Each change shifts the seeds, so these numbers are of builds between `8a3cd0c` and the commit that
[replaced recovery](../decisions/051-one-id-one-history.md). All are fixed.

| Seed | What happened | The fix |
|---|---|---|
| 46747 at `8a3cd0c` | **A safety bug.** Two runs of `init` gave the same disks a seat in two clusters. A node of one acknowledged an entry of the other, because only statuses were checked for their cluster. | Every addressed message names its cluster. |
| 336 and 10 more of 30,000 | In relaxed mode, a leader died before it had told anybody of a loss. The next leader's report began one index too late. | Whoever stores void entries records the loss. |
| 36324 | A relaxed loss was recorded only beside the vote. That record was destroyed, and a recovery then omitted the loss. | The leader writes each loss into the membership. |
| 54473 and 3 more of 100,000 | An empty disk for a vacant seat never called the leader, which was not on its command line. The new rule for joining had caused this. | It calls the members of a cluster that has a seat for it. |
| 5893, and earlier 126736 | A relaxed learner was taken for an old copy, because a leader had cut off a lost entry that a witness remembered it holding. | A witness does not testify to an index within a reported loss. |
| 2966 | Two relaxed followers of three held a lost entry as committed. The leader could commit nothing, and nobody said so. | They halt, and raise the alarm. |

The four seeds that were open before:

| Seed | What became of it |
|---|---|
| 7317082 | The leader's note that a follower had diverged outlived the checkpoint that repaired it. The note now names the entry, and a follower that no longer holds it ignores the note. |
| 8136916 | The reported loss began after a deposed leader's last entry. It now begins after the last known commit, and the mutant `ReportLossFromLogEnd` keeps the old rule. |
| 7121373, 16325 | Both came from the rules by which a node chose between two histories of one id. Those rules are gone. |
