# Soaks of the simulator, and the seeds that catch each mutant

The table uses the old names of the mutants. The [list of words](../words.md#older-words) translates them.

At `4bf274c`, and again at `ad63a25`, seeds 0 to 99,999 broke no promise in 822 million steps. They had 8,987,494
acknowledged writes, 967,853 power losses, 491,727 boots in doubt, 567,305 elections, 80,139
checkpoints installed and 9,065 permitted losses. 95,235 runs healed, 4,581 rightly waited for an
operator, and 184 were cut short because a majority's states had gone wrong alike. That commit fixes
the one failure that the same seeds found at `7972968`.

## Without each rule

The rules are those of [doubt](../../docs/design.md#invariants) and of [the ledger](../../docs/design.md#the-state). "Seeds" is how many of the
first seeds broke a promise without the rule, at an earlier commit. A *story* is a script that keeps
every promise with the rule, and breaks one without; `make test` relies on it where seeds are rare.

| Rule | What it says | Seeds | The first broke | A story breaks |
|---|---|---|---|---|
| `EnterDoubt` | 1: a node whose log is possibly lost is in doubt | 21 of 174 | Voids |  |
| `KeepDoubt` | 1: a doubt outlives a restart | 20 of 586 | Durability |  |
| `Rewind` | 2: the leader rewinds a follower that restarted | 5 of 10,000 | Liveness | Liveness |
| `DoubtTarget` | 2: doubt ends only once the leader's log is held as far as the target | 20 of 8,897 | NoFalseAlarm |  |
| `DoubtTargetDurable` | 2: and held durably | 0 of 10,000 |  |  |
| `VoteAboveMark` | 3: no vote for a log below the mark | 21 of 1,980 | Durability |  |
| `OwnVoteAboveMark` | 3: nor for one's own | 20 of 218 | Voids |  |
| `UnknownMark` | 3: without the runtime copy, the mark is the end of the term | 12 of 10,000 | Durability | Durability |
| `Unanimity` | 4: a vote in doubt counts only if every voter grants | 21 of 520 | Durability |  |
| `SilenceIsNotGone` | 4: silence never counts as a gone disk | 20 of 1,587 | Durability |  |
| `MajorityOfMarks` | 4: nobody wins if a majority's marks exceed its log | 20 of 7,536 | Durability | Durability |
| `Window` | 5: at most W entries are acknowledged past the flush | 20 of 4,319 | Voids | Voids |
| `FlushFirstEntry` | 5: a term's first entry, and all from a membership until it is adopted, is flushed before it is acknowledged | 1 of 10,000 | Voids | Voids |
| `Voids` | 5: a leader elected in doubt appends W void entries | 20 of 826 | Voids |  |
| `StateIsSnapshot` | 6: state ahead of the log counts as a snapshot | 21 of 1,051 | Liveness |  |
| `DiscardDiverged` | 6: state that contradicts the leader's log is discarded | 14 of 10,000 | Liveness | Liveness |
| `AllNew` | 7: a cluster forms only when every initial member is new | 1 of 10,000 | OneLeader | OneLeader |
| `ExplicitInit` | 7: and only when the operator asks | 20 of 460 | | OneLeader |
| `ListenBeforeInit` | 7: and only after each has given an existing cluster time to call it | | | OneLeader |
| `CopySign` | 8: files that are not the same files reveal a copy | 20 of 679 | Votes |  |
| `Witness` | 8: a peer's memory reveals a copy | 20 of 2,117 | OldDisk |  |
| `Vetting` | 8: a starting node hears from a majority first | 20 of 2,115 | OldDisk |  |
| `EarlyQuorum` | 10: an early commit needs one voter more than a majority | 3 of 1,225 | Durability | Durability |
| `NoEarlyReshaping` | 10: nothing commits early from a membership on, until that is adopted | 0 of 5,000 | | Durability |
| `KeepIntent` | 10: an intent outlives a restart | 0 of 5,000 | | Durability |
| `AwaitEarlyCommit` | 10: a candidate waits if an entry that it lacks may have committed early | 0 of 5,000 | | Durability |
| `TornIfNobodyHolds` | 10: but not once no voter may hold that entry | 3 of 4,742 | Liveness | Liveness |
| `FlushVote` | Term and vote are flushed before a message depends on them | 21 of 147 | Votes |  |
| `WatchWrittenOnly` | Watchers read the log only as far as it has written committed entries | 15 of 3,000 | Watch | Watch |
| `CommitBeforeChange` | A leader proposes no membership before it has committed in its term | 21 of 70 | Majority | Majority |
| `AdoptPredecessor` | A node that holds two memberships takes the earlier one as committed | | | Durability |
| `NewId` | 7: an empty disk takes a new id | 22 of 86 | Votes |  |
| `ApplyFirstEntry` | A leader evaluates only after applying its own first entry | 32 of 51 | Linearizability |  |
| `OverlayDiesWithTerm` | Its overlay dies with the term | 20 of 2,710 | Linearizability |  |
| `MatchTerm` | A waiting reply matches index and term | 21 of 93 | Linearizability |  |
| `SawCommitted` | A reply that writes nothing waits until what it saw is committed | 29 of 40 | Linearizability |  |
| `ConfirmLeadership` | It, and any linearizable read, waits until leadership is confirmed | 28 of 40 | Majority |  |
| `OverlayIsConsulted` | A request sees the entries that are sequenced but not yet applied | 39 of 39 | Linearizability |  |
| `OutstandingReadsPinOverlay` | An applied entry stays in the overlay while an older read is outstanding | 28 of 45 | Linearizability |  |
| `PruningSparesLaterWrites` | Pruning an entry leaves a later change to the same key in place | 31 of 41 | Linearizability |  |
| `TicketDiesWithTerm` | What was read for one term's sequencer is never judged by another's | 20 of 8,424 | Linearizability |  |

`DoubtTargetDurable` is redundant with this log, and nothing catches its removal. The log makes a save
durable only with every entry before it, so the end of a doubt cannot outlast its target, and no vote
leaves before that save.

`CommitBeforeChange` is a second defense behind `AdoptPredecessor`, so it is checked directly, at each proposal.

## With three hops

These runs checked [the rule that lets followers count commits](../decisions/060-three-hops.md). Small messages take the bulk connection
at random from here on, so every seed has shifted.

| The build | Seeds | Steps | Acknowledged writes | Reads | Power losses | Elections | Broken promises |
|---|---|---|---|---|---|---|---|
| A restarted voter needs a target in every term | 0 to 39,999 | 380 million | 3,037,720 | 3,579,076 | 364,977 | 217,474 | 0 |
| The final rule | 0 to 39,999 | 379 million | 3,036,925 | 3,580,662 | 364,331 | 217,443 | 0 |

In the second soak 37,413 runs healed, 2,436 rightly waited for an operator, and 151 were cut short because a majority's states had gone
wrong alike. On the first build, seeds 0 to 4,999 caught the new mutants this often.

| Mutant | Seeds of 5,000 | Its scenario breaks |
|---|---|---|
| `ReadAtLeadersCommit` | 53 | Linearizability |
| `CountEarlierTerms` | 5 | Majority |
| `ForgetAnnouncements` | 0 | Linearizability |
| `CountPastMembership` | 0 | Durability |
| `CountWithLaterVoters` | 0 | Durability |
| `AnnounceBeforeSave` | 0 | Durability |

## With unconfirmed voters

These runs checked [rule 11](../decisions/070-unconfirmed-voters.md), without early commits. Every seed has shifted again.

Seeds 900,000,000 to 900,199,999 took 1.8 billion steps, with 14 million acknowledged writes and 1.8 million power losses. 187,330 runs healed, and
12,019 rightly waited for an operator. None lost a write. One failed, and [has since been fixed](../bugs/a-removed-id-was-admitted-again.md):

- **900054654** removes a learner and adds it again at once. The leader gives the new seat to its old id, just as the learner takes a
  new one, which the checks call a false alarm.

On the build just before, one of 80,000 failed, also for no loss:

- **800029104** runs `init` twice, and a volume of the other cluster is then mounted. Nothing was ever committed. The status names
  `recover --rejoin`, which the simulated operator does not run in that case.

Random runs missed [three](../bugs/two-voters-forgot-their-third.md) [ways](../bugs/a-rolled-back-leader-led-its-term-twice.md) for
[one rolled-back disk](../bugs/a-rollback-repeated-its-count-of-opens.md) to lose a write, which a review found. They seldom roll a disk back across
an election, a restart or a promotion.

Two seeds that had failed at e089171 were replayed there:

- **91008772** waited because two sound nodes had torn writes, whose intents named an entry that nobody held. Only early commits needed that wait, and it went with them.
- **93052323** was a false alarm. The simulator restored a copy of an earlier log of that machine, and assumed that the runtime directory would expose it.
  It now counts that as an unseen rollback, and with that change the old build heals.

## With compared entries

These runs checked [rule 13](../bugs/a-machine-restored-with-its-memory-loses-writes.md#comparing-the-entries). A new leader saves once more, so every seed has shifted.

| The build | Seeds | Steps | Failed |
|---|---|---|---|
| Just before the rule | 601,000,000 to 601,099,999 | 901 million | 601057951, [a wait during a promotion](../bugs/a-promotion-holds-up-an-election.md), which is open |
| With the rule | 603,000,000 to 603,099,999 | 906 million | None |

## With no excuse for bad disks

| The build | Seeds | Failed |
|---|---|---|
| `61fcce9` | 96,000,000 to 96,011,999 | None |
| `2b7250b` | 98,000,000 to 98,039,999 | Nine. Four met [a deadlock](../bugs/a-damaged-tail-excused-a-rollback.md) and one [a false halt](../bugs/a-sound-node-halted-for-members-that-were-only-away.md), and one [a member that was added again](../bugs/a-member-that-was-added-again-elsewhere-never-joined.md), all since fixed. In one the simulated operator did not follow the status. For two, see below. |
| With those fixes | 98,000,000 to 98,079,999 | The same two, 98054187, and two in which a new action of the simulated operator adopted an old copy. That action was taken out again. |
| Without that action | 99,000,000 to 99,099,999 | 99035648 |
| With the fixes for late answers | 100,000,000 to 100,059,999 | None |
| `6554a3b` | 101,000,000 to 101,029,999 | 101016386 |

No seed lost a write or gave a wrong answer. These remain, so a long soak can fail:

- **98019207, 98026292 and 99035648.** An empty node that is being added calls only a member that has since been removed, and nobody calls it. Its status names that member. In the first two its command line is from an earlier `member add`, which the simulated operator never renews.

In 101016386 [a late status had shortened a record of terms](../bugs/a-late-status-shortened-a-record-of-terms.md), which has since been fixed.
In 98054187, and in 811356905 of [an outside check](outside-check-95b3372.md), [the check was wrong](tests-that-were-wrong.md#two-seeds-that-a-check-had-failed). Both passed once it was replaced.

## With the rules for witnesses and staging clusters

| The build | Seeds | Failed |
|---|---|---|
| `aaf51c1` | 940,000,000 to 940,029,999 | None |
| `db63123` | 941,000,000 to 941,099,999 | 941021641, in which [a new node calls only removed members](../bugs/a-new-node-calls-only-removed-members.md) |
| `1a1f2cf` | 814,240,000 to 814,269,999 | 814257754 likewise, and 814248160 and 814257304 |
| `858e36d` | 942,000,000 to 942,049,999 | 942029415, whose new node also fails to join, and 942044496, which looks like 814257304. We traced neither to its end |

We judge the checks too strict in 814248160 and 814257304, and have not changed them. In 814248160 a relaxed leader rightly waits for an entry that no voter can read, but names an earlier one, which is the only one that the check tries.
In 814257304 a witness discounts an index that lies within a reported loss, as it must, and the check does not.

## With ids bound to addresses, and two outsiders needed

Two of the seeds 6,000 to 45,999 failed, and neither lost a write or gave a wrong answer. In 31721 an old copy [waits for a second outsider](../decisions/073-one-outsider-is-not-enough.md), which stays open.
In 42025 the operator's request to vouch waited behind a client's writes on the same connection. The server gives such calls a connection of their own, and now the simulator does too.

## With rolling upgrades

| Seeds | What they have | Failed |
|---|---|---|
| 5,000,000 to 5,002,999 | Upgrades | None |
| 5,003,000 to 5,032,999 | Upgrades | None |
| 1,000,000 to 1,019,999 | Late acknowledgements | 1005974, in which [a sound node halts](../bugs/a-term-that-only-a-state-knew-halted-a-sound-node.md). That stays open |
| 4,020,000 to 4,021,499 | Large deletes and leases | None |
| 4,140,000 to 4,141,499 | Users and leases | None |
| 5,190,000 to 5,191,499 | Upgrades, leases, and checkpoints for empty disks | None |

The first three rows ran on the replica of `e57e2416` or just before it, and the others on `36530340`. No seed lost a write or gave a wrong answer.

## With every mix of features

Users, large deletes, late acknowledgements and upgrades each had a range of seeds, so no run had two of them, and the default soak had none. From 10,000,000,000 on, nine bits of a seed now choose its features, and `make sim-soak` starts there.
All lower seeds replay as before. A user now also makes the large deletes.

Two checks had never met users beside large deletes, and were wrong. Neither failure was the product's.

| Seeds | What was wrong | Its replacement |
|---|---|---|
| 67 of the first 1,024, such as 10000000025 | The check of hidden rows read them without a login, and panicked at the refusal | It reads as the operator |
| 10000000542 and 10000006015 | The model of rights counted a deleted key among those of a lease until it was swept, and so expected a renewal to be refused | It counts the keys that clients can see. That is as strict, since a refusal for a deleted key now fails |

| The build | Mixed seeds | Failed |
|---|---|---|
| `ff2d2d40` | The first 27,500 | In 10000018642 the node with the longest log hung after a power cut, which was a known issue. In 10000025511 a sole voter found its corruption while the check awaited its leases, so that check was too strict |
| Just before `8e9a2dd8`, with the changes below | The first 12,000 | In 10000009249 a rebooted sole voter [waited](../decisions/200-evidence-makes-a-node-wait.md) for a removed node that its settings named. That node was up, but an empty disk answers no caller that it does not list. Seed 5342 meets the same [open bug](../bugs/a-sole-voter-waited-for-an-empty-outsider.md) |

No seed lost a write or gave a wrong answer.

## With narrower excuses

| What was spared | Now |
|---|---|
| A run that ended in a wait for the operator showed no loss, since nothing committed afterwards, and the recovery reported whatever was gone | Each undamaged disk must then still hold every committed entry that it has synced. A planted loss fails. Scenarios in which a fork can spread are left out |
| Any machine that was restored with its memory could halt, or give up its data | Only a restored leader or the holder of a fork may halt. The others may only take a new id |
| A node's own word about its doubt excused a wait | It counts only if a fault has struck that machine |
| About one seed in 10,000 caught `SkipVerification` | One mixed seed in 11 rolls back a node that can hear nobody. 21 of the first 1,500 catch it, and `make test` requires one |

A full disk still excuses every refusal for room, and the operator still adopts whichever node is named. Neither can hide a loss: a refused write must not commit, and no disk that was rolled back is adopted.

## With moves of seats and leader priorities

From seed 20,000,000,000 on, half of the runs move seats to other machines and at times back, and half give the machines priorities. A bid needs 10 s with one leader, so the faults of such a run rest once, until about the hand-over.
The 13,824 seeds from 20,000,000,512 on took 530 million steps. None lost a write or gave a wrong answer. One found [leases that never ended](../bugs/a-batch-of-expiries-was-never-split.md), which has to do with neither feature.
