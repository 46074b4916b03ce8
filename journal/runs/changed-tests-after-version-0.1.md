# Changed tests and promises, from `333ce877` to `4c53cc61`

Somebody who wrote none of these changes read those about the safety rules, the log and its adapters, mends, `DATA_LOSS`, full disks and an undecided change of members.
The verdicts are model-labelled, and rest on reading alone. No repair has been run. In these tests, no seed changed and no time limit was raised.
The changed tests of locks, leases, watches, reads, rights, imports and backups were not judged, and those of rescues only in part.
Since then, `rehearsal-halts-absentee`, `flipped_table`, `once-alone-boots-first-3`, `data-loss-while-a-volume-has-the-value`, and the tests of the log's crashes and of the salvage program have their repairs, the change of members needs no FUSE, and the two mends have their known issue. The other repairs are still to be made.

| Test or promise | What changed | Verdict | Smallest repair, if it is milder |
|---|---|---|---|
| `rehearsal-halts-absentee` | Its shared ending, `outlives`, runs `recover --resume` in place of a restart | **Milder, and the old case was right.** That rehearsal has the removed member's name and address, so a restart never ended its halt. News of the removal did, and still should. The case now passes if that rule breaks | Let this case only restart, as its description still says |
| The cases of `flipped_table` in `recovered_tables.py`, and `Rig.found` | They release any missing spans after a start from a seed | **Milder.** That is right after the rescue of a damaged table. But `flipped_table` recovers a sound disk, and `found` releases by default. A sound recovery that refuses reads in false spans now passes | Drop the release from `flipped_table`. Have `found` release only in cases that damaged the seed |
| The log's crash test | Its settings are unchanged, but two defaults have changed beneath it | **Milder, and the old test was right.** It used to run the log as the server does. Now no seed lets a trim overtake on a full disk, and no strict seed goes without the copy of the mark. The server does both | Run the same seeds again with `truncations_may_overtake = true` and `copies_ack_mark = false` |
| `data-loss-while-a-volume-has-the-value` | It allows `DATA_LOSS`, and judges its words | **Milder.** The old case did contradict an older test, in which such a value counts as lost. The harmful advice is fixed, but the code still comes while a good copy exists, and the manual has redefined it as "no member's present disk". That part was refiled, not fixed | Require that the status says to put the disk back before any overwrite. Say in the guarantees and in C19 that the code may come while an unmounted disk has the value |
| `once-alone-boots-first-3` | The two sound disks are adopted as soon as they are started | The old case was wrong, since the manual already gave that wait. **Milder in one thing:** the three nodes no longer run together before the operator acts | Before the adoption, offer the second claim for 5 s, and require no sale and a status that names the remedy |
| `rehearsal-volume-halts-all`, `reused-address-halts-all`, the simulator's stray rehearsal, and its `check_halt` | The halt needs `recover --resume`. The check allows a lasting halt for any rehearsal at a member's address | The old ones were wrong: that restart also freed a real old majority. **Milder about service, of necessity.** Every sale is still checked, and the scenario now requires the halt to outlast a restart | None. The cost is recorded |
| `longer-log-stops-slow-quorum`, `longer-log-stops-quorum-one-slow` | The node with the longer log is stopped once it is named | The old ones required an unsafe election. **Milder:** they accept both the old behaviour and the new | If that node's log was the longest, require that it was named before a write succeeded |
| `a_change_of_members_on_a_node_that_is_told_to_stop_has_an_unknown_outcome` | The followers' disks hang until the proposal, and only then are they paused | The old set-up can no longer reach a proposal. The assertions are the same. **Milder only without FUSE,** where it is reported as not run | Set `REQUIRE_FUSE` wherever a run must be complete |
| `the_program_salvages_real_files_and_refuses_to_guess_at_a_gap` | The refusal is checked with `--correct-bits` | The old one required a correction without consent. **Slightly milder:** the plain run's exit status is unchecked, and the last run no longer writes a corrected entry | Assert that the plain run fails, and add `--correct-bits` to the last |
| `no_node_halts_although_a_term_is_left_only_in_the_leaders_state` | It must now pass, with the same body | Stricter. **But the bug stays open for a term of several entries, and now has no expected failure** | Add a copy that commits once more in that term, and is expected to fail |
| `a_member_mends_although_the_others_are_behind_its_log` | It must now pass, and checks the whole state | Stricter once an upgrade is finished. **Before that it requires the failure,** as the new test of deleted rows does. Both known issues were deleted, and only the changelog says so | Keep one known issue for clusters that have not finished the upgrade |
| The simulator's and the election's `a_longer_log_that_cannot_win_…` | They require the wait and its report. The scenario requires service once that node is stopped | The old ones required the unsafe election. As strict | |
| The simulator's `calls_for_operator` | It accepts `MayNotBeAlone` | As strict. The cluster must still be beyond repair | |
| The mutant `FenceByAddressAlone` and its scenario, and the deleted `an_old_majority_stays_halted_for_a_successor_with_other_names_and_addresses` | One scenario replaces both, must pass, and catches `RestartEndsHalt` | The distinction has left the code. Stricter | |
| The fence's two unit tests | They lose the halt that a restart ended | That halt was the bug. As strict | |
| `a_relaxed_sole_voter_that_boots_on_a_copy_believes_a_former_member` | It must now pass, with the same body | Stricter | |
| The mutants `IgnoreLongerVoter` and `IgnoreOutsidersTestimony`, the tests of boots and hosts, and the comment on a node that was once alone | They moved, or gained a field or a sentence | As strict | |
| The outside runner, the fault runner, and the simulator's settings for the log | Each case has its own state directory. Rows that differ fail a run. The simulator uses the server's settings | As strict, or stricter | |
| openraft's `old_member_takes_nothing_from_the_new_leader_although_its_host_checks_nothing` | The restart must be refused, even after a power cut. The same entries are read after accepting a loss | The old one required the bug. Stricter | |
| raft-rs's `old_member_keeps_the_last_copy_whatever_the_new_leader_sends`, and the crash test's check of durable frames | Each gained a requirement | Stricter | |
| The salvage's other tests, the salvages in the crash test and `cut_off.rs`, `openraft-wholly-salvaged-sole-voter`, and `only_copies.py` | They ask for corrections | The old default could invent an entry. As strict, and a new test covers the new default | |
| `an_append_waits_for_room_and_a_later_prefix_truncation_provides_it`, `a_prefix_truncation_never_overtakes_a_save` | They turn overtaking on | The first required an unsafe default. As strict, and two new tests cover the new default | |
| `a_full_node_keeps_the_only_sound_state` | It plants its damage later | The old set-up raced with a compaction. As strict | |
| `upgrade-finds-a-wrong-minority`, `upgrade-finds-a-wrong-majority` | The lists are deleted after `--rejoin` | That is the runbook's order. As strict | |
| `an_old_majority_halts_for_a_seed_that_has_lost_its_log_and_its_membership`, `damage` in `damaged_disks_and_backups.py`, and `assert_ledgers_are_not_mixed` | The first two release the spans of a damaged seed. The third accepts a larger reply | Their set-ups no longer fitted. As strict | |
| Guarantees: a read that hangs on a sole voter's disk | It is now a cost of safety | **Refiled.** The journal has it under "What is still open". The reason is sound, since no other copy exists | Say in that journal entry why no fix is possible, or list it as a known issue with a test |
| Guarantees: a fetch waits for a bad sector of its own disk | It is a new wait | **Weaker.** The journal already gave it as the cost of an earlier fix | None |
| Guarantees: a lease's keys go at one revision | About 17,000 keys became as few as 868, at 1 KiB each | **Weaker.** It is still a known issue with expected failures, and A22 is unchanged | Word it as an open bug, not as the limit |
| Guarantees: the longest log must win, and a rebooted sole voter waits | They are new waits, and so new exceptions to C10 and C12 | **Weaker about service,** as the recorded cost of two fixes. "Rebooting one node at a time costs nothing" no longer holds for every sole voter | Qualify that sentence and C12 |
| Guarantees: what nothing can detect | One row is gone, and three are narrower. That of `init` now also names empty volumes that are mounted | Stronger on the whole | |
| The log: a copy reports `copied` | It excepts a copy into the same files, after a reboot | **Weaker.** The old words promised what the log alone cannot see. L4 still has them | Give L4 the same exception |
| The log: an entry must fit a segment | All members must now have the same size of segment | **A new condition,** added without a change of code or a test | Record what a mismatch does. If it stops a member, list it as a known issue with a test |
| The log and L10: corrections, and raft-rs after a reboot | Corrections need a flag. A majority with a rebooted member needs one voter more | **Weaker about convenience and service,** as the recorded cost of two fixes | None |
| The log: under openraft, an old disk is missed, and two accepted losses never meet | Both stand among the limits | Not refiled. Both are also known issues, with expected failures | |
| The list of promises | It was rewritten. P22's "within 0.5 s" is A21's "normally". P29 and P35 gained exceptions, in A18 and S2 | **Weaker in words.** A21 and S2 repeat what the guarantees already said, and late leases are still a known issue. A18 was not compared with the manual | None |
