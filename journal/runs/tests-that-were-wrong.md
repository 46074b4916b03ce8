# Tests that were wrong

When a fault test fails, we fix the system. These are the times when the test was at fault instead. Somebody
who did not write the change then read each, and asked what the old test would have caught that the new one
does not. Many were tightened again, and some are still weaker. Each verdict says so.

## The fault runner

| What was wrong | What replaced it | Verdict |
|---|---|---|
| etcd seemed to have two leaders in a term: it reads its leader and its term at different moments | 5ffed5d: only Tidemark is held to that | Sound. Every answer of Tidemark's is still checked |
| An election's votes were compared with the leader's member id, but a vote names a disk, and the two differ in a seat that `member add` or `recover` made vacant. A sole voter after `recover` has no votes but its own | 7450453: the leader's own vote gives the name, and that one election is excused | **Tightened.** Once the leader had moved on, a vote for anybody counted; and one node could lead a term under two ids. The member id is used again, except in such a seat, where the votes must agree. A leader is a node *and* an id |
| After a relaxed blackout, a write was taken for lost although an unanswered swap on it had survived | 46b5dbb: the swap vouches for the write that it named | Stricter: the point above which losses are forgiven can only rise. A planted history shows it |
| A story deleted four states while unread rot lay in the fifth, so no good copy existed | bf44e97: the scrub must first find and repair the rot, which is a new check | **Tightened.** It also shut the survivor down cleanly before `recover`, which then never had a log to apply. It is killed again, unless its log was given rot |

## The simulator

| What was wrong | What replaced it | Verdict |
|---|---|---|
| A founder that answered before the first commit was taken for a disk that had not been swapped in | 0745a80: founders may | Sound. A disk that founds a second cluster fails at its first commit |
| A sole voter that crashed before flushing its term seemed to lead it twice | 0745a80: that term is annulled | Sound. A term that a disk has spoken in and forgotten fails first |
| A commit needed a majority of the latest membership, which a leader may not know yet | 0745a80: or of the one before, if the leader was behind. Holders are counted by disk | Sound, and stricter in the count |
| A node that wiped itself needed a *committed* entry against it | 0745a80: any entry of a later term will do | **Tightened.** That also excused a strict cluster, and a new id. It now excuses only a wipe in a relaxed one |
| The cluster had to heal after a majority's states had strayed | 0745a80, 462e358: the run ends and is counted; the strays are counted at the wipe | Sound. Nothing tells that majority from a right one |
| The tidemark was read before the checks had seen the commit under it | b1f9823: such a reading is skipped | **Tightened.** Skipping let it trail. It is now also read after each commit |
| A relaxed cluster had to heal when a committed entry was on no disk | 2ca6039: it may wait for the operator, if it says so | Sound. Every state and log is searched, and a disk must have been damaged |
| Damage was judged detectable by a runtime directory that was about to go, or was itself of a rolled-back disk | 2ca6039, 313031c: it is judged as if there were none | Sound. A rollback must still be found whenever every majority has a witness |
| A majority was counted in a membership that only a lost disk knew to be committed | 313031c: it is counted in the newest that a survivor knows | **Weaker.** See below |

**The one that stays weaker.** A membership takes effect on a node when that node knows it to be committed. If
the only disk that knew of a removal is lost, the others still count the removed voter, and may see no majority
where there is one. They say so and wait for the operator, and no answer is wrong. But it is a limit of the
system and not a mistake of the test, which now excuses it. It is rare: none of seeds 3,000 to 14,999 needed
the excuse. [design.md](../../docs/design.md#invariants) states it.

The simulator's random constant was changed once, in 0745a80, while four seeds were failing. One is kept as a
story. The other three were the wipe and the strays above.

## Smaller tests

These were corrected before their first commit, except `inspect`'s (41d53a0), so they were read as they stand.

| Test | What was wrong, and the change | Verdict |
|---|---|---|
| A lost sector in the MANIFEST | One offset lay outside the file. They are now taken from its length | Sound: two places in the last write, one early, each with one exact outcome |
| Power cuts under the state | One cut at each point became three | Stricter |
| raft-rs members | A forwarded proposal may find no leader, so `ProposalDropped` is allowed | Sound. Only proposals get that error, and Raft may drop them |
| `inspect` | The leader could append between the status and the kill | Sound. Nothing may be missing, and only membership entries may follow |
| `etcdctl` does not resend | The leader is frozen, so that the outcome is surely unknown | Sound. A second try would succeed, and fail the test |
| Metrics | Only a follower times `read_index`, so it is read there | Sound |
| A node stays out | It waited 2 s for no answer, and the refusal takes 17 s | **Tightened.** A late answer passed. It now waits for the refusal, of a serializable read too |

## The five tightenings, read again

A third person, who wrote neither the tests nor the changes, compared each part of 983ba6c with what it replaced.

| Tightening | At least as strict? |
|---|---|
| An election's votes | **Not quite.** It gained the member id and agreement among the votes, but dropped one thing that 7450453 had: a leader whose disk had lost its *own* vote passed, if three others held theirs. 2e41832 requires that vote again. It only adds a condition, and was written by this reader |
| The survivor of `accept-loss` | Yes, against bf44e97. Against the first version it is still milder in one case: a survivor whose log was ever given rot in that run is shut down cleanly, even if the rot is long gone |
| A node that wipes itself | Yes. The excuse is the old one with two more conditions |
| The tidemark | Yes. Every old reading is still taken, and the highest counts |
| A node stays out | Yes. Silence and any error used to pass; now only "not applied" does, for both kinds of read |

## Changes beside the store of values

Read by someone who wrote none of them.

| Change | At least as strict? |
|---|---|
| 6d4f6ec: a dead watch, a survey without its tail, a machine that finishes twice | Yes. Each only adds a way to fail |
| 8f59051: writes resume within 24 ticks | It is new, and replaces nothing. Without its fix it fails, at 32 ticks. It covers only a strict cluster at rest |
| 5a723c9: a stray state pads a length, where it repeated its effects | Yes. The keys stay right, and only the hash differs |
| `.blob` became `.values` in the tests of damage, checkpoints and the fault runner; the counts of files rose; 150 flushes became 250 | Yes. The counts are still exact, and the MANIFEST must still cross a block |
| The same in the tests of rot in a transfer, and of a disk that does not flush | **Tightened.** A blob file's place is taken by three kinds of file. Both now try `.slots`, and the second the list too |
| A transfer of six files, with bent bytes | **Tightened.** The first 130 bytes were each bent, and the listing had grown. It is 180 now |
| The killed process asks for its flushes | **Tightened.** No flush that RocksDB starts by itself had values any more. A test of its own has one |
| The pressure test uses short values | Yes, for memtables. Nothing tests the pressure from values that are held |
| "The same answers across flushes and restarts" was not changed | **Tightened.** Rows alone never filled a memtable, so it had stopped flushing. It now flushes, and checks that it did |
| Without FUSE, the state's power cuts passed in silence, and 120 faults counted as survived | **Tightened.** Each test says NOT RUN, past the harness. A mount that fails after the probe fails the test |

The reader made one change that is not just an addition. "A value stays while a view or the flushed rows name it"
took a collection as proof of a flush. Collection no longer waits for one, so the test now waits for both.

## A fleet's time to heal, and time to be read

`--settle-seconds` (60) was half for healing and half for the last read of every key. With 1.8 million writes a cluster,
the runner stopped the nodes in the middle of that read, and then blamed them for it. efe4b0b splits the flag into
`--heal-seconds` and `--read-seconds`. Someone who did not write the change read it.

| What | At least as strict? |
|---|---|
| The defaults, and the test on loopback | Yes. 30 + 30 and 15 + 15 are the old limits exactly, and no check was touched |
| The limit on healing | Yes. It is still 30 s, and more time to read no longer lengthens it. A scan that fails, or is cut off, still fails the run |
| `--read-seconds 90` | For every promise, yes, and a read that finishes checks more keys. It is milder in one thing: scans may end 120 s after the faults, not 60. Nothing promises their speed. In the repeat they ended within 38 s, so it did not need the extra time |
| Faults from outside that end by `--seconds` | Yes. They are the same faults, now all under load. Healing is promised once faults have ended, and three had come after its clock began |

None of this excuses seed 700, whose node needed 30.3 s even from the end of the partition. That was
[the server's fault](faults-bugs-found.md).

## The wait for the scrub

Before a state becomes the only copy, `await_scrub` restarts its node and allows 120 s for unread rot to be found and
repaired. Seed 7200 failed that at 40,000 writes/s. f6a2c6a keeps the 120 s, and gives that restart a `--scrub-rate` of
the state's bytes over 45 s, if that is above the default. Someone who did not write it read and tried it at e9964e4.

| Question | Answer |
|---|---|
| Was the old test wrong? | Yes. The scrub promises a rate. After its 30 s of rest, the default reads 755 MB in the time left, and that state had over 1 GB |
| Is the new one as strict? | Up to 377 MB it is the same test. Above, the limit, the load and the check are the same, and the flag must work too. It is milder in one thing: from 377 to 755 MB a scrub may be up to twice too slow, where it had less room |
| Can it fail? | Yes. A server whose scrub skips the state failed 8 of 8 runs of `--seed 7310 --runs 8 --rate 1000 --story rot --seconds 60`, and the real one passed all 8. At `--seed 7300 --runs 4 --rate 200 --seconds 45` it passed: no rot there needed the scrub |
| Does it pass every correct server? | **No.** See below |

The timeline says "unread rot was found and repaired" also when a start finds the rot or drops its file, so that line
is no proof of the scrub. Nor is the pass of seed 7200 at e9964e4, which never had to wait.

**It allows for no growth.** Only `rot` rests the clients for the wait. Elsewhere a pass reads the files that there are
30 s after the restart. In a scratch copy, a story put rot in the oldest file of values after 22 s at 40,000 writes/s,
and the pass took that file last, as a shuffle may. One run a row:

| Rate reckoned from | State at the restart, and in the pass | Rate | Server | Result |
|---|---|---|---|---|
| The state, as now | 435 and 979 MB | 9.7 MB/s | As it is | Failed. Even at its full rate that pass would end after 131 s |
| The state and its growth | 435 and 964 MB | 23.4 MB/s | As it is | Failed, and again when repeated to count its steps |
| The same | 427 and 960 MB | 23.2 MB/s | Without the log's pass | Found after 70 s, repaired after 88 |

**The second row is the server's fault.** The log's pass and the state's take turns under one rate, and the log's goes
on to segments that were sealed after it began. Under load it never ends, so the state got 10.4 of 23.3 MB/s. The
documents promise the state the whole rate. 2f44c59 did not touch this.

**How the test should be.** Keep the 120 s and the load. Reckon the rate from the state's bytes, plus `--log-retain`,
plus what the load offers in the 30 s of rest (its rate times its mean entry, or nothing if the clients rest), over
45 s. A pass then ends by 75 s, which leaves 45 for a transfer that took 18. Write the bytes and the rate in the timeline.
Since the shuffle and the timing decide whether a run meets the worst case, the rate also needs a test of its own:
beside a log that grows faster than it is read, the state must get what the documents say.

### Read again at a6aaa32

5e2e5d9 reckons the rate in that way, from the whole data directory. a6aaa32 gives the log's pass a rate of its own, and
adds that test. Someone who wrote neither read both, and staged the same worst case once, with the rate and the scrub as
committed: `faults --seed 7400 --runs 1 --rate 40000 --story rot`, which had 32,600 writes/s acknowledged.

| Reckoned | State in the pass | Rate | Result |
|---|---|---|---|
| 1,062 MB | 965 MB | 23.6 MB/s | Passed. Found after 69 s, so the state had its whole rate, and repaired after 90 |

| Question | Answer |
|---|---|
| Is it as strict? | The limit, the load and the check are the same. All 13 waits at 1,000 writes/s kept the default rate, so there it was the same test. The old scrub failed this case at 23.4 MB/s (the second row above), and so would still be caught. It is milder where it reckons too much: shared files count twice, and a churning load counts as 330 MB of growth although its state levels off |
| Does it pass every correct server? | **Up to about 3 GB.** The 45 s that are left for the repair do not grow with the state. Under load, transfers took 20 s here, 24 s in seed 7200's wait, and 52 s once that state was near 4 GB |
| Does the new unit test hold the rate? | It holds the schedule, on a virtual clock. It does not run the scrub's loop, or the shared budget |

The same fixed 120 s are allowed for every healing, and seed 7200 [missed them](fault-checks.md#earlier-checks) in
`accept-loss`, with 5.9 GB. That is recorded as a failure, and the test was not changed.

## Changes that came with `init`, intents and the rules of recovery

A checker who had written none of the code read each of these changes, up to `5b279f3`. The checker also searched the
differences since `47201f2` for weakened checks that nobody had listed, and found none.

| Commit | The change | Verdict |
|---|---|---|
| `bdee154` | After a power cut, a bare majority may wait if two of its nodes have a torn last write | **Weaker, and justified:** two damaged tails look like two torn writes. The excuse trusts the node's own intent, and nothing limits how often it applies |
| `b40c97e` | The simulator counts, and does not fail, a run that destroys every synced copy of an unmarked commit | **The old test was not wrong.** This is an exception to the promises, added after seed 12211 failed. As first written it would have excused a real bug, and it was accepted only after `2486b8f`. The tests now allow one such run in their 3,000 seeds |
| `2486b8f` | A cluster with two torn writes and two missing disks may wait for an operator | Weaker for availability, and needed for safety. Accepted |
| `49da4ca` | The simulated operator empties a damaged founder's disk that blocks `init` | Accepted. It touches only founders without a committed cluster, or with a foreign one |
| `b52b513` | The scenario that creates a cluster now runs `init` | As strict or stricter |
| Several | A full disk no longer excuses an exit, and damage to the last write is no longer left out | Stricter |
| `16f63ae` and before | A unit test required a node to give up a later term to an established recovery. That was a bug, and the test now requires the refusal | Stricter |
| Several | Tests of members, watches, formats and the log followed changed signatures and messages | No weakening was found, but these were only skimmed |

## Tests that went with relaying

[Relaying was removed](../decisions/049-paced-appends-and-relays.md#relaying-was-removed), and with it three of the simulator's scenarios.

| Scenario | What covers it now |
|---|---|
| `followers_that_cannot_reach_each_other_are_sent_their_entries_directly` | `followers_that_reach_only_the_leader_keep_up` has the same fault, writes and checks, without the mutant of the removed rule |
| `the_leader_of_five_sends_an_entry_twice_and_its_followers_send_it_twice` | Nothing. It had no fault, and counted relayed appends |
| `a_late_request_does_not_relay_the_entry_of_a_later_leader` | Nothing. The message that it delayed no longer exists |

**Verdict of [the repeated check](check-of-the-hot-path.md#the-repeat-after-the-last-fixes).** As strict. The first scenario's steps are unchanged, line for line. The other two tested only deleted code.

## Tests of a node that deleted its state to make room

[That feature was removed](../decisions/054-a-full-node-keeps-its-state.md), and its tests required it. The replacements are in
`crates/cli/tests/e2e/full_disk.rs`, and failed before the removal, the last two in their first form.

| Removed | Replaced by | Why it is as strict |
|---|---|---|
| `an_old_state_makes_way_for_a_new_one_but_only_while_a_majority_has_that` | `a_node_with_no_room_for_a_second_state_keeps_its_own_until_it_gets_what_it_asks_for` and `a_full_node_keeps_the_only_sound_state` | The disks, the load and the final check are the same. The state must now be kept even while a majority reports a sound one. The node must heal with exactly the room that it names. It no longer has to heal without any |
| `a_follower_that_was_too_full_to_take_the_deletes_gets_its_space_back` | Two tests named `a_follower_that_missed_the_deletes_gets_its_space_back_from_peers_...` | One has the same disks, load and final check, and the other gives the peers larger disks. The node must ask for room, and its applied index must never fall. It may be given what it names once, at most 72 MiB, and must then free the same 64 MiB on top of that |
| The unit tests of `make_room.rs` and of `fits_only_without_state` | Nothing | Their code is gone |

The first replacement of the second test was itself wrong, and failed in 6 runs of 10. It required the node to go on asking for
room after the deletes. We read the logs of five of those runs. In four, the node had fetched the emptied state and healed without
help. In the fifth, it asked for room in other words than the test expected. The present tests passed 12 runs of 12.

**Verdict of [the outside check](check-of-recovery-by-seeds.md).** The old tests were wrong, because they required the deletion. The
first replacement was weaker in two ways that the table does not say: it stopped the follower cleanly instead of killing it, and it
had lost the phase in which the third node is down. Both are back. After the kill, the applied index is compared with the last
snapshot's. The second replacement is weaker in that the node may need room from the operator, which follows from the removal.

## Tests of a recovery that kept the cluster's id

A recovery now makes a seed, and `init` makes a new cluster from it. These tests required the old behaviour.

| What the test required | What it requires now | Why it is as strict |
|---|---|---|
| A recovered or restored directory served without `init` (`backup.rs`, `formats.rs`, `recover.rs`, the scenario `accept-loss`) | The test runs `init`, and makes the same checks | `accept-loss` also requires `init` to refuse while a survivor holds its data, and a restore must report its loss |
| The cluster kept its id, and nodes with lost writes gave them up unasked (`recover.rs`) | The id changes, and those nodes halt until they are emptied and added | The lost writes and their revisions still never return |
| Old nodes refused a stale recovery, by eight rules (`stale_recovery.rs`, the scenario `stale-recovery`) | The same stories, in which `init` is run too and must refuse | Every sale is still checked. A node that is behind the seed must now keep its data too, and the pause of 9 s that spared the clock rule is gone |
| Empty disks took up the id of a cluster that had no leader (`init.rs`) | They stay without a cluster, and name the member that has called | They must still serve nothing, and `init` must still refuse |
| A removed member's recovery was not obeyed (`trust.rs`) | It also becomes a cluster of its own at its old address, which must halt nobody | Stricter |
| An interrupted recovery refused to start, and then jumped its revisions (`testing/faults/tests/recover.rs`) | It is a seed that says that it is incomplete. The jump has a test of its own, with a power cut at every file operation, and so has `--rejoin` | One check is weaker: the preview of a seed no longer says how far the node had got. It must not claim to know of no loss |
| The fault runner took `possible_loss` for one range | It takes each range by itself | One range from the first loss to the last would have excused the writes between them |

**Verdict of the outside check.** The old tests were wrong, because each required a rule that has been replaced.

| Row | Verdict |
|---|---|
| Served without `init`, the cluster's id, empty disks | As strict |
| A stale recovery | **It was weaker.** The stories of a node that is recovered twice, and of a removed member's disk, had lost the 6 s in which a wrong decision can show. They wait for that again |
| A removed member's recovery, and `possible_loss` as one range | Stricter |
| An interrupted recovery | Weaker only in the preview's words, as the row says. Accepted, since the reported range is checked exactly after every cut |
| Not listed above: five scenarios in the simulator's `recovery.rs`, and four mutants, went with the old rules | Accepted. The rules that they broke are gone, and scenarios with mutants of the new rules took their place |

## Three checks of the simulator, and two of real processes

| The check | Why it was wrong | What it requires now |
|---|---|---|
| `rightly_awaits_operator` judged a stuck cluster by the latest membership that any process had heard of | In seed 47896, only outsiders still knew of a removal, and no member believes an outsider. That is the documented case of "the only disk that knew of a removal is lost" | It goes by the latest membership on a disk that some member takes for a member |
| `is_sound` took a damaged node for sound as soon as its doubt had ended in memory | A node crashed before it had saved that, and was rightly in doubt again. The check required it to serve in a bare majority | The end of the doubt must be on the disk |
| `check_halt` allowed a halt only for a diverged state | A relaxed node now also halts if it holds a lost entry as committed, and the leader cannot commit without it. It used to hang | It allows that only if a later leader has really put another entry there |
| The loss began exactly at a corrupt entry, also on a disk whose state was gone (`recover.rs`) | It begins where the preview said, and no later than that entry | Without its state a node may not know its last commit, and then rightly reports more. A node with its state must still report none of its committed writes |
| New: two tests in `rollback.rs` required a rolled-back majority to stop, although the witnesses could be frozen before they had heard of its progress | They first wait for a witness's record, and require the nodes in it to lose their ids | Stricter. Where no witness recognises the three, two other tests require the witnesses to halt |

**Verdict of the outside check.** It read the changes, and did not replay the seeds that had failed.

| Row | Verdict |
|---|---|
| `rightly_awaits_operator` | The old check was wrong. The new one excuses only the documented case, since the disks must still be beyond repair and a node must say so |
| `is_sound` | The old check was wrong. The new one is as strict, and also fails a node that never saves the end of its doubt |
| `check_halt` | **It was weaker.** It did not ask whether the leader could commit without the node, and the simulated operator rejoins every node that halts. A server whose relaxed nodes always halted on a lost entry passed 3,000 seeds. The check now requires that no majority is free of lost entries. That server fails it, and the real one passed 25,500 seeds |
| The start of the loss at a corrupt entry | The old test was wrong for a disk without a state. The new one would accept too wide a range there, which is safe. `testing/faults/tests/recover.rs` still checks the exact start |
| The two tests in `rollback.rs` | The premise was wrong. But one test waited for a record of three nodes, and required only two to lose their ids. It now requires all three |

## Tests of the first rules for a slow leader

[Those rules were replaced](../decisions/055-slow-leader-trials.md). Every fault test of them remains, in the simulator and on real
processes, with the same faults, load and limits.

| The change | Why it is as strict |
|---|---|
| The scenarios' shared step now takes the most elections that it allows | The existing scenarios still require exactly one. Only the two new ones in which a successor may have to abdicate allow two |
| The unit tests of the symptoms, surveys, probation and doubling back-off went with their code | The new comparison, trial and back-off have unit tests of their own |

**Verdict of the outside check.** As strict. No existing scenario lost a fault, a limit or a check, and each still requires exactly
one election. The old tests were not wrong, and only the unit tests of deleted code went.

## Tests that expected one bad value to fail the whole state

[A bad value is now fetched from a peer](../decisions/064-repair-by-value.md), and fails nothing else.

| The test | It required | It requires now |
|---|---|---|
| The helper `after`, and `passes_that_are_always_cut_short_still_come_to_every_file`, in `store/src/tests/corruption.rs` | Damage to any file fails the open, a read or the scrub | The same for every other file. Damage to a blob file is counted in the store's report, and the store goes on working. No read may be wrong, as before |
| `a_corrupted_file_is_not_installed_and_its_donor_learns_of_it` | The donor declines, and its state fails | The same for a table and the MANIFEST. For a blob file the donor declines, reports the file, and gives no further checkpoint with it |
| `a_damaged_state_is_reported_and_replaced_by_a_checkpoint` | A bit is flipped in a value | It is flipped in a table |
| `corruption_that_no_read_would_touch_is_found_in_the_log_and_the_state` | A flipped value fails the state | A flipped value is reported, and then a flipped table fails the state |
| `a_full_node_keeps_the_only_sound_state` | Both donors have a flipped bit at one offset, and a backup fails | Both have it in the same value, since they would otherwise repair each other. The backup must also say that the file is unrepaired |
| The crash tests in `store/src/blobs/tests/mod.rs` | Opening fails if a listed file is missing or short | Opening now tolerates that, so the tests themselves fail if it finds such a file |

**Verdict of [the outside check](check-of-the-hot-path.md).** The old tests were wrong, because they required the behaviour that was replaced. It read them as of `5fecf0e3`.

| Row | Verdict |
|---|---|
| The helper `after`, and the short passes | As strict. Every read is still compared with the model, and a bad blob file must now also leave the store working |
| The corrupted file and its donor | As strict. It was [later removed](#tests-that-went-or-changed-with-transfers-by-value) |
| The damaged state that a checkpoint replaces | As strict. It needs a failed state, and only a table still gives one |
| The corruption that no read would touch | Stricter, since it now requires both kinds to be found |
| The only sound state | As strict, with one more condition on the refusal |
| The crash tests | As strict. The added call fails on any listed file that the open has noted as damaged |

## A mutant that gained a second defence

With [three hops](../decisions/060-three-hops.md), the scenario `a_learner_and_a_deposed_leader_are_no_majority_of_three` no longer
caught the mutant `LearnerConfirms` in strict mode. A strict learner that has no voter's answer has no ceiling either, so it serves no
read even with the mutant. The scenario still runs unchanged in strict mode, and must keep every promise there. It now runs in relaxed
mode as well, where there is no ceiling to wait for, and must catch the mutant there.

**Verdict of [the outside check](check-of-the-hot-path.md).** As strict. The strict scenario is unchanged, and the rule that the mutant breaks is the same code in both modes.
The mutant is caught in relaxed mode.

## Tests that changed with the hot path

These changed with decisions [57](../decisions/057-recent-rows.md), [58](../decisions/058-one-loop.md), [59](../decisions/059-one-point-of-admission.md) and
[61](../decisions/061-smaller-changes-to-the-hot-path.md). The list was made from the diffs.

| The test | Before | Now | Commit |
|---|---|---|---|
| The simulator's random clients | Of 16 requests, 12 were writes and 4 read a range | Of 20, 12 are writes, 4 read a range and 4 read single keys. So writes are 60% of the calls, and not 75%. Every seed shifts | `af7f6bc8` |
| The simulator's random plans | Every call went straight to the router, with no deadline but the router's own | Calls pass admission, with a deadline of 17 election timeouts. A third of the plans have a share of 4 units, a third have 16 open writes at most, and half have 3 connections in place of 100. One call in 11 gets no memory for a second attempt. So some calls now wait or are refused before they reach the router. Every seed shifts | `8cf71c79` |
| The simulator's scenarios | Every call went straight to the router | Calls pass admission, whose fixed limits are set very high. It can still shed writes under a lasting backlog | `8cf71c79` |
| The simulator's network | Small messages always took the control connection | One in four of those that may ride along takes the bulk connection, and meets its cuts and its backlog. Every seed shifts | `463721f5` |
| The unit tests of `server/src/admission.rs` and `api/session.rs` | They checked the limit on writes, its doubling in a failover, that a busy connection is refused first, and that a write with an unknown outcome is not sent again | They went with their code. `core/src/admission` has tests of the first three. The fourth has only the mutant `RepeatUnknownOutcome`, which random seeds must catch | `8cf71c79` |
| The four unit tests of the load meter and the policy in `server/src/api/threads.rs` | They checked when connections spread and gather, also under a series of bursts | They went with their code. `threads_are_added_at_once_and_given_up_slowly` tests the new rule | `8cf71c79`, `829a04ee` |
| `a_late_response_to_an_abandoned_request_releases_nothing` | A request for a read index was overdue after one election timeout | It is overdue after eight, since one was the cause of a fault | `accf4d18` |
| `at_twice_the_capacity_writes_stay_quick_and_the_throughput_holds` | The model had 2 s of overload before it was judged, and had to lift its limit within 1 s of a lighter load | **It has 4 s and 2 s,** because shedding now begins after 1.2 s and ends after 1 s, where both took 0.3 s. The bounds on latency and throughput are the same | `accf4d18` |
| `a_connection_moves_away_while_it_is_heavy_and_back_when_it_is_light` and `the_writer_of_an_old_connection_passes_on_a_call_for_the_new_one`, in `peer/outbound/tests.rs` | They checked the moving of a peer's connection, and a wake-up that its old writer could lose | They went with that code. A new test checks when small messages ride along | `6c80c4e7` |
| `messages_stay_whole_and_in_order_…`, in the same file | The connection moved after every write, and the test checked that it moved. Small messages had up to 2,000 bytes | They have up to 16 KiB, so that some rounds are for the driver and some for the sender. The test does not check that both threads wrote | `6c80c4e7` |
| `a_peer_that_lets_its_queue_fill_loses_the_connection_and_sees_no_gap` | After the overflow, the peer read up to the second message, and one more message was sent | The peer reads one message before the overflow, and **nothing is sent after it** until the new connection is up | `6c80c4e7` |
| `a_peer_that_closes_either_lane_is_dialled_again_and_sent_nothing_old` | It also waited until the sender thread had no task left | It does not, since the peer's task now stays on that thread | `6c80c4e7` |
| `a_pass_over_the_state_counts_the_bytes_that_it_reads` | It wrote 400 entries with four snapshots | It writes 300 with three, because [the collector would merge](../decisions/063-merging-blob-files.md) four blob files while they are counted. The count must still be exact | `7bcb26fd` |

**Verdict of [the outside check](check-of-the-hot-path.md).** Two changes were weaker than they needed to be, and were tightened.

| Row | Verdict |
|---|---|
| The simulator's clients, plans, scenarios and network | No check or limit was touched, and each change adds a path that the server has. A seed has a fifth fewer writes for each call, and old seeds no longer replay. With the mutants compiled in, all 172 of the simulator's tests pass, so every mutant is still caught |
| The unit tests of admission | As strict. The fourth case has a unit test too: `a_connection_has_two_costly_calls_at_a_time_…` requires an unknown outcome to reach the client. But no test, old or new, held a node to a call's `grpc-timeout`, and [it stopped keeping that](check-of-the-hot-path.md#findings) |
| The unit tests of the load meter | They tested deleted code. The new rule missed a load that the old one handled, which is [finding 2](check-of-the-hot-path.md#findings) |
| The late response | As strict about what it releases. The limit is the server's own constant, so a request that is lost on a live connection now costs its reads 2.4 s and not 0.3 s |
| Twice the capacity | **It was weaker.** The old test was not wrong: the server now sheds later, on purpose. But the policy needs only 3 s to begin, and still ends within the old 1 s. The test now allows just that. It fails at 2.5 s |
| The moving connection, and its old writer | Accepted. The code is gone |
| Messages stay whole | As strict in effect. In one counted run the test's thread made 1,309 writes and the sender 1,070. Nothing requires that both write |
| A queue that fills | **It was weaker.** A server that dropped the overflow, took later messages and closed 2 s afterwards passed 5 runs of 5. The test now sends a message after each that the peer reads, and that server fails 5 of 5 |
| A peer that closes either lane | As strict. `a_removed_member_leaves_nothing_on_the_senders_thread` still waits for the task to end |
| The pass over the state | As strict. The count is still exact |

## A test that waited for a race

`the_collectors_debt_is_back_pressure`, in `store/src/tests/blobs.rs`, failed once with "never happened: a flush during a rewrite". It
wrote and took snapshots for up to 120 s, until one snapshot ended while the collector was still at work. Nothing makes that happen: a
collector that always finishes first has no debt, and is right to slow nobody.

The test now holds the collector in the middle of a rewrite, with a corrupt value that a slow peer must supply. It requires no debt and
no pressure before the next flush, the exact debt and full pressure after it, and neither once the peer has answered.

**Verdict of [the outside check](check-of-the-hot-path.md).** The old test was wrong. The new one is stricter, since it requires an exact debt, and none before the flush.

## Two tests that relied on one failed read failing the log's open

The log now [reads again after an error](../../crates/log/FORMAT.md#a-bad-sector). Both tests are in `log/tests/promises`.

| The test | It required | It requires now |
|---|---|---|
| `a_read_error_in_one_copy_is_survived_and_in_the_only_copy_is_not_taken_for_its_loss` | One failed read of the only copy fails the open | A bad sector there fails it. A bad sector in any one of the four copies is survived |
| `opening_reads_no_more_of_a_long_log_than_of_a_short_one` | The open succeeds although its 17th read would fail | The same, and that failure must still be pending afterwards. Without this, the test could no longer fail |

**Verdict of [the outside check](check-of-the-hot-path.md).** The second test is as strict. **The first was weaker:** it no longer tried one failed read of the
only copy, which is the case in its name. That is back. The open must then either fail or find the vote.

## A test that overwrote the keys with which it meant to fill a disk

`large_values_fill_the_disks_and_deletes_give_the_space_back`, in `cli/tests/e2e/full_disk.rs`, once ran for eight minutes, until we
ended it. It puts keys until it is refused, and repeats that until a refusal has lasted 2 s. But each round began with the same keys
again. The state stayed between 6,127 and 8,540 rows, the collector freed what each round had replaced, and one node rightly ended its
alarm 207 times.

Each round now puts new keys, as do the two other tests that share this step. The checks are the same. The one that a sixth of the disk
must have fitted is stricter, since it used to count overwrites too.

**Verdict of [the outside check](check-of-the-hot-path.md).** The old test was wrong, because a node that has freed its garbage has room. The new one is as strict.

## Tests that went or changed with transfers by value

Somebody who did not write that change (`c34d5fac`) read each of these, and wrote the replacements. A name without a file is in
`store/src/tests/transfer/`, and `by_value.rs` is in `cli/tests/e2e/`.

The tests in `server/src/peer/transfer/tests/` went with the protocol that they spoke.

| The test | What replaces it |
|---|---|
| `a_donor_that_has_the_index_gives_its_state_…` | The test of the same name |
| `a_transfer_finishes_though_both_ends_crash_again_and_again` | `a_change_of_donor_and_a_crash_of_both_ends_keep_what_has_arrived`. It also changes the donor, and counts the bytes |
| `a_newer_checkpoint_costs_only_its_new_files` | `a_newer_checkpoint_costs_only_its_new_values_and_tables`, with the same bound |
| `files_of_the_same_name_from_another_donor_are_not_reused` | `tables_of_the_same_name_from_another_donor_are_not_reused` |
| `a_corrupted_file_is_not_installed_and_its_donor_learns_of_it` | `a_corrupt_table_is_not_installed_…`, `a_corrupt_value_or_slot_is_not_sent_…` and `no_value_is_given_up_that_its_only_donor_cannot_repair_yet` |
| `what_a_dead_peer_leaves_behind_expires_on_both_ends` and `a_checkpoint_that_is_being_sent_does_not_expire_…` | `a_checkpoint_expires_a_minute_after_its_last_use`, and `what_a_transfer_has_left_goes_once_the_node_needs_none` in `by_value.rs` |
| `a_silent_peer_is_given_up`, `a_donor_that_is_busy_…`, `a_donor_whose_disk_stalls_…`, `short_spells_of_work_add_up_to_a_wait` and `only_waits_in_a_row_mean_a_hung_disk` | The tests in `server/src/peer/state_call.rs`. Each call has its own count of waits. **No test checks that a donor hangs up on a silent receiver** |
| `no_change_to_the_bytes_of_a_transfer_gets_a_wrong_state_installed` | `no_flipped_bit_in_a_reply_goes_unnoticed` in `state_call.rs` for the network, and `no_flipped_bit_in_a_reply_gets_a_wrong_state_installed` for bits that flip before the frame's checksum. For requests, `no_bytes_make_a_decoder_panic` and `receivers_that_die_leave_a_bounded_number_of_checkpoints` |
| `a_transfer_finishes_though_no_connection_carries_a_whole_file` | `a_transfer_ends_although_no_connection_carries_a_whole_file` in `by_value.rs`. **It is weaker:** a connection must now carry a whole reply of about 1 MiB, and a restart costs the file that was being written |
| `a_partial_file_that_was_corrupted_meanwhile_is_fetched_again` | No partial file is kept. The model corrupts, shortens and deletes the finished ones between two tries |
| `a_donor_lets_go_of_the_files_that_the_receiver_has` | `a_donor_lets_go_of_the_tables_that_the_receiver_has` and `a_donor_keeps_the_values_of_its_checkpoint_until_the_tables_are_asked_for` |
| `a_listing_of_a_million_files_arrives_whole` | `a_listing_of_a_million_files_is_encoded_whole` for backups. A listing that is sent has only tables, and must fit one frame. Values are listed in pieces: `more_values_than_one_list_holds_arrive_whole` |
| `a_donor_reads_the_next_piece_while_it_sends` and `a_receiver_takes_the_next_piece_while_it_writes` | `several_requests_are_under_way_at_a_time` |
| `a_receiver_whose_disk_stalls_is_not_taken_for_dead` | **Nothing, since it no longer holds.** A donor gives up its checkpoint after a minute without a request. The next try keeps the values and the finished tables. `a_receiver_whose_disk_stalls_goes_on_without_fetching_its_values_again` was added later |

**Verdict of [the repeated check](check-of-the-hot-path.md#the-repeat-after-the-last-fixes).** Every replacement that the table names exists. The check compared seven of the old tests with their
replacements, and read six more of the new ones. It ran none against a broken server.

| Row | Verdict |
|---|---|
| The donor that has the index, the crashes of both ends, the newer checkpoint and the tables of the same name | As strict. Each installation is compared with the model, with the node cut off from its peers. The first no longer compares the two ends' counts of bytes |
| The corrupted file, and the donor that lets go | As strict. All four kinds of file are still flipped, and the count of the donor's files is exact |
| The flipped bits | As strict about what is installed, but **it tries fewer places.** The old test changed each of the first 180 bytes and 70 others. The new ones flip every bit of one short frame, and 6 bits of each reply |
| The three rows with words in bold | **Weaker,** as they say. Two follow from the new design. The donor's hanging up on a silent receiver is simply untested |

These tests changed.

| The test | The change | Verdict |
|---|---|---|
| Three in `store/src/tests/checkpoint.rs` that took a checkpoint, and `a_directory_deleted_under_a_running_state_…` | They call `fetch` | As strict |
| `a_crash_around_the_commit_point_…` and `files_that_are_not_what_was_announced_…` | They copy a backup in | They no longer reach a fetch. The power cuts cover its commit point, and `a_checkpoint_that_is_not_what_was_announced_is_never_staged` is new |
| `a_blob_file_is_not_taken_for_one_with_the_same_name_size_and_crc` | It calls `fetch` | It can hardly fail, since no blob file is matched by name. The hazard is now a value of another cluster with the same id, length and checksum. Two new tests and one in `by_value.rs` cover that |
| `a_checkpoint_outlives_a_restart_but_not_its_expiry` | A checkpoint ends with a restart | Right for the new design, but nothing tested the expiry. A new test does |
| `a_disk_that_is_short_of_space_gives_up_a_checkpoint_only_for_the_files_that_it_alone_holds` | It gives one up when a quarter of its free space has gone | Right for the new rule. That rule is weaker, since it also fires when something else takes the space |
| `has_found_bad_values` in `store/src/tests/corruption.rs` | It runs the collector in place of a checkpoint | It ignored the collector's error. Tightened |
| `open_blobs` and `can_be_copied` in `store/src/blobs/tests` | They ask whether any file is damaged | As strict for files. That a damaged state is not passed on is now `no_value_is_given_up_that_its_only_donor_cannot_repair_yet` |
| The power cuts in `faults/tests/state.rs` | They call `fetch` | As strict, and they still notice each of the five missing syncs. A fetch that prunes has a new test |
| Three in `replica/src/serving/fetch.rs` that kept or awaited a donor | A silent donor is replaced at once | Right. They protected what had arrived, and the test of a change of donor now counts that |
| `a_transfer_that_the_log_has_overtaken_is_topped_up_and_not_repeated` | It counts the bytes, and not a log message | Stricter |
| `a_removal_ends_a_state_transfer_and_allows_no_other` | The next request must fail | As strict, since a donor sends nothing unasked |
| `a_full_node_keeps_the_only_sound_state` | The donors have corrupt tables, and not a corrupt value | As strict for the node. The backup may now fail for any reason |

These changed later, and have the verdicts of [the repeated check](check-of-the-hot-path.md#the-repeat-after-the-last-fixes). It found the last four in the diffs, and ran none of the six.

| The test | The change | Verdict |
|---|---|---|
| `a_node_with_no_room_for_what_it_missed_keeps_its_state_…` in `full_disk.rs` | The node gets 16 MiB of free space, and not 48. With 48, it healed by itself in four runs of ten, once it had dropped 39 MiB of its own log. So the test did not always make the lack of room that it then waited for | The old test was wrong, because a node that has made its own room may heal. The new one is as strict. The fault is harsher, and no check or limit changed |
| `a_state_of_400_000_files_…` in `many_files.rs` | A copy now writes files of full size. So only the backup, which fetches as a member does, reads from 400,000 files. The restore and the transfer no longer do | **Weaker.** A copy can no longer have that many files, so the old count had to go. But the files are now counted before the backup, while the collector merges them, so nothing shows how many the backup met. No member fetches from or into such a state |
| `assert_holds` in `by_value.rs` (`ebb4733e`) | It waits until the node has applied the revision of a linearizable read | As strict about the values, and it now reads them from the store. It no longer requires a serializable read to show at once what a linearizable one has shown |
| The test in `store/src/rocks/files.rs` that waits for a table to be deleted (`165674c6`) | Each table has two keys, and not one | The old test was wrong, and never ended. The checks are the same |
| `an_answer_shares_the_write_of_a_request_only_while_…` in `peer/outbound/tests.rs` (`34989172`) | It requires the answer on the control connection | Right for the new rule, and the old server would fail it |
| The simulator's network (`34989172`) | Some small messages still take the bulk connection, although the server's no longer do | As strict. The messages and the chance are the same, so no seed shifts |

These two failed in the round's last runs of `make test`.

| The test | The change | Verdict |
|---|---|---|
| `a_node_with_no_room_for_what_it_missed_keeps_its_state_…`, once more | The nodes retain 4 MiB of log. The node had once dropped 72 MiB of its own, and so had room after all | As strict, but the lack of room is only likelier, and not certain. If it fails again, wait for a snapshot that covers the puts |
| `assert_witnesses_halt` in `rollback.rs` | It asks for the status until the node answers, and then requires the same words. That node had rightly restarted, as an old copy, at the moment of the one call | As strict about the halt, the data and the words. The call may now fail at first for any reason, and not only for that restart |

`a_follower_that_missed_the_deletes_gets_its_space_back_from_peers_with_room` failed once too, on a heavily loaded machine, and **has not been changed**. The follower got
the room that it asked for, filled it with the puts that it had missed, and asked again. The test gives room only once. The node does not know how much it has missed.

## After the audit of `e089171`

Someone who did not write it read each change. Most verdicts rest on reading alone. "Required the bug" means that the old test
passed only because of the behaviour that was fixed. One test is still weaker than at `e089171`: `forgetful_meets_two_behind`.
The other rows say where a check became milder, or has no successor.

| The test | Why it was wrong, or had to change | What replaced it | Verdict |
|---|---|---|---|
| **The store** | | | |
| Two tests of a damaged MANIFEST in `corruption.rs` | They required the bug: an older state opens, and newer tables are deleted | Every cut, and zeroes anywhere, must be reported or lose nothing. All tables stay | Stricter. A cut between records is caught by the list of blob files, and not by the MANIFEST's own check |
| `the_scrub_reads_every_byte_…` | It needed a MANIFEST over 32 KiB, which no longer grows | `a_manifest_whose_records_cross_its_blocks_is_read` | Stricter. It crosses two block ends |
| Six stories of pruning, the model of transfers, and a power cut during a fetch | Pruning is gone | A node without room keeps every value, stays a donor, fetches nothing and asks once. The old state must be whole | As strict about data. Healing unaided is given up. One check has no successor, and no longer applies: that a corrupt donor is refused before anything is dropped |
| `a_lagging_node_heals_unaided_although_every_disk_is_85_percent_full` | It needed pruning | The node gets the room that it asks for, once, and at most 5/4 of what it missed | The other checks stay. Only the fetched bytes and the wait for readiness guard against asking twice |
| `a_full_node_keeps_the_only_sound_state` | A node without room no longer reads the donors' tables | The backup must fail with "checksum", and not with any error. The node then gets its room | As strict or stricter |
| `a_node_with_no_room_for_what_it_missed_…` | The node sometimes freed enough log to heal | The set-up waits for a short log, and the node misses 30 MiB more | As strict. The shortage is larger, and no check changed |
| `a_node_fetches_no_state_that_would_not_fit_…` | The leader had not always trimmed its log | It waits for the trim | As strict. No limit or assertion changed |
| `a_value_whose_only_good_copy_is_in_the_log_of_a_lagging_member_is_not_lost` | It required a refusal until the entry was known to be committed | A node with an intact hash gets the value. One with a damaged slot refuses, and does not call it lost | As strict, **with a gap:** the second node is never shown to heal after the commit |
| The model of transfers, when the log overtakes a fetch | The server now calls `delete_leftovers` | So does the model | The same checks |
| **Recovery and backups** | | | |
| `a_corrupt_state_that_the_log_cannot_rebuild_is_refused_…` | It required the bug: one bad value refuses the whole disk | The preview names the key and changes no file. Flipping the bit back still restores every write | As strict |
| `a_key_without_a_good_copy_fails_alone_…` | It required the bug: `verify` passes a backup that lacks values | `verify` must fail, and it and `backup` must name both keys | Stricter |
| The shim behind `slow-base-copy` | It held one file for 80 s, where the case says five for 16 s each | A call hangs only while the fault names its path | Right, but a milder fault. The harsher one is now the case `one-slow-base-file`. Only the author reran the case on `e089171` |
| `a_backup_uses_its_checkpoint_after_each_file_…` | That mechanism is gone | A request must come while a single step is held up | Stricter. It waits 10 s of real time, requires one request only, and does not check which checkpoint that names. Only the two cases hold up a real copy |
| **The log and its adapters** | | | |
| `Cluster::turn` in the tests of raft-rs | A removed member's response gives `StepPeerNotFound` | That error is allowed | As strict about safety. It is allowed from any sender, but a forgotten member still fails to catch up |
| `the_entries_behind_a_bad_sector_are_kept_for_a_salvage` | The kept file now includes the bad sector | A real salvage must give entry 50 | As strict, **with a gap:** no test salvages after the log has been refilled |
| `a_later_repair_keeps_what_an_earlier_one_kept` | It required the bug: abandoned entries are joined to a log that has gone on | Exactly 1 to 5 from the log, and all 600 from the files left out | Stricter |
| The kept bytes in `crash/recovery.rs` | Kept files are now cut behind their last record | A salvage finds the same ranges at every crash point of a repair | Stricter for entries. **Weaker** for the bytes of an unreadable record, and a last record without a header is now cut off. It compares the salvage only with itself |
| **The API** | | | |
| `one_stream_carries_filters_…` | It required the bug: a `prev_kv` watch is cancelled inside the stream | Three stock clients must see the refusal and its reason | As strict |
| `assert_holds` in `by_value.rs` | Its wait for the applied index is no longer needed | The form before `ebb4733e` | Stricter |
| The simulator's helpers for vacant seats | A vacant seat is no longer a member | The same questions, put to `vacancies` | As strict, with the same draws |
| `only_a_local_read_may_miss_…` | It allowed a stale local read on the same machine | That must now be caught | Stricter |
| Two tests with long keys, and the test of TLS | Keys end at 1 KiB, and `init` needs an operator's certificate | The set-up skips validation, or uses that certificate | As strict. What is under test is unchanged |
| **Replication** | | | |
| The tests of early commits, twelve mutants, and one measurement | The mechanism is gone | A commit needs a majority of ack marks, and every strict search checks for stale reads. Three excuses and the allowance for torn writes are gone | As strict or stricter. **A gap:** no scenario fails without `hurry_reads`, which affects only latency |
| `last_write.rs`, and the model's tests that required a loss or an operator | Some required a silent loss | The cluster must wait. One scenario tears two writes, one has a tick more, and a helper hangs the fsync | Stricter, but see the row on damaged last writes |
| The simulator's `leave_behind` | The seeds no longer reached a checkpoint that is too old | It sometimes also cuts the bulk connection, and slows transfers | It only adds faults |
| Five reboot scenarios of the fault runner, `sell_again`, and two simulator scenarios | Three rebooted nodes of five no longer serve by themselves | They must acknowledge nothing, name `recover --adopt`, and then serve with a fourth or once adopted | As strict, for the new promise |
| The simulator's check of a bare majority | The same rule | Its operator adopts the nodes that ask. An unwitnessed rollback takes part. A cluster that is shrinking must now heal | As strict for that rule. It also excuses a pending change from three voters to two, which is a further cost |
| Damaged last writes: four scenarios in `last_write.rs`, and `damaged_last_writes` | After that rule they passed because of the reboot alone. The mutant `VoteBelowMark` was caught in 0 of 24 seeds | They adopt the damaged nodes, and three must break with that mutant | **Tightened.** But `forgetful_meets_two_behind` **stays weaker:** the half of its runs that lose the runtime directory are still masked |
| `majority_may_wait` | Any relaxed election had come to end the check early | It compares members, and not positions | **Tightened** |
| The simulator's operator | A removed node may still be needed, and so may a third voter that two are promoting | It adopts any reachable node that another names as rebooted, and also in that promotion | **Milder, and justified.** Nothing checks that the adoption was needed. The promotion is a further cost |
| The simulator's judgement of a rollback | The runtime directory cannot expose a copy of another log | That copy counts as unseen | **Milder, and justified.** The witnesses must still find it |
| The model | It differed from the code | A node ignores a leader whose removal it knows. Searches with an unseen copy do not shrink to one voter | It matches the code. A sole voter's rollback is a documented limit |
| The witnesses in `rollback.rs` | One restart overtook their record, which was the bug | 32 restarts, and three tests that wait for no record | Stricter |
| Three tests of which members a node believes, and the mutant `IgnoreListedNames` | They required the bug: later members are ignored until an operator lists them | Tests of the new rule, with no operator. The mutant keeps its scenario | The test on real nodes is stricter, and the rest acceptable |
| A pause in `reboots.rs`, and `a_voter_that_holds_two_changes_…` | New rules would hide their mutants | 60 ticks and not 100. The second mutant is caught in the relaxed mode | Acceptable. Both mutants are still caught |
| `a_learner_and_a_deposed_leader_…` and `a_leader_whose_state_stalls_…` | In each, one seed missed the premise | A tick more. The lower bound applies only while that node leads | Acceptable. That bound is lost only where the node has given way |
| `random_runs_…`, and the mutant `SilenceIsGone` | The seeds no longer reached a coverage mark, or caught the mutant | 6,000 seeds and not 3,000, and a scenario for the mutant | Acceptable. The old seeds are included, and none had a violation |
| Forged messages in `intruder.rs`, the codec's tests, `nameless-peer-writes` and `outsider-invents-seed` | The messages grew. The forged status no longer decoded, so its case passed in vain | One more byte in the header, and more padding | As strict, and the last stricter. No control shows that the status decodes, so it can pass in vain again |

## The fixes that followed, from `4039183` to `318923d`

Someone who wrote none of them read every change to an existing test, helper, excuse, scenario and outside case in those 65 commits.
A verdict rests on reading, unless it names a run. The tightenings are that reader's own, and nobody else has read them.

| The test | Why it was wrong, or had to change | What replaced it | Verdict |
|---|---|---|---|
| **Real processes** | | | |
| The revisions in `assert_nothing_is_lost` and `assert_kept_by` | A recovery now renumbers the writes that its seed does not know to be committed | A write may move up, in its order, within one range of `possible_loss` | Needed, and exact where no loss is reported. **Weaker after a recovery,** since it trusts the server's own range. A server that ignored its saved commit index passed all of `recover.rs`. The fault runner's `accept-loss` caught it in 2 runs of 2 |
| The wait in `assert_nothing_is_lost` | A follower may apply an entry before its log has it, so a recovery from it could miss a write | It waits for the durable index too | One more condition. But a test that then kills a node no longer meets that state by chance |
| `assert_repaired_in_place` | A slow follower may fetch a state while the values are being written | Only a fetch after that set-up fails it | As strict. All damage is done after the mark |
| `a_sector_of_values_that_cannot_be_read_…`, and `get_once` | A forwarded read never met the damage | It reads again until the node itself answers | The old test was wrong. **Tightened:** the forwarded answers were thrown away, and their values are now checked. An error in one is still ignored |
| `a_node_with_no_room_for_what_it_missed_…`, and `leave_behind` | The last index came from a status that could be a tick old | It comes from the reply to the last put | As strict. The state that it reached by chance showed a bug, which was fixed and has a test of its own |
| `a_lagging_node_whose_disk_is_85_percent_full_…` | The other follower could be behind too | Both catch up first | As strict for the node under test |
| `--buffer-memory` in place of a small `--memory-limit`, here, in the fault runner and in the recorder | A limit under 256 MiB is now refused | The same sizes. `bad_input.rs` still requires 128 MiB at most | As strict. The recorder's "peak %", which decides nothing, is now of 256 MiB at least |
| **The fault runner** | | | |
| `await_saved_commit` | The checker allows no renumbering | The seed's disk must first say that all has committed | Needed in `accept-loss`, where it is a new check too. **Tightened** in `old-majority-returns`, where it hid whether a clean stop saves that index. It is gone there |
| The scan's own connection | A page waited behind the load's costly calls, as documented | The same keys, load and limits | As strict |
| `expect_service` after `make_disks_lie` | On a starved machine there was no write to lose | It waits for one | As strict. The control still requires the verdict "acknowledged writes stay" |
| Two tests in `faults/tests/recover.rs` | `--after` is now required, and revisions move | They give it, and compute each new revision | As strict |
| **The simulator** | | | |
| A node that says that it has lost time | It is new | Any lost time at all excused it | **Tightened** to the second that is promised. With a threshold of 300 ms, seed 2 now fails, where the first was 3905. The excuse still lasts for the whole run. Of 60,000 seeds only 44665 failed, with no lost time at all, and the fix for late messages after a reboot mends it |
| A halt beside a rehearsal | It is new, and only in scenarios | Any rehearsal excused any halt | **Tightened.** A halt for good needs a rehearsal with a seat at that address |
| A restored leader's second entry at one position | It cannot know better | It is excused until another log or a later process has it | Acceptable, and only in scenarios. Two expected failures show what is left |
| Random pauses | Lost time needed a fault | Half of them suspend the machine | **Milder:** there are half as many plain pauses. A suspension was better added beside them |
| Slow disks at healing | An operation that had begun kept the fault in force | The log's operations end within two ticks | The old check was wrong. Only delays that the simulator drew are cut, and no deadline changed |
| Refusals for space | One full disk excused them for the rest of the run | They end four election timeouts after the last is freed | Stricter |
| The operator and a stray founder | It did nothing until a cluster had committed | It keeps the larger cluster | **Milder, and justified.** The disk must be damaged, and say that it has met a stranger. The seed that showed it is in no test |
| Seed 900054654, of a learner that is added again | Seeds shift | `a_vacancy_is_not_filled_on_a_status_from_before_it_was_made` | As strict for the rule. It fails without the fix |
| `a_disk_that_is_back_and_leads_…` | The set-up had to follow the new rule for new processes | Other messages are dropped, and the premise is asserted | As strict. It fails without its fix |
| **The store, and outside cases** | | | |
| Three tests of the values in an emptied log, and their two cases | Links to the segments replaced the copied values | The same stories | As strict since `318923d`. The unreadable copy is now spoilt in every sector, and not in one |
| `a_damaged_state_that_may_have_a_lost_value_…` | A bad list no longer hides the values | The slot is damaged too | As strict. The old fault has a new test, which requires more |
| `small-memory-limit-is-not-kept` | Nothing changed | It passed by the refusal alone, without any load | **Tightened.** It loads the first limit that is accepted. A node took 140 MiB of 256 |
| Forged messages | They grew again | More padding | **Tightened.** `outsider-invents-seed` and `outsider-floods-appends` now require that the node does not hang up. `nameless-peer-writes` can have no such control, and a later rule, that a leader must have answered first, would also drop its append |

The audit had named seven tests as weaker than they claimed. This is how they stand.

| The test | Verdict |
|---|---|
| `a_full_node_keeps_the_only_sound_state` | Strict again. The backup meets unread damage, and must say "checksum" |
| `a_follower_is_too_full_to_take_the_deletes` | **Still weaker,** by design: the node may be given 72 MiB, once |
| The tests in `rollback.rs` | Mended. Three wait for no record of a witness's. The four that do are about what a record achieves |
| A receiver whose disk stalls | It is tested again, before each request in turn, and the promise says what happens after a minute. The stall is only the checkpoint's expiry. No real disk stalls |
| `calls_for_operator` and `Claimed` | **Tightened, and still an excuse.** It counts only if the caller has been removed. Without it, seeds 4272 and 9464 fail: every voter's disk is lost, and no node names a remedy that can work. That [has since been fixed](../bugs/no-node-named-a-remedy-beside-a-removed-member.md), and the check requires the remedy |
| `Fault::Room` | Mended, as above. While any one disk is full, every refusal is still excused |
| `old-majority-returns` and `rot-everywhere` | **Unchanged.** `disaster.rs` and the simulator wake an old majority, and `repair.rs` damages a table on every node. The fault runner does neither |

A further reader, who wrote none of them, judged the checks that changed with the comparison of entries, from `05b4ac5` to `533bc02`. The scenarios that are named were run with their mutants.

| The test | What changed | Verdict |
|---|---|---|
| A restored leader that starts with a second entry | It failed at the start. It now fails at a commit or an election with that entry | **Milder, and needed,** since the fix acts after the start. Whatever a client could see still fails. Meanwhile the fork's disk counts as a holder of the first entry |
| Who may store a second entry | The restored process in the term that it led, and not whenever it leads | Stricter for later terms, and milder only after it has stepped down |
| The mutant `KeepProposalsAfterLostTime` | `a_leader_that_has_lost_time_is_not_elected_with_its_proposals` catches it now | As strict. The former test is unchanged, and still catches `HearAfterSilence` |
| `a_late_message_from_before_a_peers_rollback_shows_no_lost_time` | It requires that the message is ignored | As strict, together with the two scenarios that catch `BelieveAgeOfAnyCopy`. Those show that the caller asks |
| `a_node_campaigns_without_reading_its_backlog` | It allows four reads of one entry | As strict for a backlog. **It no longer shows that an election needs no read,** and on a real node that read waited two election timeouts for the start to end |
| A halt for a successor that has just been created | The creator's memory counts, before its restart | **Milder,** for that window alone. No check shows what follows if the creator then crashes before it has saved the new cluster |
| A halt on a machine that was restored with its memory (`184aefb`) | A fork now halts a strict node, so that is a cause | **Milder,** in scenarios alone. It also excuses a restored follower, which cannot have forked |
| Slow disks at healing (`89cfae7`), read again | Operations under way end within two ticks | As strict. Healing already ended the fault for every later operation |

Another reader, who wrote none of them, judged the tightenings above, and the tests that changed with the last fixes to repairs, transfers and overload. A verdict rests on reading, unless it names a run.

| The test | What changed | Verdict |
|---|---|---|
| The tightenings from `eafc5d9` to `9be73b0` | Three excuses of the simulator, `old-majority-returns`, three outside cases and `get_once` | Each only adds a condition, or removes a wait. In a run, `outsider-invents-seed` still gave the node its 2 s |
| `calls_for_operator`, once more | The empty disk must name `recover` | Stricter. That text is constant, so this shows the wording, and not that the remedy works |
| `no_node_is_ready_once_full_disks_…` | The delete goes to the first node that is ready | As strict: a ready node must serve it. It does not require that the deletes ever stop, and did not before |
| `a_blob_file_that_is_gone_or_short_…` | A bad slot costs one value, and not its file | Stricter, and still exact |
| `a_kept_value_that_cannot_be_read_for_now_…` | Without its lists, the value must be served | Stricter. That half no longer reaches the rule that a log without a list may have more |
| `a_value_is_supplied_from_a_log_…_without_its_lists` | It must pass, and repair | Stricter |
| `last_copy_that_no_slot_can_vouch_for` | It cuts the later slots too | As strict. The former set-up has a test that requires more |
| `try_crashes` | It compares the frames of two files | As strict. With the sync of those files taken out, it fails |
| `a_first_donor_whose_disk_hangs_…` | The call is wrapped in `Patience` | The same 30 s, but for that type alone. The test on real nodes shows that it is used, and not the 30 s. In a run, a first donor was given up after 20 s |
| `a_slot_is_not_given_up_while_its_last_copy_…` | The new disk joins, and the value counts as lost | **A weaker promise,** which its bug's file records. It no longer read the key meanwhile. **Tightened:** every node must refuse that read |
| The models of overload | They report commits. `an_overload_ends_although_every_write_takes_a_second` settles for 50 s, and not 40 | The older tests are as strict. That one is **milder by 10 s** than its first version, which passed with a rule that did not shed a real overload |
| `etcd-serial-order` and `-relaxed` | All events come from a node that keeps its log | As strict for answers and events. **Milder** in that it does not check that a live watch which is told "compacted" had really fallen behind, and nobody falls behind while that node leads |

## The chain of hashes, from `5c975a8` to `0a79426f`

Someone who wrote none of those commits read every change to an existing test, check, helper and outside case. A verdict rests on reading, unless it names a run.
The tightenings are that reader's own.

| The test | Why it was wrong, or had to change | What replaced it | Verdict |
|---|---|---|---|
| **The simulator's checks** | | | |
| A restored leader's second entry | Any error in noting its entry was excused | Only an entry that differs is. Each entry must also name the hash of its parent | Stricter |
| A halt, or a relaxed wipe, beside a fork | The holder of the side that lost now halts | Any node was excused whose log had not been cut at the fork | **It was milder** than it had to be. It excused nodes that ended before the fork, and scenarios in which no fork can spread. **Tightened** in both ways |
| Healing beside a fork | Two sides without a quorum must wait | Such a cluster need not serve | Needed. **Tightened** to the scenarios in which a fork can spread. One change is **milder,** and is the reader's: a bare majority that holds both sides, and says so, need not serve either. Seed 90 of `no_fork_commits_beside_its_rival_…` had required that of it |
| The operator's `--adopt` | It adopted a disk that had just lost its id | It adopts fewer nodes | As strict |
| **Scenarios** | | | |
| Three expected failures about forks | The fix lets a fork spread, and keeps it from committing | Three scenarios in `forks.rs` | The one about equal last writes is stricter. The other two are **milder than their names were:** a fork may be stored, and its maker elected. No client can see either, but a node halts or the cluster needs a recovery. The README has that cost |
| `a_restored_leader_stops_leading_when_…` | Another rule now hides its mutant, which a new scenario catches | It lost the mutant | **It was milder,** since nothing required what its name says. **Tightened:** that leader must not lead its term at the end |
| `a_removed_member_that_asks_for_samples_…` | The questions and the mutant `SampleForAnyone` are gone | `a_removed_member_that_names_many_entries_…` | **It was milder.** In a run, it passed although outsiders were given samples. **Tightened** by `an_outsider_gets_no_sample_and_costs_no_read`, which then fails |
| `a_follower_that_repeats_its_count_of_opens_…` | Another rule now hides its mutant | It is unchanged without the mutant, which a second scenario catches | As strict |
| `every_node_serves_reads_while_no_fsync_completes` | Its limit was missed by chance. In a run, seed 35 did so | Delays of a fifth, with the same limit | The old test was wrong, and the new one **was milder.** **Tightened** from 0.5 to 0.4 ticks, which 2,000 seeds pass. At 0.3 ticks seed 9 fails |
| `a_learner_and_a_deposed_leader_…`, and `no_node_is_ready_while_the_logs_…` | Each could miss its premise | More messages are lost during the handover, and two ticks pass first | As strict. The first still catches its mutant in both modes |
| Two expected failures that moved to `undetectable.rs` | Nothing changed | | As strict |
| **Unit tests** | | | |
| `a_node_does_not_give_way_to_a_disk_that_it_knows_to_be_old` | It went with the type that it tested | Nothing | **It was milder:** in a run, 53 scenarios of forks, restores and reboots passed without that rule. **Tightened** by `a_node_does_not_give_way_to_disks_that_it_knows_to_be_old`, which then fails. The rule holds only once that disk's status has arrived. If another message comes first, the witness halts, and keeps its data |
| The other two tests in `fork.rs`, and the one in `history.rs` | The comparison changed, and 1,024 terms are remembered | Tests of the new rules | As strict |
| `no_state_is_installed_over_a_last_copy_…` | The refusal kept that node from ever catching up | The bytes must be saved for the operator | **A weaker promise** for a copy that was set aside, which has an expected failure. A copy in a damaged state must now be served, which is stricter |
| `readable_without_lists`, and `writes_that_hang_on_the_disk_…` | Their bugs were fixed | A second open, and no expected failure | Stricter |
| The codec's bytes, forged messages and the helpers of the replica | The messages grew | The same assertions | As strict |
| **Real processes** | | | |
| `a_state_that_has_lost_its_log_and_its_membership_…` | Old nodes now halt for that seed | Other words in the preview, and a new test of the halt | Stricter |
| Four cases in `security.py` | The messages grew | Two of them gain a control that the message decodes | Stricter |

The same reader judged the commit "Make the tests that spared the system strict", and ran each test that it touches.

| The test | What changed | Verdict |
|---|---|---|
| The revisions after a recovery | A write may move only if the seed's disk did not know it to be committed | Stricter, and it no longer rests on the server's own report |
| `rollback.rs`, `old-majority-wakes`, `tables-rot-everywhere` and `etcd-serial-order-whole-log` | They are new beside the old ones | Stricter. Only `old-majority-wakes` exempts nodes from the check of isolation, namely the two that are then a cluster of their own |
| A full follower that missed the deletes | The old promise is back, as an expected failure | As strict as the audit asked |
| `fork-erases-former-leader` | Its set-up is tried up to eight times, until the three lead the same term | As strict. The requirement is judged once |

## Bad disks beside a reboot, from `6b8e53b8` on

Someone who wrote none of those commits read every change to an existing test, check, model rule and outside case. A verdict rests on reading, unless it names a run.
The tightenings are that reader's own. They only add conditions, and no bug was planted to show that each can fail.

**A cluster of three now needs an operator where it used to heal.** The old tests were not wrong. They required what the design then promised, and that promise was
[given up](../bugs/a-damaged-tail-excused-a-rollback.md), because the rule that kept it lost writes beside a second bad disk. So these tests are milder about availability, and stricter about safety.

| The test | What replaced it | Verdict |
|---|---|---|
| `one_bad_disk_of_three_calls_for_no_operator_after_a_power_cut` | Both of its cases, a deleted segment and a restored backup, must now wait and heal once adopted. Only a flipped or zeroed tail, which is new here, must heal unaided | **A weaker promise.** The test also accepted any reason for the wait. **Tightened:** both sound nodes must ask to be adopted, and name the bad disk. A new test requires five nodes to heal unaided from the same two faults |
| `one_reboot_while_an_old_copy_catches_up_needs_no_operator` | The node must ask to be adopted, and serve within the same time | **A weaker promise,** which undoes [a fix](../bugs/one-reboot-beside-a-copy-needed-an-operator.md). As strict as that allows. No test shows a lost write for this very order of faults, only for a power cut on all three |
| `a_voter_in_doubt_completes_no_quorum_for_an_old_copy` | It is renamed, and also plays a restored backup | Stricter. Its mutant, `ExcuseBadDisk`, is a wider bug than the rule that was removed, since it counts every vote as confirmed once all disks answer |
| The tables of `is_quorum` and of the tally | The excused voter is gone, and two rows that won must lose | Stricter |
| `a_copy_that_holds_no_more_is_excused_and_an_empty_disk_is_not` | Nothing | **It was milder,** since its second half still holds. **Tightened** by `neither_a_copy_nor_an_empty_disk_stands_in_for_its_voter` |
| The model's `NeedsOperator` | An unconfirmed disk counts as a fault if some node has lost the longest log | Needed, but **it was milder** than it had to be: it required nothing of such a cluster. **Tightened:** that cluster must be able to elect once it is adopted |
| The model's quorums, commits and confirmations | They follow the server's new rules, each with a mutant | Stricter |

**The simulator's operator and its excuses.**

| The check | What changed | Verdict |
|---|---|---|
| The operator adopts if a damaged disk has lost the longest log | It is new | Needed: in a run without it, seeds 142 and 162 fail. **It was milder** than it had to be, since it applied in relaxed mode, and to one such disk of five. So did the older rule for an empty or copied disk. **Both are tightened** to bad disks that leave only a bare majority |
| The operator empties a rolled-back disk that a node says it waits for | It is new | **Milder,** and it believed the node. **Tightened:** the cluster must be relaxed and have no leader, and that log must be the longest. In a run without this action, seeds 0 to 16,999 and every scenario passed, so nothing shows that it is needed. A new scenario tests that remedy |
| A leader that cannot read an entry calls for the operator | It is new. Too few disks must still be sound | Needed, as that leader used to cut off the only copies. It believed the node. **Tightened:** no voter may be able to read that entry |
| `pairs_to_come` | Without a leader, it goes by the longest log of a voter | **Milder,** and it follows the rule that three voters shrink to two only with both. In a run without it, seeds 292 and 296 fail |
| A bare majority that holds both sides of a fork need not serve | The last reader made this change, so it needed a second | The old check was wrong, since neither side is a majority. In a run without it, seed 90 fails, with two of the three nodes saying that they have forked. With it, 600 seeds of each cluster pass. The excuse needs the checker's own record of both sides, and ends only the first stage of healing. The 24 seeds of `make test` do not need it |
| `corrupt_entry` | It hits that entry, and not its segment | It had to, since a flipped bit now costs one entry. It is narrower, as it always hits the header. Random runs still hit payloads |

With these tightenings, seeds 0 to 19,999 were run once. Seed 17965 failed, and fails in the same way without them: a member that was added again at its old address never joined.

**Other tests.**

| The test | What changed | Verdict |
|---|---|---|
| `corruption_in_the_log_is_lost_only_by_an_operator_…` | It flips two bits, because `recover` now corrects one | As strict. The single bit has a test that requires more |
| `a_bad_entry_costs_a_missing_span_none_of_…` | Exactly one key is lost, and not up to eight | Stricter |
| `a_damaged_older_segment_names_its_range_…` | It truncates through the segment's end, which the error no longer names | As strict. **Tightened:** a flipped bit must name one entry |
| The transfers with lost slots | They run on rows with hashes, without them, or both | A copy that was set aside must now be served, which is stricter. The expected failure is left for old rows. One test ran only on old rows, and is **tightened** to both |
| The blob files' seeded simulation | Its rows have no hashes | As strict as it was. But it never sees the rows that this build writes, which only the tests of the whole store do |
| `a_stored_data_directory_and_backup_are_still_read` | The state is version 4 | As strict, with one more archive |
| `the_stored_form_keeps_its_names` | It gained `openings`, and lost `replaces` | **It was milder,** since it no longer read a record with that field. **Tightened:** it does |
| openraft's `histories.rs` | Each append and snapshot is checked first | Stricter |
| The expected failure of an openraft member that is contradicted | It goes through the example host, which calls `check_append` | It now shows that the host is safe, and not that the adapter is. A host that omits the call still has the bug, as `openraft_needs_the_check` shows |
| The watchers' random test, and the cancelled watch | A read may end beyond the limit, and the revision is checked | Stricter |
| `relaxed-moved-holder` | It kills the two nodes before it cuts their power | Only its set-up changed, and its control still requires that the cut took writes. It passed in a run |
| The forged statuses of `security.py` | They did not change, although a status gained a field | `outsider-asks-for-samples` passed with its control that they decode. `squatter-halts-members` passed, but has no such control |
| `a_default_segment_fits_twice_…` | It expects 4 MiB, and not 8, at a limit of 256 MiB | The default changed on purpose, and the size is still exact |
| `a_full_node_that_cannot_catch_up_keeps_the_room_to_vote` | It waits until the full node is needed | The old test was wrong: its author saw it pass without the fix. It only gains a condition |
| The tests of conversions, of a peer of another version, and of the watchers' events | Their helpers moved, or followed a type | As strict |
| The outside check's `black_out` | Of three nodes, the two sound ones are adopted if the rolled-back disk was exposed and they do not serve within 30 s | **A weaker promise** than D17 of [the saved list](promises-before-version-0.1.md), which says "unaided". The excuse is narrow: three nodes, an exposure in that episode, and a node must advise the command. It is also **milder by 30 s,** since the limit on healing begins after that wait |
| `back-on-old-host-hung-witness` | It passes as soon as the moved node stays unconfirmed, and nothing is sold | The fix makes the rest unreachable. **It was milder,** since a node that never served passed. **Tightened:** all must serve once the log works again, which they did in a run |
| `the_operator_vouches_for_one_start_in_the_same_boot` | An adoption now also needs the runtime directory's word, so each refusal is tried without that | It gains a case, but **was milder,** since that one cause now explains all three refusals. **Tightened:** a start must use the adoption up. The comparison of boot ids alone is no longer tested |
| The tests in `occupants.rs`, `witness_returns_after` and the elections' `campaign` | More assertions, and changed helpers | Stricter, or as strict |

## Late answers and last copies, from `94c71faf` on

Someone who wrote none of those commits read every change to an existing test, check, excuse and outside case. A verdict rests on reading, unless it names a run.
The tightenings are that reader's own. They only add conditions, and no bug was planted to show that each can fail.

| The test or check | What changed | Verdict |
|---|---|---|
| The simulator's operator empties an awaited copy | The disk no longer had to be rolled back, since a revealed rollback does not count as one | **It was milder** than it had to be: a sound disk that the nodes took for a copy would have been emptied, and the run would have passed. **Tightened:** that disk must have been rolled back or damaged. Random runs still never adopt such a disk, so only a scenario tests that remedy |
| `is_beyond_repair` | It also excuses a relaxed leader that cannot read an entry, while too few others are out of doubt | **A weaker promise** about availability. The old check was not wrong: that cluster used to go on, by [cutting off acknowledged writes](../bugs/a-leader-cut-off-the-only-copies.md). The excuse also believed the nodes. **Tightened:** a voter's disk must be damaged, and no voter may be able to read that very entry. It still believes them about their doubt |
| `a_removal_goes_on_although_one_of_the_last_two_voters_is_in_doubt` | The leader loses its last segment, and not its last write | Stricter. In a run, the first version did not catch its mutant. It does heal, and is kept as `a_removal_goes_on_although_its_leader_has_lost_its_last_write` |
| The simulator's reads of old entries | They say when the disk has answered, as the server does | As strict. A hung read hangs before that, and its scenarios and their mutant are unchanged |
| The two tests in `occupants.rs` | An admission names an address | As strict, assertion by assertion. A third test is new |
| `a_log_that_was_emptied_to_follow_the_leader_…` | It also flips a bit behind readable entries | Stricter |
| `a_node_that_is_behind_takes_a_state_…` | Its set-up is shared with an expected failure | As strict |
| `refused-thread-panics`, `small-memory-limit-is-not-kept`, `open-tls-port-is-silent` and `seed-loses-log` | Their set-up waits for `/status`, and not `/livez` | As strict. `/status` gives 200 exactly when `/livez` used to, and the limits are the same |
| `bulk-deletes-pass-memory-limit*` | They gained a busier variant | The two old cases are unchanged |
| `lists/open` and `lists/timing` | They gained four new cases | No case that passed was moved there. Three may pass by luck, so `make test` cannot tell when those are fixed |
| `stateless-witness-*` and `relaxed-last-holder-read-error` | They are new | The first said that the witness must halt, and passed if it only did not serve. **Tightened:** it must say that it has stopped, and an injected read fault must have been met. All three passed in a run, and disarmed |
| `a_witness_that_has_lost_its_state_fetches_none_before_an_append_has_matched` | It also runs without a later term, against a second mutant | Stricter. The old run is unchanged |
| `a_removed_name_is_still_dialled_while_…` | It gained a second vacancy | Stricter |
| `stateless-witness-in-repeated-term` and `two-vacancies-*` | They are new | Each passed if its premise failed: the witness had no sale, or a vacancy was refused. **Tightened:** those are now errors. All three passed in a run. The first requires only that the data is kept, and in that run the witness [did not halt](../bugs/a-witness-in-a-repeated-term-does-not-halt.md) |

With the tightenings, the simulator's own tests and its mutants passed, and seeds 98,000,000 to 98,039,999 were run once. Both were before `9a413755`. Only 98019207 and 98026292 failed, which [were known](sim-soaks.md#with-no-excuse-for-bad-disks).
Each of the two changed rules was used in those seeds.

## Two seeds that a check had failed

Each has a scenario in the simulator's `membership.rs`, which failed under the old check as the seed did.

| The check | Why it was wrong | What it requires now |
|---|---|---|
| `OldDisk`, in seed 98054187 and `a_disk_that_is_rolled_back_to_a_removed_id_takes_a_seat_again` | A disk was rolled back to before it first joined, and took a seat again under its removed id. The check knew that a witness forgets a removed disk, but let it remember again once that id was back | A witness that has saved a membership without a disk has forgotten it for good. The disk is then one that nobody can expose, and all other checks apply to it |
| `calls_for_operator`, in seed 811356905 and `a_sole_voter_without_its_disk_calls_for_the_operator_beside_a_learner_that_is_added_again` | The only voter's disk was gone, and that node named `recover`. That counted only if its caller said that it had been removed. A former learner with a vacant seat says that the voter is silent | That caller counts too, if it is no member and names that very node. The disks must still be beyond repair |

## Witnesses and staging clusters, from `b49cba8` to `77d8ae8`

Someone who wrote none of those commits read every change to a test, a check and an outside case. A verdict rests on reading, unless it names a run.
No seed changed, and no limit on a promise was raised. Only the four cases below went from passing to expected failures.

**These are milder.**

| The test or check | What changed | Verdict |
|---|---|---|
| The simulator's `OldDisk` | [A witness forgets a removed disk for good](#two-seeds-that-a-check-had-failed) | **Milder, and justified:** a node forgets it too (`adopt`), and every other check still applies. The excuse is a little wider than that, since it can also fire when a witness first admits a disk that it had already heard |
| `calls_for_operator` | A second kind of caller counts | **Milder, and justified.** The node must still name `recover`, and the disks must be beyond repair |
| `staging-volume-down-3`, `-down-5`, `-live-3-idle` and `proxies-empty-disk` | They went on `lists/open`. `a_node_that_has_a_leader_believes_no_copy_of_a_member` no longer requires that the node keeps its id | **Milder.** The tests were not wrong: these are [open bugs](../bugs/a-staging-cluster-gave-production-its-members.md#what-is-still-open). Any failure of such a case now counts as expected, even a slot that is sold twice. None gave a wrong answer in the one run whose reasons were read in full |
| Those four and `staging-of-one` | They went on `lists/timing` too | **Milder:** `make test` cannot tell when they are fixed. Each failed in three runs of three, so we have not seen that they need it |
| `premise`, at seven places in the outside cases | A case is set up again, up to four times in all, if another node or term has won | **Milder in one thing:** a missed premise used to end the run at once. Each comes before any check of a promise, and no `FAIL` is repeated. In `same_term`, D now waits as long as A and B, so C nearly always leads |
| `a_quiet_connection_can_read_while_many_others_wait_for_a_leader` | It was an expected failure with a linearizable read. It now passes with a serializable one, on a node that knows that it has no leader | **Milder, and justified.** The known issue was about serializable reads, and such a node can answer no other. The old assertion would still fail. The bound on those reads is new |
| The openraft tests and example | They call `Outlines::check_snapshot` | The assertions are the same. **Milder in one thing:** no test now shows that the free `check_snapshot` refuses anything. It is one call of the same `check` |
| `MISSING_MAX` | It is 8,192 in the store's own tests, and 1,048,576 otherwise | **Milder in one thing:** those tests no longer run with the shipped limit. It lets a new one pass that limit |

**These are as strict, or stricter.**

| The test or check | What changed |
|---|---|
| The two tests of a rescue that takes a value with only a CRC | Their rows have no hashes, as in version 2, and the whole rescued state is compared. The base of the later value must now be of the same cluster, on purpose. A new test has rows with hashes |
| `a_removal_leaves_no_write_on_one_disk_alone` | The lagging voter loses its leader, or the new rule would have hidden the mutant |
| `a_node_takes_no_membership_from_a_copy_of_a_member_that_it_can_expose` | Its node is cut off, for the same reason. A new test has the leader |
| Two scenarios in `witnesses.rs` | Old statuses arrive before the rollback. They must still catch their mutants |
| `corrupt_entry` | It tries 10,000 times, and not 1,000, to plant its damage |
| `proxies-empty-disk` | It waits 2 s after the hand-over. Without that it had passed by luck |
| `stateless-witness-in-repeated-term` and `two-vacancies-*` | A failed premise is an error, as [above](#late-answers-and-last-copies-from-94c71faf-on) |
| The two tests of a leader's only copies, the start that is live but not ready, the saved starts, and the stored forms of an identity and a membership | They gained assertions or fields |
| The lying removed member, the copy from another history, and `restore_at_once` | Their bodies moved into helpers |

Five expected failures were fixed without a change to what they require: `a_node_that_is_behind_learns_that_its_own_entries_are_committed`, `witness-in-repeated-term-halts`, its stateless twin, `witness-with-empty-log-later-terms` and `bulk-deletes-pass-memory-limit-busy`.
`make test` no longer runs those four cases, and the last two [had passed without their fixes](outside-check-aaf51c1.md) at times. Scenarios hold the witnesses' rules, but nothing in `make test` fails if a small node keeps its freed memory again.

## A power cut that came after the first fsync

`65023f5e` gives `torn-three-of-five` and `torn-four-of-five` a premise: exactly one ack mark block has changed on each disk that is to be torn. Somebody who did not write it checked it. The verdict is model-labelled.

**The case was wrong, and the new one is as strict about the fault that it names.** The second block is written only after the entry's fsync. Damage after that is no torn write, and the node must be in doubt. No limit, timing, workload or requirement changed.

- **By running:** both cases passed at their first set-up, once armed and once disarmed. With kills 200 ms late, both missed the premise four times and ended in `ERROR`. Without the premise, four of five then waited, even if only one kill was late, as [`voice_of`](../../docs/design.md#invariants) requires.
- **By reading:** the premise counts blocks and does not read them, so a first block that claims too much still meets the old requirements. An acknowledged claim ends the case before the premise. A syncer that always wrote both blocks before the fsync would end in `ERROR`.
- **Milder in one thing:** a syncer that did so only at times would look like a late kill, and the case would be set up again. `sync_entries` has no such path.

## Two premises of the outside check, at `62d89a7b`

| What was wrong | What replaced it |
|---|---|
| `has_trimmed`, on which most cases' set-ups wait, took a watch of unused keys that ended as "compacted" for proof of a trim. Since [decision 133](../decisions/133-passes-and-an-index-of-the-watchers.md), a node may serve that watch exactly. Five of the first 21 cases ended in `ERROR`, and the run was stopped | It asks `/status` for `first_index`, and still takes 0.3 s to say no. No case's limits, workload or requirement changed. That a watch behind the log is compacted, which the probe showed in passing, is now required by `watch-behind-the-log` |
| `upgrade-with-rotten-values` waited for the end of the backfill of hashes. The rows of 6aff338 have theirs, and a pass that takes under 100 ms logs nothing | It waits only if the old state's `FORMAT` names a version before 4, as e089171's does. With that build it is unchanged. The seats and `verify` are required with either |

A model that wrote neither change read both, and ran neither. **Both are as strict.** `first_index` is the entry after the last that has been removed from the log, so the new probe says yes only for a
revision that is gone. All three callers use it for a premise. The upgrade case drops no requirement with the build that `make outside` gives it.

## A fetch that no longer copied tables

Since `c3e601bb`, a store with sound rows updates them and copies no table. The lifecycle in `testing/faults/tests/state.rs` has such rows, so it stopped reaching the copy.
`the_power_cuts_would_notice_a_disk_that_does_not_sync` showed that: it ignored the fsyncs of a file named `part`, which was no longer written, and no power cut did any harm.

**The test's premise was gone, and two tests that passed had silently lost the same path.** All three now run both ways, with the same entries, seeds and limits.

| Way | The old state | The fsyncs of fetched rows whose absence must be noticed |
|---|---|---|
| Rows are updated | As before | Those of the tables under `incoming` |
| Tables are copied | One value that the peer has not replaced is a byte longer. The others are still reused | Those of `part`, as before. That shows that the copy is reached |

The other four filters apply to both ways. The two other tests are the power cut at every file operation, and the failing or full disk.

## A node that started before the killed restore had ended

`an_interrupted_restore_serves_nothing_and_carries_on_when_it_is_run_again` sent SIGKILL to a restore and started the node without waiting for the restore's end.
At a load average of 350, the restore still held the directory's lock. The node refused to start with "is in use by another process", which was true, and not with the advice that the test requires.

The test now waits for the process, as a shell or a service manager does. The moment of the kill, the limits and every assertion are the same. No other end-to-end test starts anything in the directory of a program that it has only dropped.

## Slow clients that used up the nodes' time

`replayed-small` [failed with seed 578279216](outside-check-d6a16e4.md#replayed-small-outruns-its-own-clients). Its slow streams read about 100 replies a second, had about 11,000 left, and were allowed 90 s for the last report of progress.
`851e25a3` has them stop sleeping after the last write. Somebody who did not write it checked it. The verdict is model-labelled.

**The case was wrong, and the new one is as strict about every reply, event and report.** A node that sent everything at once would have failed too. The limit, the writes, the stalls during them and the comparison with the replay are unchanged, and the last report must still follow the whole backlog.

- **By running:** both `replayed` cases passed once with new seeds, and `replayed-small` once with that seed. Its backlog was read in 2.3 s.
- **Milder in two things:** the nodes now have all of the 90 s, of which the sleeping took a chance share. And no stream stalls after the writes, so a fault that needs a further minute of slow reading would not show. The old case met that only with some seeds.

## Files that the transfer model took for leaks

Seeds 4 and 9 of `no_mix_of_faults_gets_a_wrong_state_installed_or_loses_a_current_value` failed because blob files were left at the end. `5b0a7610` made two edits, of which its message names the first.
Somebody who did not write them checked them, with 224 seeds that printed each use of either. The verdicts are model-labelled.

**A file in `aside/` is excused if it has a value that the model destroyed everywhere. The old test was wrong, but the new one is not as strict.** A repair keeps such a file by design if it has also lost that value's slot.
None of the 224 seeds used the excuse, so it hides no leak in them, and seed 4 did not repeat its history. But the excuse does not ask whether a slot was damaged: a repair that keeps the file of *every* lost value passed the 24 seeds.
Without the excuse, eight seeds caught that leak. **The excuse has since been narrowed to nodes whose slots or files the model has damaged.**

**A rebuilt donor calls `delete_leftovers`. The old test was wrong, and the new one is as strict.** A server makes that call once it has caught up, and the model already did for receivers.
Of 173 calls, 5 found a `damaged/` directory and deleted it, which confirms the author's inference. None found an `incoming/`, and none moved anything aside. A state that it did move aside would still fail the test.

## A trim that was taken for a cut

`leader-cuts-only-copies-passing-eio` [failed once](outside-check-0cb1d87.md): a salvage of A's log read none of 300 sales. The read error had passed, and A and C had committed them all.
A had then taken a snapshot and trimmed its log, which is how a node repairs one. The case passed only if it stopped A before that. In a copy that waited 3 s longer, the round's first build trimmed too.

Now, if the error was a passing one, the cluster has served and the log lacks sales, A and C must each show all 300 when it is recovered as a cluster of one. Faults, limits and every other path are unchanged.
Somebody who did not write the change checked it, by reading only. The verdict is model-labelled: **the case was wrong, and the new one is as strict.**

Its author ran it once as it is, and once with those 3 s, which reached the new path. Both passed. It has not been run against the mutant `CutOnlyCopies`.

## Two set-ups and a model, after version 0.1

| Test | What changed, and why | Checked by someone else |
|---|---|---|
| `a_full_node_keeps_the_only_sound_state` | It plants its damage later, since [a compaction could find it first](../bugs/a-full-node-did-not-ask-for-room-in-a-test.md) | Yes, by a tester of stored rows: as strict |
| `contended-large-deletes` | Its model required the `prev_kv` of version 0.1 for a key that one transaction puts and deletes. It now requires etcd's, as exactly | Not yet |
| `a_change_of_members_on_a_node_that_is_told_to_stop_has_an_unknown_outcome` | A leader no longer proposes a change whose rights no majority has confirmed. So the call arrives with the operator's certificate. Its assertions are the same. A first replacement, with hung disks, needed FUSE and failed | Yes, by another developer, who made it await the cluster's own first entries |

## The log and its adapters, after version 0.1

| Test | What changed, and why | Checked by someone else |
|---|---|---|
| openraft's `old_member_takes_nothing_from_the_new_leader_although_its_host_checks_nothing` | It read the log by restarting a replaced member, which is the bug. It now requires that restart to fail, and finds the same entries after accepting a loss | Not yet |
| The salvage's tests that flip a bit, the crash test, `openraft-wholly-salvaged-sole-voter` and the cases in `only_copies.py` | They required a correction without consent, which can invent an entry. They now ask for corrections, and keep their assertions | Not yet |
| `bare_majority_founds_a_cluster_and_serves_after_a_reboot_once_it_is_vouched_for` | It required two founders of three to elect a leader, [which is the bug](../bugs/an-emptied-member-passed-for-a-founder.md). They must now wait until they are vouched for. The rest is unchanged | Not yet |
| `raft-rs-back-on-the-old-host`, `openraft-back-on-the-old-host` | Their set-up assumed that A still leads after the move, which now causes an election. They find the new leader first. Both still fail without the fix | Not yet |
| `an_append_waits_for_room_and_a_later_prefix_truncation_provides_it`, `a_prefix_truncation_never_overtakes_a_save` | The first required the overtaking that lost entries. Both now set `truncations_may_overtake`, and keep their assertions | Not yet |

## Version 0.1, from `d7a400b7` on

Somebody who wrote none of these changes read every change to an existing test, check or outside case, as found in the diff. The verdicts are model-labelled, and rest on reading unless they name a run.
No seed changed, and no limit was raised.

**Three were too mild, and have been tightened.** Each tightening only narrows an excuse or adds a condition. [A second reader](outside-check-e9cc2c4.md#changed-tests) agreed.

| The test or check | What the change let through | Now |
|---|---|---|
| The outside check's `restore` | It accepted whatever missing spans a refusal named, in every case. So a sound backup that was refused for missing spans passed | Only the cases that rescue a bad table or slot accept them. Those and the other five that restore a damaged or local backup passed once |
| The simulator's check of a node that quits | Once a raise had been proposed, any node could quit and ask for the new program, even one that ran it | Only the old program may |
| The new `interrupted-restore`, and `interrupted-recover` | A restore may be refused because the killed one had finished. That is sound, since all the data is still checked. But both passed even if no kill had interrupted anything | Some kill must leave files that differ from both the first and the last. In 20 runs of each, at least ten kills did |

**These are still milder in one thing.**

| The test | What changed | Verdict |
|---|---|---|
| `puts_fill_the_disks_and_deletes_empty_them` | If the alarm has ended while its displays were read, the disks are filled again, twice at most | The test was wrong, since freed space may end the alarm. The assertions are the same. A `disarm` that always ended the refusal still fails, but one that did so at times might not |
| `relaxed-moved-holder` and `relaxed-last-holder-*` | If the power cut took nothing, the case is set up again, up to four times in all | That used to be an error at once. It comes before any check of a promise, and no `FAIL` is repeated |

**These are as strict, or stricter.**

| The test or check | Why |
|---|---|
| `a_rescue_says_so_whenever_it_brings_back_hidden_keys` | It required the bug. Of the two that replace it, one lets no key come back from the same bad blocks. The other requires a span for those that a lost table brings back |
| `a_status_of_a_cluster_with_a_later_version_is_refused` | The rule moved from the codec to the replica. A scenario requires that the node stops, with its disk or without, and catches `AdoptLaterVersion` |
| `a_local_backup_of_a_damaged_node_…` | It gives the consent that the backup named, and also requires a refusal without it |
| `one_surviving_old_node_does_not_capture_the_empty_disks_of_a_restore` | It waits until the seed is heard. The refusal must be the same, and the old node has longer to do harm |
| The simulator's first 6,000 seeds | They must still exercise every old variant. The new one has 300 seeds of its own |
| The verdict on an open outside case | A broken set-up is now an error, and no longer skipped |
| `rights-*`, `record-full-rate`, the rescues of leases, and the stored clusters | Their bodies moved into helpers, with every requirement. `rescue_each_block` damages the newest table, which was the only one |
| Three examples in READMEs | They no longer run as doctests. `make package` runs each twice, from a new crate |
| The main README's doctest, and `scripts/results --check` | They went with the example and the files that they checked |
| The import's test, and `a_rescue_keeps_all_users_…` | They gained assertions |
| The tests of kv, core, the peers, passwords and listings, the full disks' teardown, and the fuzz target | Only signatures, types, fields or clean-up changed. The fuzz target compiles |

### Seven earlier tightenings

[`36100b21`, `b1d057d9` and `b6fc3afe`](changed-tests-for-users-and-deletes.md) had had no second reader.

| Tightening | At least as strict as what it replaced? |
|---|---|
| `check_refusal` | Yes. Only a denial or `UsersJustEnabled` may rest on an older state. One excuse is new: a serializable read may get the refusal that the operator would get now, if its node may not know that users are on. That is a right answer |
| The simulator's watchers | Yes. The excuse has one more condition |
| Members that are far apart | Yes. The delays of 14 and 24 ticks are the same, and 7 gained requirements. The test at 12 is new, and weak: it looks three times, and passes if no node ever serves but all give the advice |
| Large deletes, the floors of the scheduler, and a lease that ends in parts | Yes, all three. Each keeps its old assertions and adds to them |
| The transfer model's leaks | Yes, since the excuse applies to fewer nodes. It is still milder than before `5b0a7610` |

## Tests of watches and leases that required a bug

| Test | What was wrong | Its replacement |
|---|---|---|
| `no_header_is_ahead_of_what_its_watcher_has_been_sent` | It required the present revision in `created` for a watch from the future. | It requires the revision before the start. |
| `a_watch_that_is_not_served_is_an_error_in_every_stock_client`, `a_watcher_that_etcd_would_serve_and_we_cannot_ends_its_stream` | They required a negative revision to end the whole stream. | Each client must still get an error, and the stream's other watch must go on. |
| The simulator's `check_response` | It required `LeaseTimeToLive` to ignore a loss that the clock's row had yet to note. | It also takes the answer that a reported loss gives. A new scenario requires that answer. |

## Tests of rescues that required a bug

| Test | What was wrong | Its replacement |
|---|---|---|
| Those in `e2e/last_copy.rs`, `an_old_majority_halts_for_a_seed_that_has_lost_its_log_and_its_membership`, and the outside cases that read after a rescue | They required reads in a missing span to be answered at once. | They release the spans first, and then make the same checks. `missing-span-sells-again` does not release. |
| `tools-damage` | It required an open cluster although the `MANIFEST` and a table were lost, so that nothing proved users to be off. | If the preview then announces the lock, it requires that. |
| `tools-walk-from-old` | Its set-up gave `init --from-seed` to the build of e089171, which lacks that flag. | That build gets a plain `init`. Every check is as it was. |
| `old-seeds-spans-are-forgotten-by-a-second-rescue` | It awaited the node by reading a key, which a span of all keys rightly refuses. | It awaits a put. The claim must still not succeed, and must now also get a verdict. |
| `rescue-leaves-holds-without-a-lease` | Its set-up required holds to be back although their lease had been revoked. | Only the disarmed run requires that. No hold may be left, as before. |

## Tests that required a node to ignore evidence

Each required what [decision 200](../decisions/200-evidence-makes-a-node-wait.md) has reversed, since it lost writes.

| What was wrong | What replaced it | Verdict |
|---|---|---|
| `reused-address-halts-all`, `rehearsal-volume-halts-all`, `rehearsal-halts-absentee` and the simulator's stray rehearsal required a restart to end a halt | They run `recover --resume`, and must then serve every sale | Not yet checked by another |
| The end-to-end tests let a seed renumber committed writes only if its node had halted | Also if its disk records that it met another history. The writes must still be kept, in order, and reported | Not yet checked by another |
| `once-alone-boots-first-3` required two rebooted voters of three to serve beside an old copy | The two sound disks are adopted first, as the manual says | Not yet checked by another |
| `longer-log-stops-slow-quorum`, `longer-log-stops-quorum-one-slow` and two Rust tests required an election beside a longer log | The holder must be named, and the others must serve once it is stopped | Not yet checked by another |

## The advice of `DATA_LOSS`

`data-loss-while-a-volume-has-the-value` failed on any `DATA_LOSS`, although `a_new_disk_joins_without_a_value_that_only_the_old_one_has_and_that_still_supplies_it` requires the same value to count as lost.
No cluster can tell an unmounted volume from a discarded one. The case now allows the code, and so is weaker there. It requires words that point to such a volume, and fails on any advice to overwrite or delete. The value must still be served in the end.
## A case that needed a hash in the backup

| Test | What was wrong | Its replacement |
|---|---|---|
| `backup-holds-the-token-key` | Its set-up required a password's hash in the backup, which the fix removes. | It tries each hash and each verifier as the key. It still fails on version 0.1. |
| `runbook-awaits-a-comparison-for-ever` | It required a comparison of a state that is behind every log, which only giving up that state could bring about. | The node may instead say that it cannot be compared, and its disk must then still have every sale. |
| `a_campaign_publishes_its_own_value_although_its_key_was_overwritten_while_it_waited` | Its plain put stood for an earlier call that lands late. But no server can tell that from a later call, so it required a win to undo an acknowledged write, which etcd does not. | `of_two_campaigns_with_one_lease_the_later_value_stays_whichever_wins_last` makes two real calls, and requires the retry's value after each win, in both orders. |
| `only_a_connection_that_sits_on_scarce_memory_is_hoarding` | It required that any old charge of 1 MiB gets its connection closed once another has used half of the budget, which was the bug. | `only_the_largest_of_those_who_do_not_read_are_evicted` and `a_client_that_always_has_much_to_read_and_reads_it_is_not_evicted`. |
| `an_urgent_charge_grows_a_little_on_a_connection_that_holds_the_whole_budget` | Its mechanism was replaced by a pool. The first replacement lost the full pool and both bounds, as a tester found. | `urgent_calls_beside_a_full_pool_are_bounded_on_each_connection_and_on_all`. The bound on all is half of the old one. The other is now for a connection and not for a charge. |

## New scenarios that lacked their fault

Both were corrected by their author before they were first committed.

| Test | What was wrong | Its replacement |
|---|---|---|
| `a_leader_that_receives_no_large_packets_gives_way` | It closed the stuck sender's inbound connection. TCP's timeout closes its outbound one. | It closes that one, at both ends. It fails without the fix. |
| `a_long_write_stops_if_its_sender_no_longer_says_that_it_waits` | It was written before the message that it must drop. | It drops that too. It guards the fix, and passes without it. |
| `raft-rs-recount-spans-a-rollback` | Its set-up needed a recount of every voter, and the fix asks only the first that suffice. | B's and D's votes arrive first. It still fails without the fix. |

## The failures of the outside check at `f118a4bb`

| Case | What was wrong | Its replacement |
|---|---|---|
| `tools-members`, `tools-members-relaxed` | The seeds 453420874 and 480655278 shrink to one voter, and reboot it while its settings name a removed, stopped member. It must [then wait](../decisions/200-evidence-makes-a-node-wait.md), and the case required it to serve | Only that node may wait, and only with those words. The case uses the two remedies of its status in turn, and then requires every sale as before. Both seeds failed before, and pass |
| `etcd-differential` | About one request in 3,000 deletes to an open end, and then keeps the value or lease of a key there. That can make etcd 3.4.23 panic | Exactly those are drawn again. Alone, etcd died at the 16,722nd request of the old generator, and outlived 174,938 of the new one |
| `record-minority`, `record-all-features-full-rate` | All cases' clients shared one session's CPU, [so they were late themselves](outside-check-62d89a7.md), and the full rate ran beside seven other cases | Each case has a session, and these two and `record-full-rate` run alone. No limit has changed. `record-full-rate` now also gives an error if its sender was late |
| `backlog-takes-the-room-for-a-vote` | Its set-up writes 36 MB to a disk with 24 MB free, and the node sometimes ran out of room there | The set-up gives back 8 MB at a time until the node serves. It showed the open bug in one run of two |
| `many-keys-through-faults` | The error's words were not kept, and it did not recur in 11 runs. The case needs exactly four installs in the logs, and a kill can take one of those lines. That is only a guess | It judges every answer first, and is set up again if an install is missing |

`witness-without-log-trimmed` is unchanged. Its error's words were not kept either, and it passed 11 runs at load averages of up to 130.

## The benchmark's tests against etcd

| Test | What was wrong | Its replacement |
|---|---|---|
| `every_kind_of_traffic_passes_on_a_cluster_that_loses_a_node`, and the two others in its file | Each load lasted 2 s, which can pass while etcd waits for a busy disk. With etcd paused for 6 s, all three failed | Each load lasts until 1,000 writes are acknowledged, and all three pass with that pause. The first now also requires 500 of those after the kill |

## The peak run

| Test | What was wrong | Its replacement |
|---|---|---|
| `rot-everywhere` | Its five scans came in turn, and each was longer than the last, without bound at 40,000 writes/s. | They run at once, to one end. The limit for a page is the same. |
| `make faults-peak` | One cluster outgrew the runner's memory, so nothing was judged. | [It changes clusters](the-peak-run-reaches-a-verdict.md) after 4 million writes. Late scenarios so meet smaller states. |
| `of_two_campaigns_with_one_lease_the_later_value_stays_whichever_wins_last` | It required that a call succeeds while the key has another call's value. | Each call that succeeds must show its own value, the overtaken one must fail, and the later value must stay as before. **This was weaker, and is undone.** The old test had caught [a regression](../bugs/an-election-published-an-abandoned-value.md), and was edited to expect it. |
| `stale-campaign-overwrites-the-winner`, `stale-campaign-undoes-a-proclamation` | Their set-up waited for the retry's value to be written before its turn. | It waits 3 s for that, and requires only that the retry is still open. Their verdict is unchanged. **This is undone too,** since the set-up was right. |

## Changes that came with the commit in the ack mark

|---|---|---|
| `witness_returns` | A status outlived the rollback of its sender, and exposed that disk. | The two machines stay off for two ticks. |
| `nodes_stay_ready_while_they_are_idle_or_far_away_or_sync_slowly` | Appends could overtake each other. | They keep their order. |
| The simulator's `await_expiries` | It required leases to end although a sole voter's state was damaged. | It has the excuse of the earlier stages: the disks are beyond repair, and a node says so. |
| `a_longer_log_that_cannot_win_is_named_and_holds_up_an_election_until_it_is_stopped` | It required a wait that copying the log now ends. | The copy is lost on its way, so that the wait and its words are still tested. |
| `three_that_boot_together_keep_the_writes_that_one_of_them_has_forgotten` | The same as `witness_returns`. | The machines stay off for two ticks. |
| The simulator's `serve_without_a_minority` | Nothing. Seed 1315 came to meet [an open bug](../bugs/a-promotion-holds-up-an-election.md), which has an expected failure of its own. | **Weaker:** it excuses a majority of which no node knows of a promotion. |
| The simulator's random seeds | Nothing. | A quarter keep marks without commits, as version 0.1 writes them. Their reader called that **weaker** for the new marks. |
| The simulator's `check_halt` | It called a halt false if the successor's creator was just restarting. | It then reads the creator's saved identity. |
| `restored-cluster-stuck-by-one-lost-disk`, and likewise `restored-cluster-shrinks-and-never-serves` | Its set-up waited for the promotion that was the bug. | It waits until that node has the state, and gives the seed 3 s to promote it. |

## Rust tests that had become mild, or failed by chance

Each planted bug was in a build that was never committed.

| Test | What was wrong | What changed | The planted bug that it now catches |
|---|---|---|---|
| `short-log-meets-two-behind` | In half of its runs, the reboot alone made the three wait. | After the old wait, the damaged node is adopted, and they wait again. Empty disks and old copies are not adopted, since that would be untrue. | A log overlooks a lost tail after a reboot. The old scenario passed with it. |
| The interrupted rejoin and adoption | They never met a log that is vouched for. | Each has a twin that does. | The command moves such a log away for a moment. The old tests passed. |
| The tests of space | All shorten the history. | A new one keeps the default. 400 MB of overwrites may take 600 MB, and under 200 MB after `Compact`. | A compaction frees nothing. |
| The hand-over in an overload | It allows 600 ms, since the writes that are not refused must wait somewhere. | That stays. A new test models their line, and requires under 25 ms at the successor throughout. | The limit swells while nothing is refused. The old test passed. |
| `puts_fill_the_disks_and_deletes_empty_them` | It repeats its set-up if the alarm has ended. | A new test disarms 30 times on disks that stay full, with no repeat. | Every eighth `disarm` lets puts in. The old test passed. |
| `torn-four-of-five` | It takes an early ack mark for a late kill. | A test of the log cuts the power after each of 60 batches. | Some batches are marked before their fsync. `a_power_cut_alone_never_causes_doubt` catches that too. |
| The sort of large values, and the tests of an unmounted volume in `repair.rs` | Their 90 s included the time for which a node waited for a core. | For the sort and the transfers, the kernel's count of that time is now left out, up to eight minutes in all. | None. Their assertions are unchanged. |
| A power cut without root | It failed with `EBUSY` if another namespace had copied the mount. | The copy keeps a dead gate, and the disk is mounted again. | Its test fails without the change. |
| The end-to-end suite's `init` | It outlived a killed suite. | The kernel kills it with the suite. | None. |

## Outside cases of the tools, and the soak

| Test | What was wrong | What changed |
|---|---|---|
| `restored-cluster-shrinks-and-never-serves` | It took a timeout for a refusal, and passed. | Each removal must succeed. It then showed [a bug](../bugs/a-seeded-cluster-got-stuck-while-it-grew.md). |
| `soak-suspended-*`, `soak-time-of-day`, `soak-jumping-clocks` | They move a node's time of day by up to 3,000 days, but their certificates were valid for two. With the seed 520519, a node a month behind rightly refused its peers' certificates, and said so. | Their members' certificates are valid from 1970 for 200 years. The jumps and the seeds are the same. |
| `soak/check.go` | It blamed "lease not found" on the one lease that a transaction names. A put with `ignore_lease` gets that error too, if its key's lease has ended. This was found by reading: the record of the false alarm is gone. | It draws no conclusion if such a put's key had another lease during the call, as for a call that names two. |
| `overwritten-rows-leave-wrong-counts`, `a-wrong-leader-leaves-wrong-counts` | They accept an alarm, but their set-up required `upgrade finish` to succeed beside it. | It may be refused if rows differ. |
| `return-misses-changed-rows`, and the other users of its `hand_over` | Its set-up asked who leads once, just after `MoveLeader`. The logs show that the successor had won, but a node's `Status` is up to a tick old. | It waits up to 5 s for that. No requirement has changed. |
| `stateless-witness-slow-read` | The witness can halt, as it must, at the leader's first message, before the leader reads its log. No read then hangs, which was an error. | That is a missed premise, so the case is set up again. Its requirements come first and are unchanged, and it still passes only if a read has hung. |
| `full-btrfs` | Nothing installed `mkfs.btrfs`. | `run` does, and the case passes. |
| The two tests `a_proxys_watch_*` of rights | Their client was no proxy, so they required a false "compacted" for a direct one, and a refusal from revision 1 that the proxy drops. | They send the proxy's user agent and probe, and require "compacted" from any start. A new test has the direct client. | Not yet checked by another. |
| `heavy-renewals-on-taken-disks` | Its pattern in `lists/timing` matched only one of the two endings of its known bug. | The pattern matches both. The case is unchanged. |
| `anonymous-init-silences-audit` | It counted only lines on `Init` with `outcome=done`, which no longer exist. | It counts every line on `Init`. |
| `patroni-beside-a-removed-member`, `patient-patroni-stays-with-a-cut-off-member` | They searched Patroni's log for "demot", and missed "Demoting self". So they could pass although the primary was shut down. | The search ignores case, so it finds all that it did before. |

## End-to-end tests that failed by chance

CI refused a commit for the first. We found the others by repeating the suite at a load of 250.

| Test | What was wrong | What changed |
|---|---|---|
| `etcdctl_shows_endpoints_and_moves_the_leader` | It waited until all nodes knew the leader. etcd's `Status` names none until the node has saved that leader's term. With fsyncs delayed by up to 100 ms, it failed 23 of 24 runs. | Every test's wait for a leader also waits for its term. It then passed 24 of 24. |
| The three tests of a rollback that the witnesses recognise | After a chance election, the three repeat a term. One may then halt at the fork, before it is told that its disk is old. | One of them may halt for a fork that it has made. The others must take new ids, no sale may succeed, and no data may be set aside, as before. |
| `a_local_backup_says_that_it_lacks_the_entries_behind_a_bad_record` | After 3 s the node mends that log, and restarts. | A second entry is bad too, which nothing can mend. Its reader noted that every local backup prints the words that it looks for. |
| `a_local_backup_of_a_node_that_has_met_another_history_reports_every_revision` | It read a key that only one history had, from whichever node first met the other. | Both histories have that key. |
| `every_health_check_says_what_readyz_says` | It killed two nodes in turn, and the second could elect a leader in between. | Both are frozen first. |
| `a_cluster_that_ends_under_load_…` without `OLD_BINARY` | A start may read half as much as the state holds. That count includes the log's end, which took 8 to 19 MB of the 16, depending on how long the load had run. | It may read 24 MB beside a state of 80, instead of 16 beside 32. That is more bytes, and a smaller share. The stored clusters keep the old limit. |
| `late-campaign-arrives-after-the-win`, `late-campaign-replaces-the-retrys-value` | They sent SIGSTOP, and at once a call that the node was not to answer. A process stops only once one of its threads has taken the signal: on a busy machine, 4 of 600 such calls were answered. The first case then ended with a broken set-up, which fails `make test`. | They wait until the kernel reports the stop. Then 0 of 600 were answered. All else is unchanged. |
| The two tests `a_proxys_watch_*` of rights, again | They sent a probe, which [the real proxy stops doing](../bugs/the-proxys-probes-stop.md). | They require the same without it. `a_direct_watch_with_the_proxys_options_is_told_that_it_lacks_the_right` is weaker: its Go client now requires a leader. The other Go client is a known issue, whose case is unchanged. |

A reader called the first forms of the second and the last change weaker, so they were tightened to the above. Nobody has read them again.

`proxy-stops-probing` ended as an error unless a race in etcd's proxy had stopped its probes, which takes a busy machine. It now goes on either way, so it may lack its trigger. `distant-proxy-is-not-recognised` shows the same bug without a race.

The store's `tables_grow_once_they_could_not_all_stay_open_and_only_their_ends_are_warmed` failed once, because the store deleted a compacted table just before the test did. The test now requires only that no table is left. Nobody else has read that change.

## Cases of a relaxed witness

| Test | What was wrong | What changed |
|---|---|---|
| `relaxed-witness-returns-*` | If the witness led, or was handed the lead, they met the open bug of a term that is not opened twice. | All five stop for the copies, and the set-up requires a repeated term. A new case, which is expected to fail, keeps the old set-up with a witness that leads. |
| `relaxed-witness-crashes-soon-after-an-election` | Its set-up required the missing save, which was the bug. | That requirement is gone. Its reader called that **weaker**: without the fix it passed 6 of 6 runs on a busy machine, where its finder saw 4 of 13 fail. The mutant `SaveCommitTermLate` is the real guard. |

## The steps of `make test`, as a second reader found them

No check is dropped. Each earlier step is still there, and each mutant keeps its seeds and its promise. Every scenario that a mutant maps to is a test itself, and `tests::seeds` names no mutant.
Only the optional `REQUIRE_FUSE=1` is gone. This was found by reading, and not by running it.

## Cases of old hashes, shared names and etcd's proxy

These were not wrong. A fix has replaced their expected result by a refusal. A second reader found these to be so:

| Test | Verdict |
|---|---|
| The six deleted cases | Rightly deleted, since no watch can begin as theirs did. But nothing had a proxy that misses `auth enable`, so `proxy-misses-that-users-are-turned-on` is new. |
| `old-hash-admits-nobody`, `after_the_upgrade_an_old_hash_makes_no_token…`, the stored cluster of version 0.1 | **Weaker than the promise:** each waited until the tokens were barred. None waits now, and the case has a twin for a rolling upgrade. |
| `etcdctl-outlasts-its-old-password` | **Empty,** once a cluster left version 10 by itself: its clients logged in after the barring. It now goes through version 11. |
| `kept-logins-end-as-others-do` | **Weaker:** it no longer had a token from version 0.1. A twin has those again, at version 11. |
| `with_users_on_a_proxys_watch_gets_the_one_error…` | It required a false "compacted", and is replaced by `the_probe_of_a_proxy_is_cancelled…` and `a_direct_watch_that_looks_like_a_proxys…`. The test with the real proxy expects the proxy's words for its refusal. The outside cases are unchanged. Nobody else has read this. |
| `a_call_that_arrives_after_its_retry_and_whose_cancellation_is_lost…` | **It had a race.** It took an answer's first headers for its end, so it could look before the late call had written. It now waits for the trailers or a ping. |
| The others below | As strict as before. |

| Test | What changed |
|---|---|
| `old-hash-stays-in-the-files` | It required that no file has the hash, which no fix can give for an earlier backup. `old-hash-admits-nobody` makes tokens from such a backup, shows that they work, and requires their refusal after the upgrade. |
| `one-members-certificate-serves-for-another` | The first member now asks for `localhost`. The case tries three names, where it tried one. |
| `proxied-watch-is-silent-after-a-day`, `-a-day-and-a-restart`, `-a-new-password`, `-a-revocation`, `proxied-watch-after-a-day-and-another-watch`, `young-proxied-watch-is-silent-after-a-revocation` | Deleted. Each began with a watch through the proxy while users were on, which is now refused. |
| `proxied-watch-outlasts-its-right`, `distant-proxy-is-not-recognised`, `proxy-stops-probing`, the two tests `a_proxys_watch_*` of rights | They require that each such watch ends, also one from before `auth enable`, and shows no later sale. `proxied-watch-is-silent-after-a-slow-restart` begins its feed before users are on. |

## Tests of forks that a fetched state shows

| Test | What changed | Verdict |
|---|---|---|
| `a_witness_notices_a_fork_within_its_term_that_the_others_have_trimmed` | It passed with a workload that leaves rows of the fork, and no longer required an untouched log. | **Weaker, and undone.** It has its workload and requirement again, and is expected to fail. The easier test is `a_witness_notices_a_trimmed_fork_by_the_rows_that_it_has_left`. |
| `a_witness_halts_although_the_others_have_repeated_its_term` | It also requires an untouched log. | Stricter. |
| `witness_of_writes_returns`, and every fifth random seed | They run without landmarks. | As strict: that is how they ran before. |
| The store's tests of transfers | Each requires that no fork is found, but for four with real forks. | Stricter. |
| `lost-writes-*` | They lost a new role in a power cut. A relaxed cluster now syncs that first, so the set-up hung on its frozen disks. They lose no role now. | The rest is unchanged. Nobody else has read this. |

## Cases of the mixed cluster with version 0.1

[A rule](../decisions/330-version-0-1-no-longer-runs-beside-us.md) has replaced their expected results. These verdicts are from someone who wrote none of it.

| Test | What changed | Verdict |
|---|---|---|
| `a_return_from_beyond_the_history_keeps_…` | It was expected to fail, and asked for the row's refusal. It now requires the row in the state that is set aside | It asks for less, but for all that two identical runs allow |
| `a_count_is_right_as_soon_as_…` | A state of version 11 gives no count, and then the right one | As strict |
| `assert_upgrades` | Tables are looked at after the start, and no longer once the node serves | Slightly weaker. Its bound on the bytes that are read until the node serves is unchanged |
| `upgrade::rolling`, `formats` | A backup restores at its program's version, and old samples end at state 7 | As strict. An unfinished upgrade's backup is now restored by both programs |
| `upgrade-finds-*` | Nothing may be served, where other slots had to be | As strict |
| `return-from-a-wrong-donor` | The missed rows must be refused after the comparison, and no longer at once | **Weaker,** since no witness is asked. The gap is that of the guarantees' row on version 11, in which the donor serves those rows too |
| The deleted cases with a node of 0.1 in a serving cluster | `released-node-cannot-join` shows that there is no such cluster | Nothing is lost |

## Checks beside the machine's record and the bound on a vouch

| Test | Its reader's verdict |
|---|---|
| The simulator's check of false alarms accepted any restart as unconfirmed, on a machine that was ever vouched for. | **Weaker.** It now also requires that the vouch is from this boot, and that the node is confirmed and has yet to meet a member. It does not check that no second opinion could be had: a scenario does. |
| Its healing empties a longer disk that `LongerState` names. | Needed by the new wait, but too wide. That disk must now be damaged, and have no seat in its own membership. |
| `a_machine_that_is_rolled_back_to_when_it_was_alone_…`, `a_disk_that_was_once_alone_…`, `a_restore_after_an_adoption_…` | As strict. The first two take the record away, so that they test what they did before. |
| `a_member_that_is_made_from_a_copy_of_another_leaves_its_runtime_file_alone` does not count the record. | As strict for the log's files. |

## Tests that met the quarantine

These were not wrong either. A reader who wrote none of the changes gave the verdicts.

| Test | What changed | Verdict |
|---|---|---|
| `a_lease_without_keys_outlasts_any_bad_block` | It was expected to fail. `no_bad_block_makes_a_lease_without_keys_pass_for_expired` requires the whole TTL or a refusal, and meets at least one refusal. | As strict |
| The two cases `recovery-keeps-an-*` | They accept `DATA_LOSS` before the release, if a read, a claim and a renewal all get it. The twin keeps its old requirement after the release. | As strict. No wrong answer passes |
| `rights_survive_a_new_disk_*`, `tools-walk` | They release after `init`. Their checks are unchanged. | As strict |
| The soak | It accepts `DATA_LOSS` between a seed's start and the release, if that names `release-spans`. | As strict about answers. It would not notice a needless quarantine, which `a_seed_that_knows_all_needs_no_release` does |

## Tests of the adapters

[Their new contract](../../docs/adapters.md) replaced these expected results. Someone who did not write it has read each change.

| Test | What changed | Verdict |
|---|---|---|
| `openraft-damaged-log-is-the-longest`, `openraft-sole-voter-awaits-the-operator`, and their Rust tests | They require no write, and then one after a vouch. | As strict |
| The salvages of a sole voter, and the accepted losses | They vouch, or name the fenced members. | As strict. Other tests require the wait |
| Both random histories, `library-members-raft-rs` | They vouch for a member that says it is the only voter, but never for a disk that they rolled back. | As strict |
| `library-members-openraft` | It vouched for all after 5 s without a write, if any member was in doubt. | **Weaker:** that could hide a member that is stuck beside a leader. It now vouches only if nobody leads |
| The tests of the probation, and the histories without a gate | Deleted with their mechanisms. `copies.rs` has the moves. | As strict for an original that has stopped. One that runs on is no longer protected |

## Tests of last copies and hashes

These were not wrong. A rule has replaced their expected result. Someone who wrote none of the changes has read each.

| Test | What changed | Verdict |
|---|---|---|
| `a_short_value_that_the_memory_has_corrupted_is_not_served` | It expected a panic for a wrong value. The entry must now stay out of the recent rows. | As strict. It also covers keys. |
| `no_interleaving_of_repairs_and_faults_*` | It runs with and without hashes in the rows. Without them, a value that one member alone has may be refused, and is put again. | As strict with hashes, which every new row has. Without them it asks for less availability, as the rule does, and still for no loss and no wrong value. |
| `a_value_that_no_member_can_read_during_its_conversion_*` | The others wait for a second disk. | As strict. It adds that nothing is called lost meanwhile. |
| `a_value_whose_last_copy_is_in_the_log_of_a_node_that_falls_behind_is_not_lost` | The emptied log goes eventually, and not with the installation. | As strict about the value. The log must still go. |
| `a_node_with_bad_memory_gives_no_wrong_answer` | The bit flips after the checks. | Still an expected failure, for the case that the guarantees name. |
| `version_5_keeps_its_bytes_and_its_hashes` | Its payload passes through `written_at`, and a head may have 8 more bytes. | As strict. Those are the bytes that a cluster of version 11 gets. |

## The fault runner and a full disk

The runner required "not applied" or "outcome unknown" in each error for a write. Its full disks show free space, so until nodes [measured hidden quotas](../decisions/660-one-account-of-the-last-room.md) none raised the alarm.
`all-disks-bad` then met etcd's "database space exceeded", whose words are fixed, and which the manual lists as not applied. The runner now takes that one message for a refusal, and its replay checks that no such write shows.

## Tests that relied on something being slow

A whole submission failed CI because a scan over 40,000 tombstones once took under 100 ms: a compaction had dropped them. A reading of the suites found its kin.

| Test | What it relied on | Now |
|---|---|---|
| `a_scan_over_tombstones_holds_up_no_write_*`, `reads_end_when_their_caller_hangs_up_*` | Tombstones that stay, and a slow count | 2,700 compares of 200,000 keys that stay, which is half a billion rows. A hung file could not serve, since no cancellation ends a hung read. `tombstones_are_charged_and_hide_no_key` pins its tombstones with a view |
| `a_recovered_cluster_is_throttled_only_once_it_takes_writes` | A tick within 1 s | It also waits for a status of a later write |
| `the_client_leaves_a_follower_that_is_cut_off_*` | Leaving within 5 s | The follower holds the call for 102 s, which is longer than the test waits |
| `a_log_that_writes_ahead_on_a_narrow_disk_*` | Appends that outrun a sync of 6 ms | A gate holds each sync until the next has its entries |
| `a_change_that_would_lose_the_majority_*`, `a_deposed_leader_that_installs_a_checkpoint_*` | Enough ticks within 3 s | They also wait until the nodes call those members silent |
| `leases_survive_a_transfer_*` | A backup within 6 s | It checks that the lease outlived the backup, and otherwise takes another |
| Three uses of `init --timeout` | A node that answers within 2 to 5 s | `init` must fail each time, and is run again only if that node gave no answer |
| `a_fleet_on_many_hosts_outlasts_a_reboot_*` | A runner that starts within 8 s | It also waits for that runner's journal |

A second reader found the first two weaker, since they no longer cancelled a delete or a count. They now do that too, and accept an early end of it, and the store's test charges a compare as well.
That reader also widened the margins of the fleet's test and of `a_dark_site_that_starts_*`, and judged the five others on the list safe. `assert_undisturbed` still fails if a node stands still for an election timeout, which is also the sign of the bug that it looks for.

## An entry that was given up before it was written

In seed 60750, a relaxed leader proposed an entry and gave it up 5 µs later, since three of its voters were in doubt. The other four wrote it, and committed it among themselves. The leader's append still reached its disk just before the cut did, so the check of survivors said that a sound disk had dropped a committed entry.
That leader had never acknowledged the entry. The check now passes over a copy whose cut was submitted before it was written, until it is appended again. A copy that was written first counts as before.

## Promotions with a region that returns

[The new rules](../decisions/740-a-promotion-is-one-state-machine.md) let the old cluster return, which these tests had assumed away. A second reader called three of them weaker.

| Test | What changed | Now |
|---|---|---|
| The simulator's `rivals`, now `regions` | It runs real standbys. It had 1,500 seeds for 6,000, and let any advice finish | It has 6,000 again. If every run has named the same standbys and the old cluster does not serve, the same command must finish, as before. Only beside a live cluster, or with several sets, may it follow advice |
| The model's `CannotFinish` | It could leave out standbys, and was not checked once a successor served | As strict as before while the old cluster has no leader. It may leave out a voter only beside a live cluster, where it was not checked at all |
| `the_winner_refuses_the_late_order_of_a_loser` | Only the leader gets the loser's order, and followers get the winner's own | Still weaker. Members forward the change in the bytes of version 12, which name no predecessor, so the feed of the first member checks it. `RelayToAnyCluster` and `promotion-late-order-of-a-loser` cover that |
| `a_slow_planned_run_lifts_no_hold_of_a_forced_one` | It is gone, with its mutant | A planned run now lifts those holds on purpose. The halt that it guarded against is `AnnounceUnservedSuccessor`, and `the_claim_of_a_forced_run_that_was_killed_halts_nobody` |
| `the_archive_decides_between_two_regions_*` | It waits until the archive has a sale | Narrower: an empty store decides nothing, and the command says so |
| `promotion-restores` | Its standbys are forced without the archive | They would otherwise keep the sale that the case needs to be lost |

## Lying disks beside a machine's record

`a_server_that_acknowledges_before_it_syncs_is_caught_losing_writes` shows that the runner notices a loss. Once machines [recorded their commits](../decisions/701-commits-that-are-known-outside.md), the nodes noticed it first and waited, in 6 of 22 runs. The test now gives them no folder for that record, and demands the same.

## Filters in a cache of many small shards

`under_one_new_key_in_a_hundred_needs_the_disk_*` failed once in CI, and then in 6 of 60 runs. The misses came in steps of 4,100, which is one piece of a filter. The test shrinks the cache to about 600 KB, so each shard had room for only a few pieces, and the pieces fall into shards at random.
It now has five times the keys and fewer shards, with the same ratio of cache to filters and the same limit of 1%. It then passed 64 of 64 runs. No second reader has checked this, and it has not been run without the filters' priority.
