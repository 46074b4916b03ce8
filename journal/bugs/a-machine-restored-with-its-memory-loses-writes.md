# One virtual machine that was restored with its memory lost acknowledged writes

**Cases.** The simulator's `one_machine_that_is_restored_with_its_memory_loses_no_write`.

**How it showed.** A reviewer of [the rule for rebooted disks](one-rolled-back-disk-loses-writes.md) built it in the simulator. A, B and C acknowledge writes while D and E are cut off.
A and B go down, and C resumes from a snapshot with its memory. C, D and E elected a leader without those writes, in 12 seeds of 12.
A restored leader was worse: it gave a second write the term and index of the first.

**Cause.** Only a start made a node unconfirmed, and C never starts.

**Fix.** [Rule 12](../../docs/design.md#invariants). A restored machine's monotonic clock is behind the other members' by the time that it has
lost, and a paused process's is not. A node that finds this removes its own uncommitted proposals, and starts again as after a reboot. Until it has had the chance to notice, the others ignore it.

Two other signs lost. The time of day jumps only when NTP or the hypervisor sets it, which can be long after the election. To take every pause for a
reboot would stop a bare majority for good after one `SIGSTOP`, or one stall of 1.5 s.

**Tests.** `one_machine_that_is_restored_with_its_memory_loses_no_write`, `a_leader_that_is_restored_with_its_memory_gives_no_index_to_a_second_write` and `a_leader_that_has_lost_time_is_not_elected_with_its_proposals`, which were seen to fail with each of the rules
switched off by its mutant. So were `members_that_have_rebooted_show_a_restored_leader_that_it_has_lost_time` and `a_follower_that_has_just_started_takes_no_entries_from_a_restored_leader`. `a_bare_majority_serves_again_after_a_long_pause_or_partition` and `a_machine_that_was_suspended_counts_as_rebooted_and_keeps_its_id` check the cost,
and random runs now suspend machines. `a_suspended_leader_keeps_the_write_of_its_predecessor` and `a_leader_whose_machine_lost_time_while_it_was_stopped_keeps_its_writes` come from a reviewer, who saw them fail on a first
version of the fix that removed too much. A real process noticed when a time namespace set its clock back, and noticed nothing after `SIGSTOP`. No real virtual machine was restored. The model has no clocks: to it, a restore that is noticed is an old copy that reboots.

**Cost.** A machine that is suspended for over 1 s restarts its node, and counts as rebooted. So does every other member if one machine's monotonic clock leaps ahead. If only a
bare majority is up, the cluster then waits for one more voter or for `recover --adopt`. After a silence of 1.5 s, a member is heard up to 100 ms later than before.
Every message between replicas is about 20 bytes longer, and the identity record has a new field.

## Comparing the entries

**How it showed.** Clocks show nothing to a leader that has rebooted, or beside members that have. And a process that follows a crash did not know which entries the last one had proposed.
So a restored leader kept its second entries, its *fork*, and applied them or was elected with them. That happened in 1,292 of 2,000 runs of a scenario that restores a leader, gives it writes, and then crashes, reboots
and cuts off nodes at random.

**Fix.** At first, a former leader compared the hash of its last uncommitted proposal with each process that it met. That [had bugs](the-comparison-of-entries-had-bugs-of-its-own.md), and missed three cases.
It has been [replaced by a chain of hashes](a-fork-went-unnoticed-once-it-had-spread.md).

**Tests.** `a_leader_that_is_restored_before_the_others_boot_keeps_no_fork` and `a_restored_leader_that_crashes_before_it_hears_anyone_keeps_no_fork` fail with the mutant `NeverCompareEntries`.
`a_restored_leader_keeps_no_fork_whoever_crashes_or_lags` is the random scenario.

Three earlier attempts removed the proposals without comparing them. None is in the code, and none helps after a crash.

| The leader removes its uncommitted proposals | Result |
|---|---|
| When it meets a later term | It did not fix the first test, most likely because their calls still waited, and took the first write at that position for their own. |
| When it steps down for lack of a majority, and it ends their calls with an unknown outcome | It fixes the first test, but **loses an acknowledged write** that is otherwise kept: `a_leader_that_is_restored_with_a_write_in_flight_keeps_it` fails. |
| When it has stepped down, and then hears from a boot of a member that it has never compared clocks with. It also starts again, unconfirmed, as if it had lost time | It fixes the first test, and passes the scenarios in `restores.rs`. It had no random runs. It can remove an entry that was counted, as shown below, and relies on rule 11 to keep that write. A sound leader would also count as rebooted because another member has rebooted. |

No rule that goes only by the leader's own state can remove the fork and never remove an entry that was counted. Compare two runs.

1. A proposes X as entry 10, and its snapshot is taken. A, B and C commit X. A is restored, and hears nobody.
2. A's snapshot is taken. A, B and C commit Y as entry 10. A is restored, proposes X as entry 10, and hears nobody.

A has the same memory, disk and monotonic clock in both. Its copy of X has been counted in the first, and is a fork in the second. So a removal is safe only if A also stops counting in full,
as it does in the third attempt and after it has lost time.

## What no rule can fix

Suppose that the hypervisor moves C's monotonic clock on by the time that was lost, and compare two runs.

1. D and E are cut off. C's snapshot is taken, A, B and C acknowledge a write, A and B fail, C is restored, and the cut heals.
2. D and E are cut off. C is paused at the moment of that snapshot, nothing is written, A and B fail, C wakes, and the cut heals.

C has the same memory, disk and clocks in both. D and E receive the same messages in both. So the three do the same in both. In the second run they are a
sound majority that has not rebooted, and must serve. So they serve in the first too, and lose the write. Only the hypervisor knows the difference. Some offer a generation id
for this purpose, which Tidemark does not read. `a_restore_that_looks_exactly_like_a_pause_loses_no_write` is the first run, and is expected to fail.
