# Tests that were run without their fixes

These tests had only been seen to pass. Each fix was taken out by hand, and its test was run, at `fc31146b` or shortly after.

| The fix | What was taken out | The test | It |
|---|---|---|---|
| [Saved starts](../bugs/a-crash-loop-queued-up-saves.md) | One save at a time | `starts_that_are_witnessed_during_a_save_wait_for_it_and_withdraw_no_other` | Failed |
| | The second save, for a start that was seen meanwhile | The same | Failed |
| | That a save under way withdraws no saved start | The same | **Passed.** It now begins a second save, and fails |
| [A start during an election](../bugs/a-crash-loop-queued-up-saves.md) | The delay | `a_node_that_starts_in_the_middle_of_an_election_lets_the_others_campaign_first` | Failed |
| [A short record of terms](../bugs/a-sound-node-halted-for-members-that-were-only-away.md) | The wait for silent members | `a_short_record_is_given_up_on_only_once_every_member_has_answered` | Failed |
| [A record that starts late](../bugs/a-record-of-terms-that-started-late-passed-every-witness.md) | Both that it passes nobody, and that members complete it | `a_witness_halts_although_the_leader_once_lost_its_record` | Failed |
| | Only the first of those | The same | Passed, since the record was completed. `a_record_that_starts_late_is_completed_only_from_one_that_leads_up_to_it` failed |
| [Openings in every directive](../bugs/a-witness-in-a-repeated-term-does-not-halt.md) | Those for a follower that is not behind | `a_follower_that_is_not_behind_is_told_who_opened_its_terms_too` | Failed |
| [A lapsed adoption](../bugs/an-adoption-outlived-the-run-of-another-copy.md) | The lapse | `the_operator_vouches_for_one_start_in_the_same_boot` and `an_adoption_lapses_if_the_runtime_file_is_gone_before_the_next_start` | Both failed |
| [Two vacancies](../bugs/two-vacancies-kept-a-name-at-its-old-address.md) | The new rule, for the old one | `a_removed_name_is_still_dialled_while_a_seat_is_vacant_at_its_old_address` | Failed |
| [Copies of members](../bugs/a-starting-node-heard-copies-of-its-members.md) | That an unchecked caller is dropped | `a_copy_is_heard_only_while_its_name_has_no_address` | Failed |
| | The comparison of addresses. In another run, the new check once the address changes | `a_copy_that_was_called_back_as_an_outsider_does_not_pass_for_the_member` | Failed in both |

The last two tests cover the rule. That the driver applies it is still shown only by outside cases.
