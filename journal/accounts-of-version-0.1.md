# Accounts of version 0.1

After version 0.1, a reader collected 144 faults that the manual, the journal and the history already admitted. Testers added leads, which they had seen once or only read in the code.
[A review of the documents](runs/review-of-the-promises-of-version-0.1.md) listed contradictions and dropped promises. This page says what became of each. The bugs that the testers reproduced themselves are in [bugs](bugs/README.md), and [the known issues](../docs/known-issues.md) has what a user can still meet.

All verdicts are model-labelled, and are true of ad60b7ba. They rest on the code, the commits and this journal. Every test that is named exists, but was not run again for this page unless the row says *tried here*.
Those tries ran on real processes. The ones that found nothing ran once or twice, and their scripts were not kept.

| Verdict | Meaning |
|---|---|
| Fixed | The fault is gone |
| In part | Some of it is fixed, and the row says what is left |
| Refuted | It was tried or traced, and does not happen |
| Not repeated | It was tried and did not show, which proves less |
| Deliberate | It stays, for the reason given |
| Open | It stays, and has the named test. That is expected to fail, unless the row says that it requires the fault |
| Open, no test | It stays, and no test shows it |
| Not tried | Nobody has looked further |

| | Fixed | In part | Refuted | Not repeated | Deliberate | Open | Open, no test | Not tried | All |
|---|---:|---:|---:|---:|---:|---:|---:|---:|---:|
| Admitted | 42 | 37 | 1 | 6 | 17 | 22 | 9 | 10 | 144 |
| Leads | 47 | 10 | 3 | 2 | 6 | 6 | 4 | 13 | 91 |
| Documents | 10 | 5 | 0 | 0 | 8 | 1 | 0 | 1 | 25 |

## Admitted: lost data or a wrong answer

| What | Verdict | Evidence |
|---|---|---|
| A different bad entry in each last segment stops the cluster | In part | [Nodes take back their tails](bugs/a-bad-entry-in-each-last-segment.md). Left: `two_voters_heal_a_different_bad_entry_in_each_last_segment`, and some relaxed clusters. A tester also reports waits beside a bad mark block or a damaged leader |
| Every node has a bad table, and the others are behind the furthest log | Fixed | [From cluster version 11](bugs/a-mend-used-only-its-own-log.md) |
| No node's database opens | In part | [A mend reads the tables](bugs/no-database-opened.md). Left: `a_member_mends_although_no_state_has_its_progress` |
| A claim in a missing span sells a slot again | Fixed | [Spans are refused](bugs/a-claim-in-a-missing-span-sold-a-slot-again.md) |
| A stored row that has gone wrong stays wrong | In part | [Members compare their rows](decisions/193-comparing-stored-rows.md), and [most returns notice a lost one](bugs/a-return-dropped-a-row-that-its-donor-had-lost.md). Until a comparison, it can still spread |
| Two old disks outvote a third holder that is up | Fixed | [The wait has no bound](bugs/two-old-disks-outvoted-a-third-that-was-up.md) |
| Two machines with one id and host name count as one | Fixed | [Two more signs tell them apart](bugs/twin-machines-counted-as-one.md) |
| The adapters miss a rolled-back or emptied disk | In part | [Fixed under raft-rs](bugs/an-adapter-voted-on-an-old-disk.md), and for openraft hosts that use [the gate](decisions/287-a-gate-for-openrafts-network.md). Left: `member_that_boots_on_an_old_disk_catches_up_before_it_votes`, `raft-rs-old-disk-from-before-any-learner` |
| The adapters forget that they were replaced, or accept two losses | In part | [The stop is saved](bugs/a-replaced-majority-served-again.md). [So is the acceptance](bugs/a-restart-hid-an-accepted-loss.md). Left: two members that cannot reach each other |
| The adapters miss two histories within one generation | Open | `raft-rs-two-histories-in-one-generation`. [No fix was tried](bugs/a-replaced-majority-served-again.md) |
| An import keeps a hold that was released meanwhile | Fixed | [It fails the import](bugs/an-import-succeeded-with-less-than-etcd-had.md) |
| A watch from the future resumes too early | Fixed | [It is created just before its start](bugs/watches-differed-from-etcds.md) |
| `DATA_LOSS` comes while an unmounted volume has the value | In part | [The advice is fixed](bugs/data-loss-advised-overwriting-too-soon.md). The code stays, since no cluster can tell such a volume from a discarded one |
| A recovery gives up the log behind one flipped bit | In part | [A long value's hash proves the bit](bugs/recover-took-noise-for-one-flipped-bit.md). Nothing proves one in the last head. We found no change for a segment whose inode cannot be read |
| A rescue drops a lease, or makes it endless | In part | [Endless deadlines are repaired](bugs/the-logs-tail-undid-a-rescue.md). An unreadable lease still gets its longest TTL. Left: `a_lease_without_keys_outlasts_any_bad_block` |
| A recovery joins a state to another cluster's trimmed log | Fixed | [Rows are compared with entries](bugs/recover-joined-a-state-to-another-clusters-log.md), if the two share any change |
| A second recovery moves revisions back | Fixed | [Also if every copy of the shift is lost](bugs/a-recovery-gave-one-revision-to-two-writes.md) |
| A relaxed holder that has lost its log counts as gone | Open | `relaxed-holder-loses-its-log`. [Every holder has then failed](bugs/a-moved-directory-counted-as-lost.md), which relaxed mode does not promise to survive. The loss is reported, and the state is set aside |
| The library misses an old tail, lets a trim overtake, and miscorrects | Fixed | [The tail](bugs/an-old-tail-file-opened-as-clean.md), [the trim](bugs/a-trim-overtook-an-append-on-a-full-disk.md), [the salvage](bugs/the-salvage-invented-an-entry.md) |
| Data from before 0.1 has no address, no hashes, or changed openraft entries | Open | `a_node_that_has_lost_its_only_hash_believes_no_wrong_last_copy`. The other two parts have no test |
| A rescued state's counts are right only by the order of two steps | Not repeated | A tester of rescues checked [6,468 counts](runs/a-second-set-of-testers.md) |

## Admitted: what nothing could detect

| What | Verdict | Evidence |
|---|---|---|
| A real member serves from a clone's volume | In part | [A sole voter asks all whom it knows](bugs/a-sole-voter-trusted-an-old-disk.md). One that dials none of them still serves |
| A restart ends an old majority's halt | Fixed | [Only the operator ends it](bugs/a-restart-ended-the-halt-of-an-old-majority.md) |
| `init` runs while every volume is missing | In part | [Mount points are remembered](bugs/init-ran-on-unmounted-volumes.md). Left: `init_refuses_empty_disks_that_stand_in_for_all_of_a_cluster` |
| A VM is restored with its memory, and its clock is moved on | Open | `a_restore_that_looks_exactly_like_a_pause_loses_no_write` |
| A restored VM has lost only a thousandth of the time | In part | [It is seen from 1.3 s on](bugs/drift-hid-a-restore-after-a-long-absence.md). Less looks like a late message |
| A restored VM had been vouched for | Open | `a_restore_after_an_adoption_loses_no_write_beside_a_member_that_it_has_never_met` |
| A member lies, or two outsiders do | Open, no test | Members are trusted by design. [Signed memberships](runs/what-nothing-can-detect.md) would expose outsiders, and were not tried |
| A restored majority trims past the lost writes | Open | `a_witness_notices_a_fork_within_its_term_that_the_others_have_trimmed` |
| The last holder drops a commit that it had not saved | In part | [The ack mark carries the commit](bugs/a-holder-dropped-a-commit-that-it-had-not-saved.md). A crash within about 0.1 s still hides it |
| A node is rolled back to when it was alone | In part | [It awaits those in its settings](bugs/a-sole-voter-trusted-an-old-disk.md). Left: `a_node_that_is_rolled_back_to_when_it_was_alone_waits_for_members_that_it_cannot_hear` |
| Two disks go back while the third holder is away | Deliberate | Four of five must serve after a power cut. `two_rolled_back_disks_lose_no_write_while_its_third_holder_is_away` is expected to fail |
| A recovery takes another cluster's state from before 0.1 | In part | [It needs `--after`](bugs/a-second-recovery-refused-the-first-ones-consent.md). It still cannot know |
| A second recovery on slow clocks reports too small a loss | In part | [Gross errors are refused](bugs/a-recovery-believed-a-reset-clock.md). Left: `a_recovery_on_a_slow_clock_reports_the_writes_of_another_that_it_never_met` |
| A node's memory corrupts a value | In part | [Long values are checked](bugs/values-in-memory-were-not-checked.md), and so are [stored rows](bugs/short-values-in-memory-were-not-checked.md). Left: `a_short_value_that_the_memory_has_corrupted_is_not_served` |
| A restored relaxed leader reuses a revision | Open | `a_restored_relaxed_leader_reuses_no_revision_of_a_write_that_a_power_cut_took` |
| An old majority runs out of its successor's reach | Deliberate | No message differs. `an_old_majority_stops_for_a_successor_that_it_cannot_reach` is expected to fail |
| A good copy of a value of state format 2 is not believed | Open | `a_value_that_was_corrupt_everywhere_during_its_conversion_is_served_once_a_good_copy_turns_up`. Believing its CRC [gave wrong values](bugs/a-backup-took-another-buyers-record-from-its-base.md) |

## Admitted: security

| What | Verdict | Evidence |
|---|---|---|
| A backup's reader can make tokens | In part | [Rows store verifiers](bugs/a-backup-held-the-key-of-tokens.md). Passwords from 0.1 must be set again |
| A seed forgets the names of removed members | Fixed | [It keeps them](bugs/a-seed-forgets-removed-members.md) |
| An empty disk believes a removed member's certificate | Open | `empty-disk-believes-a-removed-certificate`. The remedy is a new authority |
| Clients without a login fill the client port | Fixed | [Users displace them](bugs/strangers-filled-the-client-port.md) |
| A cut-off node goes by old rights | Deliberate | A backup and a vouch must work without a majority. `cut-off-node-serves-revoked-root` and `cut-off-node-misses-auth-enable` are expected to fail |
| A cut-off leader skips the check of rights | Fixed | [The shortcut is deleted](bugs/a-deposed-leader-skipped-the-check-of-rights.md) |
| Every pod can read all members' keys | In part | [A node's container cannot](bugs/every-node-could-read-all-keys.md). Left for root on its machine: `a_pod_names_only_its_own_secret` |
| A token never expires on its connection | Fixed | [Except where the password was sent](bugs/a-token-never-expired-on-its-connection.md) |
| No certificate can be revoked, and open connections outlast one | Deliberate | The manual's remedy is a new authority. That now [closes members' connections both ways](bugs/a-dropped-authority-kept-its-outbound-connections.md) |
| TLS without a client authority or users is open to all | Deliberate | Users can only be turned on while a node serves. It warns with `INSECURE`, and the manual says so |
| A removed member can unsettle a node, a newcomer or `init` | In part | [One way is closed](bugs/a-removed-member-unseated-an-adopted-sole-voter.md). The others have no test |
| A rescue turns users off | Fixed | [Every batch carries the sign](bugs/a-rescue-turned-users-off.md) |
| A restore, a recovery or an import undoes a revocation | In part | [An import compares the rights](bugs/an-import-succeeded-with-less-than-etcd-had.md). Whatever loses writes can lose a revocation |
| A crafted message crashes protobuf 2 | Refuted | `raft-rs-nested-message` passes with the locked version. No other message was tried |
| The adapters believe strangers | Deliberate | The host owns the network, as [the manual](../docs/adapters.md#what-they-cannot-detect) says |
| A `recover` that stays root follows a planted link | In part | [Landlock confines it](bugs/root-followed-a-link-that-was-planted-late.md), on kernels that have that |
| Wrong passwords keep out a client of the same address and name | Open | `reconnecting-guessers-keep-a-user-out`. [The queue](decisions/177-a-queue-for-logins.md) cannot tell the two apart |
| The time of a refused login shows whether a user exists | Fixed | [Refusals are alike](bugs/a-refusals-time-showed-a-user.md) |
| A flood hides others' refusals in the audit log | Fixed | [Each address has a bound](bugs/a-flood-hid-another-address-from-the-audit-log.md), for up to 256 at once |
| Another user takes the runtime directory's name | Fixed | [The node finds another](bugs/another-user-kept-a-node-from-starting.md) |

## Admitted: a crash or a hang

| What | Verdict | Evidence |
|---|---|---|
| `--memory-limit` is only a margin | In part | [The cache shrinks near it](bugs/full-buffers-added-up-to-more-than-the-limit.md). It has not been shown under a cgroup |
| Small deletes fill a small disk | Fixed | [The reserve covers them](bugs/deletes-and-expiries-took-the-compactions-room.md) |
| A full follower has no room for what it has missed | Deliberate | Its old state may hold last copies. `a_node_without_room_keeps_its_whole_state_and_asks_once_for_what_it_has_missed` requires the wait |
| A damaged state cannot drop its history | Open | `the_room_that_a_node_asks_for_is_enough_whatever_it_has_missed` requires the wait |
| Sound followers halt after an election and damaged tails | Fixed | [The ends of terms are saved first](bugs/a-term-that-only-a-state-knew-halted-a-sound-node.md) |
| Two fail as a fifth voter is promoted | Open | `a_majority_serves_although_it_has_yet_to_learn_of_a_promotion` |
| Two voters change leaders while they promote a third | Fixed | [They copy the third's entry](bugs/a-promotion-holds-up-an-election.md) |
| A bare majority with a rebooted node waits | Deliberate | A rolled-back disk [looks like a rebooted one](../docs/guarantees.md#what-safety-costs) |
| One clock jumps, and all other members restart | Open | `one-clock-jumps`, `one-clock-jumps-two-down` |
| A removed member makes an adopted sole voter give up its id | In part | [Overruled testimony is saved](bugs/a-removed-member-unseated-an-adopted-sole-voter.md). A tester reports that this fails if the voter restarts before that member has spoken |
| One test cluster's volume stops production | Open | `staging-volume-stops-production` |
| A node knows the only other live member as removed | Open | `an_old_copy_joins_although_it_knows_the_only_voter_as_removed` |
| A backlog takes the room for a vote | In part | [A backlog of live values is refused](bugs/a-full-node-used-up-the-room-for-its-vote.md#a-floor-only-for-a-backlog-that-cannot-fit). Left: `backlog-takes-the-room-for-a-vote`, by chance |
| A transfer that does not gain never ends | Not repeated | [One ended after 42 s](decisions/275-a-floor-for-catching-up.md), and its node then named `--background-rate`. A donor without room was not tried |
| A backup or a fetch waits for a value on a bad sector | Open | `a_transfer_keeps_an_own_copy_that_it_cannot_read_for_now_although_the_donor_calls_it_lost` requires the wait. [Two attempts failed](bugs/a-read-error-made-a-value-lost.md) |
| The only disk that knew of an unacknowledged removal is lost | Deliberate | The rest cannot know which membership counts. It is among [the costs of safety](../docs/guarantees.md#what-safety-costs) |
| A node halts after 1,024 missed elections | Deliberate | The record of terms is bounded, so its history cannot be proved. The manual gives the remedy |
| A relaxed cluster waits for a moved holder | Deliberate | Going on would lose its writes. `relaxed-moved-holder` requires the wait |
| `/livez` passes while a start hangs | Deliberate | [Nothing tells a slow start from a hung one](decisions/275-a-floor-for-catching-up.md) |
| A quota raises no alarm, and a ballast may hold nothing | Open | `hidden-quota-raises-the-alarm`. `full-btrfs` passes, and ZFS was not tried |
| A sole voter's hung read holds up its learner | Deliberate | No other copy exists |
| A seed without a membership halts an unrelated cluster | Open | `rootless-seed-halts-a-stranger`. It is [the cost of fencing for such a seed](bugs/a-seed-of-an-unknown-cluster-fenced-nobody.md) |
| Members that are too far apart keep no leader | Deliberate | Raft needs a timeout above the round trip, and [the nodes say so](bugs/members-too-far-apart-said-that-no-action-was-needed.md) |
| A new node may never join beside several vacant or removed seats | Not tried | See [the vacancies](bugs/two-vacancies-kept-a-name-at-its-old-address.md) and [the removed seats](bugs/a-new-node-calls-only-removed-members.md) |
| A backup's hung disk stops garbage collection | In part | [It gives up after five minutes](bugs/a-slow-base-let-the-checkpoint-expire.md). An abandoned checkpoint still holds up a repair for a minute |
| The adapters stop at a changed entry, and repair no old segment | Deliberate | Stopping keeps a wrong entry out. Repairs are [left to the host](../docs/adapters.md#what-they-cannot-detect) |
| The generator of sparse states panics at some sizes | Open, no test | Its code is unchanged. Only benchmarks use it |

## Admitted: other promises

| What | Verdict | Evidence |
|---|---|---|
| The p99 of 5 ms is missed in many situations | Open, no test | No work on speed was done. [Benchmarks](../docs/benchmarks.md#results) lists them |
| 2 TB has not been shown | Open, no test | See [the scale](../docs/benchmarks.md#scale) |
| Catching up on 50 GB of log takes 124 s | Open, no test | The node votes within the 30 s. The benchmarks give both figures |
| Trimming 30 million entries had a slow second | Not tried | It was not measured again |
| Tests ran on 20 machines, and not 1,000 | Open, no test | Only one machine was at hand |
| A woken node passes `/readyz` | Fixed | [An old status is not ready](bugs/a-node-misreported-how-it-stood.md) |
| A starved node lets writes time out | Open | `starved-nodes-let-writes-time-out`. [The cause is known](runs/bounded-rounds.md) |
| Small followers fail writes when the leader is lost | Fixed | [They keep the entries](bugs/a-small-follower-lost-track-of-its-writes.md). The runs on one core were not repeated |
| Overload misses its target for latency | Open, no test | No work on speed was done |
| Greedy clients get others' calls refused | In part | [Each kind of memory has a pool](bugs/a-stalled-client-got-others-disconnected.md). A flood of reads in an election is left, and has no test |
| A leader with a hung or slow disk keeps its seat | Fixed | [It steps down after 1.2 s](bugs/a-hung-fsync-held-up-writes-for-five-seconds.md). The slow half did not repeat in `leaders-disk-is-slow` |
| A return keeps bad blocks, and a fast log is trimmed unscrubbed | In part | [A return reads every row](bugs/a-return-missed-changed-rows.md). We found no change for the log |
| `HashKV` cannot finish at 2 TB | Deliberate | It needs the history. [The comparison of rows](decisions/193-comparing-stored-rows.md) needs none |
| Leases that fall due together end late | Open | `leases_that_fall_due_together_are_all_sent_within_a_second` |
| A sweep uses up the log that a watcher needs | Open | `sweep-outruns-a-watcher`. [A plan](plans-for-open-bugs.md) exists. Large transactions can also still be refused as contended |
| `etcdctl` times out on a node that cannot serve | Deliberate | That makes etcd's Go client [use its other endpoints](../docs/api.md#nodes-that-cannot-serve) |
| A moved member advises a recovery | Fixed | [It says that it has moved](bugs/a-node-misreported-how-it-stood.md) |
| A table without rows makes all keys a missing span | Fixed | [The MANIFEST says so](bugs/the-history-floor-made-a-table-span-all-rows.md), but not of tables from 0.1 |
| A backup fails if a damaged slot's key is overwritten | Fixed | [It takes a later checkpoint](bugs/a-backup-held-up-the-repair-that-it-awaited.md) |
| A slow node serves a compacted watch | Fixed | [It asks a majority](bugs/a-slow-node-served-a-compacted-watch.md) |
| Some headers, JSON and certificates that etcd takes are refused, and long JSON lines are split | In part | [Lines stay whole while there is room](bugs/a-json-line-was-split-on-an-idle-node.md). Left: `json-line-outgrows-its-memory`, and the refusals |
| A runtime directory escapes through `..`, and a loopback address gets a warning | Fixed | [Both are normalised](bugs/procedures-failed-as-written.md) |
| A proxy's restart costs an election, a put steps over tombstones, and `recover` blames the disk | Not tried | We found no later change |
| The image, the unit and macOS were never run | Open, no test | [Testing](../docs/testing.md#what-is-not-tested) says so |
| The manual says that each open bug has a test | In part | It now says that some have none. Those tests are still missing |

## Admitted: failing, flaky or weakened tests

| What | Verdict | Evidence |
|---|---|---|
| `make faults-peak` gave no verdict | Fixed | [Both modes kept every promise](runs/the-peak-run-reaches-a-verdict.md), with the server of 49a78895. It now changes clusters, which is milder |
| A long soak still fails | Open | Its known causes have their own rows above. See [the soaks](runs/sim-soaks.md) |
| The default soak mixes no features | Fixed | [Nine bits of a seed choose them](runs/sim-soaks.md) |
| `sole-voter-restored` could not fail | Fixed | [Its reason is required](runs/sorting-the-expected-failures.md) |
| The staging cases end at one refusal | Fixed | [Their twins run to the end](runs/outside-cases-made-strict-again.md), and found a wrong answer |
| Two cases skip the wait of five minutes | Fixed | [Their twins wait](runs/outside-cases-made-strict-again.md) |
| Half of the runs of `forgetful_meets_two_behind` are masked | Fixed | [The damaged node is also adopted](runs/tests-that-were-wrong.md) |
| The simulator excuses several waits | In part | [Three excuses are narrower](runs/sim-soaks.md). Those for full disks and adoptions stay |
| The fault runner lacks TLS, users, locks and JSON | In part | `a_power_cut_leaves_no_backup_or_a_whole_one_and_takes_none_that_was_reported` adds a fault in a backup. Only the outside cases have the rest |
| Two searches of the model never ended | Not tried | See [the searches](runs/model-searches.md) |
| Nine situations have no test | In part | Three now have one: `a_mend_keeps_a_lease_with_its_keys`, `a_mend_does_not_wait_for_a_member_that_hangs` and `the_most_unswept_deletes_survive_a_crash_and_a_transfer_and_one_more_deletes_nothing` |
| Seven promises have no outside check | In part | [The relaxed bound and wrong clocks now have one](runs/outside-cases-made-strict-again.md). The scrub's 12 hours, the table of rights and a new authority do not |
| Power cuts in a rejoin meet no log that is vouched for | Fixed | [Each test has a twin that does](runs/tests-that-were-wrong.md) |
| Four tests of space run without history | Fixed | `trash-removed-with-default-history` and [a Rust test](runs/tests-that-were-wrong.md) keep the default |
| An excuse for leaks hid a planted one | Fixed | [Eight seeds caught it when it was planted again](runs/second-look-at-the-stores-tests.md) |
| Random seeds no longer catch one mutant | Fixed | [21 of 1,500 do](runs/sim-soaks.md). The MANIFEST's check [has a test, and no mutant](runs/second-look-at-the-stores-tests.md) |
| A test of hand-overs in an overload allows 600 ms | In part | That stays. [A new test](runs/tests-that-were-wrong.md) requires 25 ms at the successor |
| Five tests can pass without testing anything | Fixed | [Three cases](runs/outside-cases-made-strict-again.md) and `record-full-rate` are mended. Since ad60b7ba, distant nodes must commit in some seed |
| A repeated set-up can hide a rare bug | Fixed | [Two new tests](runs/tests-that-were-wrong.md) catch those bugs without a repeat |
| Five tests of the store are milder than before | In part | [`store_crcs` is strict again](runs/second-look-at-the-stores-tests.md). The others were not looked at |
| `etcd-differential` crashes etcd | Fixed | [That request is drawn again](runs/tests-that-were-wrong.md) |
| Four tests are flaky on a busy machine | In part | [Three no longer depend on a share of the CPU](runs/tests-that-were-wrong.md). We found no change to that of full caches |
| The harness fails without root, and only warns without FUSE | In part | [`EBUSY` and the stray `init` are fixed](runs/tests-that-were-wrong.md). A missing FUSE fails only with `REQUIRE_FUSE=1` |

## Admitted: unexplained failures

| What | Verdict | Evidence |
|---|---|---|
| No leader for 39 s in the peak run | Not repeated | [The mended run](runs/the-peak-run-reaches-a-verdict.md) had no such election. That fits a starved runner, and does not prove it |
| The leader changed during a fast fill | Open, no test | [No cause was found](runs/bounded-rounds.md) |
| A leader gave way because applying had stalled | Not repeated | [A load of 360 would suffice](runs/bounded-rounds.md) |
| Leaders stepped down on a busy machine | Not repeated | [Starvation fits, and is not proved](runs/bounded-rounds.md) |
| Three failing seeds were never traced | Not tried | They are of old builds |
| Requests failed at 160,000 a second | Not tried | It needs a quiet machine |
| Requests failed once at 40,000 a second | Not tried | It needs a quiet machine |
| Leases expired 5 and 17.5 s late | Not tried | Those runs were not profiled |
| One delete took 1.5 s | Not tried | We found no later run |
| A quiet cluster may have become slower | Not tried | No work on speed was done |
| `/readyz` passed while every disk was full | Not repeated | `no_node_is_ready_once_full_disks_have_stopped_even_the_deletes` passes |

## Leads: clients

| What | Verdict | Evidence |
|---|---|---|
| A large lease's end slows down, and might never come | Fixed | [Its steps](bugs/a-closed-lease-kept-its-keys.md), and [beside other writes](bugs/other-writes-kept-a-large-lease-alive.md) |
| A crowded lock refuses contenders | Fixed | `a_long_queue_that_keeps_changing_can_be_joined` |
| A watch from a fetched state's revision is "compacted" (two reports) | Fixed | [From cluster version 11](bugs/a-watch-from-a-fetched-revision-was-compacted.md) |
| A negative revision or id ends a whole stream (two reports) | Fixed | `a_negative_revision_or_id_ends_no_other_watcher` |
| JSON rounds a 64-bit number (two reports) | Fixed | `a_number_is_read_exactly_or_refused` |
| The renewals of an ended stream stay queued | Open, no test | The queue in `renewals.rs` still has no bound of its own. A late renewal only lengthens a lease |
| `etcdctl check datascale` finds no `/metrics` | Open | `check-datascale-finds-no-metrics`. *Tried here:* the client port answers 404. Metrics are on the HTTP port |
| TLS, users, wrong clocks, full disks and etcd 3.6's clients were not tried | In part | [Later testers](runs/testers-after-version-0.1.md) took all but those clients |

## Leads: the core

| What | Verdict | Evidence |
|---|---|---|
| A survey searches all compares for each one | Fixed | f21395b2, which adds no test |
| A past read is "compacted" although nobody could answer, or times out in parts | Fixed | [The error](bugs/a-referred-past-read-was-called-compacted.md), and [the parts](bugs/a-large-past-read-timed-out-at-a-distance.md) |
| Two costly jobs wake one thread | Fixed | `two_long_jobs_of_one_round_run_side_by_side` |
| Bulk entries might starve a write | Not tried | A relative [kept a lease alive](bugs/other-writes-kept-a-large-lease-alive.md) |
| A long draft counts as an overdue write | Fixed | [Its time stands still while it is drafted](bugs/a-costly-write-had-five-seconds.md), and that deadline decides |
| A stopping node fails its calls in an election | Fixed | `a_stopping_node_waits_for_its_calls_through_an_election` |

## Leads: the admitted faults, on real processes

| What | Verdict | Evidence |
|---|---|---|
| An exposed clone says that no majority is left | In part | [It adds that the others may serve](bugs/a-node-misreported-how-it-stood.md). Its first words are unchanged |
| A deposed leader might skip the rights of a removal or a finish | Fixed | All five such methods take [the one check](bugs/a-deposed-leader-skipped-the-check-of-rights.md) |
| Adopting an exposed clone's volume might sell again | Refuted | *Tried here:* `recover --adopt` refuses it, and it sells nothing |
| A clock might jump inside a running process | Not tried | `one-clock-jumps` restarts its node |

## Leads: a large ledger

| What | Verdict | Evidence |
|---|---|---|
| The log takes up to seven times `--log-retain` | Deliberate | By reading, eight recycled segments, three that are written in advance and a partly trimmed one add 768 MiB. The manual's formula had omitted them, the reserve and the ballast |
| Past counts took 4 s at a node that had just returned | Not tried | No answer was wrong |
| Restores, millions of leases, five nodes and kills in a transfer were not tried | In part | [1.1 million keys were exact after 27 transfers](runs/a-second-set-of-testers.md). We found no run of the rest at that size |

## Leads: the library

| What | Verdict | Evidence |
|---|---|---|
| The salvage names its directory by its process id | Fixed | [The name is random](bugs/the-salvage-invented-an-entry.md) |
| An entry larger than a follower's segment stops it | Fixed | [Its segment is stretched](bugs/an-entry-outgrew-a-followers-segments.md) |
| The salvage corrects no bit behind a lost record | Fixed | `a_flipped_bit_is_corrected_just_behind_a_lost_record` |
| A free segment whose `stat` fails stops every open | Fixed | `a_free_segment_that_cannot_be_examined_is_left_alone` |
| An openraft member may stay in doubt after it has caught up | Not tried | Its floor is computed as before |
| A power cut may take the room that the list has reserved | Open, no test | [That reserve is not synced](bugs/a-log-did-not-open-on-a-full-disk-after-many-terms.md) |

## Leads: other stores' reports

| What | Verdict | Evidence |
|---|---|---|
| One denied renewal ends a client's other leases | Fixed | [It gets no answer](bugs/a-denied-renewal-ended-other-leases.md) |
| Patroni cannot read the error of a JSON watch that is refused at once | Open | `refused-json-watch-is-not-chunked`. The reply still has a `Content-Length`. Patroni's primary stayed up |
| A JSON put to an unadmitted disk got no answer | Not tried | Such a node [now hangs up](bugs/json-misled-its-clients.md). That was not tried behind a firewall |
| JSON takes the last of two equal fields | Open, no test | *Tried here:* it still does, where etcd 3.5 refuses the request |
| An import leaves out a key whose lease is unknown or overdue | Fixed | [It fails, or copies the key](bugs/an-import-succeeded-with-less-than-etcd-had.md) |

## Leads: long random runs

| What | Verdict | Evidence |
|---|---|---|
| `Observe` skipped a leader | Fixed | `an_observer_skips_no_leader_after_a_large_delete` |
| `Status` names two leaders of one term | Fixed | *Tried here,* and [it was real](bugs/status-named-two-leaders-of-one-term.md) |
| `prev_kv` is wrong for a key that one transaction puts and deletes | Fixed | [It is etcd's](bugs/watches-differed-from-etcds.md) |
| About 45 writes got `UNKNOWN` early | Not tried | They were not traced. [One cause of such answers](bugs/a-small-follower-lost-track-of-its-writes.md) is fixed |

## Leads: rights

| What | Verdict | Evidence |
|---|---|---|
| An import refuses the role `root` of a newer etcd | Fixed | [Its permissions are skipped](bugs/an-import-succeeded-with-less-than-etcd-had.md). No etcd 3.6 was run |
| A backup yields the tokens of imported users' random passwords | Fixed | [From cluster version 11](bugs/a-backup-held-the-key-of-tokens.md) |
| The audit log depends on the level, and omits backups | Fixed | `the_audit_log_has_one_init_and_each_backup_at_any_log_level` |
| An `https` member is added in plain text | Fixed | [It is refused](bugs/an-https-member-was-added-in-plain-text.md) |
| A dropped authority keeps its outbound connections | Fixed | [They are closed](bugs/a-dropped-authority-kept-its-outbound-connections.md) |
| A removed machine keeps a certificate that clients trust | Open | `one-members-certificate-serves-for-another`. The manual replaces only the members' authority |
| Renewals with invalid tokens might end others' leases | Not repeated | *Tried here:* beside 2,563 such streams in 15 s, a lease of 3 s was renewed at least every 1.2 s |
| The compose file, the manifest and the unit were only read | Not tried | They have still not been run |

## Leads: the state on disk

| What | Verdict | Evidence |
|---|---|---|
| A start may begin a compaction that cannot fit | Not tried | RocksDB still opens with compactions on. [A relative](bugs/compactions-after-a-restart-filled-the-disk.md) is fixed |
| Tables pile up while compactions are paused | Not tried | We found no later change |
| The scrub reads neither `VALUES` nor `DAMAGE` | Open | `scrub-skips-the-list-of-values`. It still lists only the tables and the blob files |
| A disk that is taken at once makes a node reopen | Open | `heavy-renewals-on-taken-disks` |

## Leads: heavy use

| What | Verdict | Evidence |
|---|---|---|
| Each row is tried against every open clear | In part | Since f21395b2 that work counts in a round. It is as slow as before |
| The jam of a watched delete might last until the history expires | Fixed | [The jam is gone](bugs/a-watched-delete-jammed-its-node.md) |
| A role of very many users cannot be deleted | Fixed | [It is revoked in steps first](bugs/a-role-of-many-users-could-not-be-deleted.md) |
| The lists of users and roles have no limit | In part | [The whole policy now has one](bugs/many-roles-deposed-the-leader.md) |
| Watchers' passes are not charged | Not tried | There is at most one for each watcher |
| A cgroup, TLS, real disks and long scans were not tried | In part | `all-buffers-at-once` has the scans. No cgroup was at hand |

## Leads: the operator's tools

| What | Verdict | Evidence |
|---|---|---|
| A local backup did not end | Fixed | [It searches a segment once](bugs/a-local-backup-did-not-end.md) |
| An import fails on a permission that covers no key | Fixed | [It is skipped and named](bugs/an-import-succeeded-with-less-than-etcd-had.md) |
| A restored seed kept a chain's garbage | Fixed | [A restore leaves it out](bugs/a-chain-of-backups-outgrew-its-disk.md) |
| etcd 3.5 as a source, TLS, state format 2 and users in a rescue's tail were not tried | In part | [51 restores and recoveries ran under TLS](runs/testers-after-version-0.1.md), and the tail is below. We found no run of the other two |

## Leads: the search for common causes

| What | Verdict | Evidence |
|---|---|---|
| A second `LeaseRevoke` succeeds with keys left | Fixed | [It waits for them](bugs/a-closed-lease-kept-its-keys.md), and [only one succeeds](bugs/two-revocations-of-one-lease-succeeded.md) |
| A return can miss rows of users, leases and clears | Fixed | [The shortcut is deleted](bugs/a-return-missed-changed-rows.md) |
| A mend spreads wrong rows | In part | *Tried here* on rows that 0.1 had missed. Nodes that knew of the difference refused to mend. Before any comparison, the wrong node mended, and a damaged sound one fetched its state without 2,435 sales |
| A leader that lacks rows ends a sweep too soon | Fixed | [Each node deletes what the leader has passed over](bugs/a-wrong-leader-ended-a-sweep.md) |
| The log's tail can undo a rescue's lock | Fixed | [The lock comes last](bugs/the-logs-tail-undid-a-rescue.md). *Tried here* with a new root, and with users turned off and on: nobody got in |
| A failed join or an unsent win is never withdrawn | Fixed | [All take one way out](bugs/a-lock-had-two-holders-or-none.md). A join whose outcome stays unknown says so |
| A majority that takes over 1 s counts as absent | Deliberate | *Tried here:* 3 s behind, a node served a revoked root's `Defragment` and `HashKV`, and refused a read and a new member. That is [the stated exception](../docs/guarantees.md#rights) |
| An empty page with `more` counts as the end | In part | An import fails on one. `HashKV` and long ranges would still end there, but no source of such a page is known |

## Leads: the first testers of the fixes

| What | Verdict | Evidence |
|---|---|---|
| A removal may take a value's last good copy | Deliberate | Nothing is deleted: `a_removed_member_supplies_the_last_copy_of_a_value_once_it_is_added_again` |
| A node that missed `auth enable` may lack its record | Not repeated | *Tried here:* killed at its first refusal, it did lack the record. Alone, it still gave no watch, read or backup without a login |
| A hung donor adds 20 s to a transfer | Deliberate | [Nothing tells slow from hung](decisions/275-a-floor-for-catching-up.md) |
| `init --from-seed` takes root with an application's certificate | Fixed | [It needs the operator's](bugs/a-seed-took-root-for-the-operator.md) |
| A backup that is told to stop leaves its files | Fixed | [It removes them](bugs/a-stopped-backup-left-its-files.md) |
| `upgrade finish` succeeds while rows differ | In part | [It refuses once a difference is known](bugs/an-upgrade-was-finished-while-rows-differed.md). It does not wait for the comparison |
| A stopping node leaves keys in a lock's queue | Fixed | [It waits for its contenders](bugs/a-stopping-node-left-keys-in-a-queue.md) |
| Leases with many keys end later than in 0.1 | Fixed | [Batches are sized by their keys](bugs/leases-with-many-keys-ended-late.md) |
| A power cut may empty the record of a volume | Fixed | `a_record_is_never_overwritten_in_place` |
| A missing bind mount goes unnoticed | Fixed | *Tried here,* and [a slot was sold twice](bugs/init-overlooked-a-missing-bind-mount.md) |
| A stopped voter's removal escapes the count of copies | Fixed | [It was real](bugs/removals-left-one-copy-of-the-state.md) |
| Under raft-rs, an emptied member and an unstarted founder elect each other | Fixed | [The first election needs one voter more too](bugs/an-emptied-member-passed-for-a-founder.md) |
| A follower serves no serializable read after a refusal | Deliberate | Otherwise it [could go back in time](bugs/a-follower-went-back-in-time.md) |
| The simulator accepts a sole voter's wait unchecked | Refuted | By [a reader](runs/changed-tests-after-version-0.1.md), the cluster must still be beyond repair |

## Leads: the second testers of the fixes

| What | Verdict | Evidence |
|---|---|---|
| A sole voter is rolled back to an uncommitted promotion | Fixed | [The simulator lost a write on a learner](bugs/a-sole-voter-overwrote-its-learners-copy.md). *Tried here* before that fix, with the promotion on the old disk: two and three members sold nothing twice |
| Four buffers have no bound in bytes | Open, no test | [They are listed](bugs/full-buffers-added-up-to-more-than-the-limit.md) |
| An alarmed follower passes a `LeaseRevoke` on unchecked | Fixed | [It was real](bugs/a-revocation-deleted-a-row-that-differed.md) |
| `Observe` and long ranges may mishandle a history that is away | Refuted | *Tried here:* a past range of 40 MB got `UNAVAILABLE` when its holder was killed. By its code, `Observe` ends with that error |
| Only the first of two holders records another history | Fixed | `second-holder-reports-too-small-a-loss`. [The second records nothing](bugs/a-seed-hid-another-history.md) |
| A node said that its directory was in use | Not tried | It was seen only under injected errors |
| A raw local backup ran at 650 KiB/s | Not tried | [It syncs each file in turn](runs/second-look-at-the-stores-tests.md), which could explain that |
| Returned batches are queued in reverse | Deliberate | Concurrent writes have no promised order, and only those in the window can overtake |
| Leases end up to 1.65 s late at long election timeouts | Not tried | None ended early |

## Leads: later ones

| What | Verdict | Evidence |
|---|---|---|
| A successor under a new members' authority halts no old node | Open | *Tried here,* and [it halts none](bugs/a-successor-under-a-new-authority-halts-nobody.md): `successor-with-a-new-authority` |
| Replacing 128 users' hashes may exceed one entry | Fixed | *Tried here,* and [none was replaced](bugs/many-roles-kept-their-users-hashes.md) |

## Documents: contradictions and dropped promises

| What | Verdict | Evidence |
|---|---|---|
| One disk can lose a write, against the README's headline | In part | Two ways [are closed](bugs/a-sole-voter-trusted-an-old-disk.md). The headline now links to the rest |
| The table of faults denies any wrong answer | Open | It now names the restored VMs, whose tests are above |
| That table says "Nothing" of faults that need an operator | In part | Most heal now. It links to the open ones |
| Clients work "unchanged" | Fixed | The README links to the limits |
| The promises on entries and votes are missing | Fixed | The guarantees have them again. The simulator checks both, and the undetectable faults still break them |
| The README's 2 ms is from emulated disks | Fixed | It says 2 to 3 ms. Its limits give the sizes that were run |
| The changelog calls three bugs fixed that have narrower forms | Fixed | It says so |
| The exceptions to rights omit the skipped check | Fixed | [That bug is gone](bugs/a-deposed-leader-skipped-the-check-of-rights.md) |
| Corrupt data, reused revisions and early expiry are ruled out without conditions | In part | Spans are refused, and the guarantees name the clocks. Reads from memory are an open bug |
| What a cut-off node serves is stated in two ways | Fixed | The API now agrees with the guarantees |
| Overload is stated in three ways | Fixed | The changelog and the API agree. Timeouts on starved nodes are an open bug |
| The limit of an entry, an append's wait, and the page of thresholds | Fixed | Each is now stated as it is |
| Four open bugs were refiled as undetectable | In part | The clone's volume, the lying member, the foreign state and format 2 have their rows above |
| The promise on single disks came to need three nodes | Deliberate | Two have no voter to spare |
| Long stops count as reboots, and a disk is adopted only at its address | Deliberate | Each closed a double sale, as the changelog of 0.1 says |
| A local backup no longer names the nodes with later writes | Deliberate | Any member's disk may have some, as the manual says |
| Only one adapter's member may accept a loss | Deliberate | Two would make two clusters |
| A runtime directory must be in memory, and `--range-count` is gone | Deliberate | One on a disk was rolled back with its log. A caller can still skip the count |
| Writes queue for 5.1 s, and floods of reads are refused | Deliberate | [Bursts are served](../docs/api.md#overload) that way |
| Five promises on errors, deadlines, watches and `MemberList` were dropped | Fixed | They are back. See `what_is_not_served_gets_an_error_and_no_answer`, `every_call_is_answered_by_its_deadline_although_nothing_commits`, `a_watch_from_now_is_refused_while_no_majority_can_say_when_now_is` and `a_restarted_node_lists_no_members_until_it_has_caught_up` |
| A slow watcher's 1 MB was dropped | Deliberate | One revision can be larger. [The pools](decisions/255-a-pool-for-each-kind-of-clients-memory.md) bound it, and the API lists them |
| A slow leader's 4 s was dropped | Not tried | It was a benchmark's target, and was not measured again. One that loses large packets [took 5 s](bugs/a-leader-without-large-packets-kept-its-seat.md) |
| Modes, idle connections, the exit of `status`, `INSECURE`, and no secrets in logs were dropped | Fixed | They are back. Rust tests check the first four. *Tried here:* logs at the level `trace` had no password, token or value |
| The limits of 16 members and on steps of the clock are new | Deliberate | The manual states both |
| Five known issues and a failed peak run were new | In part | Each has its row above |
