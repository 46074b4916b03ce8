//! Every mutant, a deliberate bug that breaks one safety rule, must be caught by some check.
//!
//! Random seeds catch most of them. One that takes them thousands of runs has a scenario instead. A
//! new mutant fails the test here until it has one or the other.

use tidemark_mutant::Mutant;

use super::scenario::CAUGHT;
use super::seeds::threads;
use super::{
    doubt, fetch, forks, health, membership, old_disks, outcomes, overload, reads, reboots,
    recovery, regressions, rehearsals, restores, senders, slow_leader, staging, witnesses,
};
use crate::soak::Soak;

/// The test whose scenario catches this mutant, if random seeds are not expected to.
#[expect(clippy::too_many_lines, reason = "it is a table")]
fn scenario_test(mutant: Mutant) -> Option<fn()> {
    Some(match mutant {
        Mutant::IgnoreFence => {
            outcomes::a_write_that_was_delayed_on_a_broken_connection_is_not_proposed
        }
        Mutant::ProposeInAnyTerm => {
            outcomes::a_write_that_was_delayed_until_its_recipient_leads_again_is_not_proposed
        }
        Mutant::AnswerFenceEarly => {
            outcomes::a_fence_is_answered_only_after_the_writes_before_it_have_committed
        }
        Mutant::ResendBeforeCutoff => {
            outcomes::a_follower_that_lags_searches_up_to_the_cutoff_before_it_sends_a_write_again
        }
        Mutant::ResendPastSkippedEntries => {
            outcomes::a_write_whose_entry_may_be_in_a_checkpoint_is_not_sent_again
        }
        Mutant::ResendDespiteReceipt => {
            outcomes::a_write_whose_reply_is_too_large_for_its_receipt_is_not_sent_again
        }
        Mutant::ResendPastVoidEntries => {
            outcomes::a_write_that_a_power_cut_may_have_taken_is_not_sent_again
        }
        Mutant::AcceptOutsidersRequests => {
            senders::a_removed_member_can_neither_read_nor_write_nor_add_itself_again
        }
        Mutant::UnboundedQueue => overload::a_leader_whose_queue_is_full_refuses_writes_at_once,
        Mutant::UnboundedShare => overload::a_connection_has_no_more_writes_under_way_than_its_share,
        Mutant::IgnoreCompactionPressure => {
            overload::writes_go_one_at_a_time_while_compaction_is_far_behind
        }
        Mutant::NoRewind => {
            doubt::a_follower_that_lost_its_tail_catches_up_in_an_idle_cluster
        }
        Mutant::TrustStaleMark => {
            doubt::a_log_that_lost_its_marks_may_have_acknowledged_more_than_those_that_are_left
        }
        Mutant::IgnoreMarksAbove => {
            doubt::a_relaxed_cluster_that_lost_synced_entries_waits_for_the_operator
        }
        Mutant::SilenceIsGone => {
            doubt::a_relaxed_election_waits_for_the_silent_voter_that_kept_its_power
        }
        Mutant::NoAckWindow => {
            doubt::voids_cover_every_lost_index_however_slow_the_fsyncs_were
        }
        Mutant::NoSyncBarrier => {
            doubt::a_leader_from_before_a_lost_term_cannot_give_its_indexes_to_other_writes
        }
        Mutant::KeepDiverged => {
            doubt::a_learner_that_applied_lost_writes_starts_afresh
        }
        Mutant::FollowFetchTooFar => {
            fetch::a_node_that_fetches_keeps_the_entries_that_only_its_donors_state_has_too
        }
        Mutant::InitWithMajority => {
            doubt::two_empty_disks_of_three_create_no_second_cluster
        }
        Mutant::InitWithoutListening => {
            doubt::a_sole_initial_member_on_an_empty_disk_refuses_an_init_that_comes_as_it_starts
        }
        Mutant::TrustLeaderAlone | Mutant::ConfirmOldTerm => {
            reads::the_follower_of_a_deposed_leader_serves_no_read
        }
        Mutant::LearnerConfirms => reads::a_learner_and_a_deposed_leader_are_no_majority_of_three,
        Mutant::ConfirmWithOldMembership => {
            reads::a_follower_that_missed_two_new_voters_does_not_count_a_majority_of_three
        }
        Mutant::ReuseRoundsAfterRestart => {
            reads::an_answer_to_a_followers_former_process_confirms_nothing
        }
        Mutant::IgnoreStall => {
            health::a_leader_whose_state_hangs_hands_over_and_its_clients_are_served
        }
        Mutant::LeadWithHungLog => health::a_leader_whose_disk_hangs_gives_way_while_a_follower_needs_old_entries,
        Mutant::SitOutWhileNeeded => health::a_removal_commits_although_a_disk_that_it_needs_has_just_filled,
        Mutant::CountRoomOfHungLog => health::a_full_node_stands_in_for_one_whose_log_hangs,
        Mutant::IgnoreSlowLeader => slow_leader::a_distant_leader_gives_way_and_no_write_fails,
        Mutant::GiveWayWithoutComparing => {
            slow_leader::the_leader_stays_when_the_network_is_slow_for_everyone
        }
        Mutant::OverloadIsSlowness => slow_leader::an_overloaded_leader_stays,
        Mutant::BackOffWhileWritesTimeOut => {
            slow_leader::no_back_off_keeps_a_leader_under_which_writes_time_out
        }
        Mutant::NoBackoff => slow_leader::a_change_of_leader_that_did_not_help_is_not_repeated,
        Mutant::TrustRebootedDisk | Mutant::RestartConfirms => {
            reboots::an_old_copy_that_nobody_witnessed_elects_no_leader_with_two_that_are_behind
        }
        Mutant::ConfirmByAnyLeader | Mutant::CountUnconfirmedAck | Mutant::CountUnconfirmedAnswer => {
            reboots::a_deposed_leader_regains_no_majority_from_a_disk_that_forgot_the_later_term
        }
        Mutant::CommitWithOldVotersAlone => {
            reboots::a_removal_leaves_no_write_on_one_disk_alone
        }
        Mutant::IgnoreThirdVoter => reboots::two_voters_wait_for_the_third_that_they_have_promoted,
        Mutant::CommitWithoutThird | Mutant::ConfirmWithoutThird => old_disks::a_deposed_leader_of_two_commits_nothing_without_the_third_that_they_have_promoted,
        Mutant::ElectWithoutPair => old_disks::a_voter_that_is_being_removed_shares_no_term_with_the_two_that_remain,
        Mutant::TakeUpOutdatedRecord => old_disks::a_majority_serves_although_a_late_status_brings_an_old_record_of_terms,
        Mutant::KeepShortRecord => old_disks::a_leader_that_once_lost_its_record_takes_in_a_follower_from_before_then,
        Mutant::CutOnlyCopies => regressions::a_leader_keeps_the_only_copies_behind_an_entry_that_it_cannot_read,
        Mutant::CutOnAnothersWord => regressions::two_logs_that_are_damaged_in_different_places_take_turns_to_lead,
        Mutant::LongerCopyIsGone => reboots::a_relaxed_cluster_gives_up_no_write_that_a_moved_directory_holds,
        Mutant::ConfirmByUnsavedWitness => reboots::a_voter_whose_log_hangs_helps_to_confirm_nobody,
        Mutant::FetchWithoutComparing => old_disks::a_witness_that_has_lost_its_state_fetches_none_before_it_has_heard_the_leader,
        Mutant::AwaitPairInDoubt => old_disks::a_removal_goes_on_although_one_of_the_last_two_voters_is_in_doubt,
        Mutant::FetchAfterAnyDirective | Mutant::FetchInSameTerm => old_disks::a_witness_that_has_lost_its_state_fetches_none_before_an_append_has_matched,
        Mutant::CutForElectionInDoubt => regressions::a_relaxed_leader_keeps_the_last_copies_that_a_power_cut_has_left,
        Mutant::ExcuseBadDisk => reboots::a_disk_that_has_lost_entries_completes_no_quorum_for_a_rolled_back_one,
        Mutant::RepeatVote => reboots::a_leader_that_is_rolled_back_does_not_lead_its_term_again,
        Mutant::LeadWithoutQuorum => reboots::a_leader_that_cannot_commit_makes_way_for_a_confirmed_majority,
        Mutant::KeepOutlivedOpen => reboots::a_late_message_from_before_a_rollback_strands_no_member,
        Mutant::BelieveAgeOfAnyCopy => reboots::a_late_message_from_before_a_rollback_shows_a_rebooted_node_no_lost_time,
        Mutant::IgnoreNewProcess => reboots::a_follower_that_repeats_its_count_of_opens_is_sent_the_write_again,
        Mutant::CompareLatestStart => reboots::a_witness_exposes_an_old_copy_that_has_overtaken_it_and_restarted,
        Mutant::ServeWithoutListening => reboots::a_node_that_is_rolled_back_to_when_it_was_alone_leads_no_second_cluster,
        Mutant::IgnoreSupersededMembership => {
            membership::a_voter_that_holds_two_changes_does_not_campaign_among_the_voters_from_before_both
        }
        Mutant::EndDoubtBeforeDurable => doubt::a_doubt_lasts_until_the_entries_that_end_it_are_durable,
        Mutant::FenceByAddressAlone => recovery::an_old_majority_stays_halted_for_a_successor_that_spells_its_addresses_differently,
        Mutant::NeverCompareEntries => restores::a_restored_leader_that_crashes_before_it_hears_anyone_keeps_no_fork,
        Mutant::GiveWayAtFork => restores::a_node_that_finds_a_fork_of_its_term_halts_and_keeps_its_entries,
        Mutant::NoRecount => old_disks::a_vote_does_not_outlive_the_rollback_of_its_disk,
        Mutant::IgnoreLongerVoter => old_disks::two_rolled_back_disks_lose_no_write_while_its_third_holder_is_up,
        Mutant::TrustForgottenTerms => old_disks::a_witness_halts_beyond_the_terms_that_the_leader_remembers,
        Mutant::TrustLossesOfLog => old_disks::a_state_that_is_ahead_of_an_old_log_makes_a_seed_that_reports_its_void_entries,
        Mutant::ReplayUnconfirmed => old_disks::an_old_copy_that_catches_up_with_a_deposed_leader_shows_no_older_state,
        Mutant::TrustRepeatedTerm => old_disks::a_witness_halts_although_the_others_have_repeated_its_term,
        Mutant::AppendWithoutComparing => witnesses::a_witness_with_an_empty_log_takes_no_entry_before_it_has_compared,
        Mutant::ForgetHashOfBase => witnesses::a_witness_with_an_empty_log_notices_a_fork_within_its_term,
        Mutant::RecordOnlyIfBehind => witnesses::a_witness_that_is_not_behind_halts_by_the_record_of_terms_alone,
        Mutant::BelieveUnknownMove => staging::a_node_without_a_leader_believes_no_outsider_whose_members_are_elsewhere,
        Mutant::LearnFromOldCopy => staging::a_node_takes_no_membership_from_a_copy_of_a_member_that_it_can_expose,
        Mutant::BelieveBesideLeader => staging::a_node_that_has_a_leader_believes_no_copy_of_a_member,
        Mutant::IgnoreOutsidersTestimony => staging::a_sole_voter_that_boots_on_a_copy_believes_the_member_that_the_copy_has_removed,
        Mutant::ForgetOpeningWithLog => witnesses::a_witness_that_has_lost_its_log_halts_although_the_others_have_repeated_its_term,
        Mutant::SaveOpeningsLate => witnesses::a_witness_that_is_killed_just_after_a_checkpoint_knows_who_opened_its_term,
        Mutant::NoLinks => forks::a_fork_is_found_although_it_ends_in_the_same_write,
        Mutant::AppendToFork => forks::the_holder_of_a_first_entry_halts_under_a_leader_that_was_elected_with_the_second,
        Mutant::CountForkedVote => forks::followers_that_have_stored_a_fork_are_not_elected_by_those_that_hold_the_sales,
        Mutant::CountForkedAck => forks::a_restored_leader_takes_no_acknowledgement_of_the_first_entry_for_the_second,
        Mutant::CommitByPosition => forks::a_follower_commits_no_entry_on_the_word_of_a_leader_that_has_another_there,
        Mutant::IgnoreLongerLog => forks::a_restored_leader_serves_no_read_beside_entries_that_it_has_forgotten,
        Mutant::ConfirmBesideFork => forks::a_rebooted_voter_is_not_confirmed_without_the_entries_that_its_leader_has_forgotten,
        Mutant::IgnoreLostTime => restores::one_machine_that_is_restored_with_its_memory_loses_no_write,
        Mutant::KeepProposalsAfterLostTime => restores::a_leader_that_has_lost_time_is_not_elected_with_its_proposals,
        Mutant::HearAfterSilence => restores::a_leader_that_is_restored_with_its_memory_gives_no_index_to_a_second_write,
        Mutant::FenceByNameAlone => rehearsals::a_successor_that_was_found_under_a_future_members_name_halts_nobody,
        Mutant::LiftHaltOnAnyChange => rehearsals::a_halt_ends_when_that_member_turns_out_to_be_removed_and_after_no_other_change,
        Mutant::IgnoreRefusedCallers => recovery::no_cluster_is_made_from_a_seed_beside_a_live_one_whose_calls_it_refuses,
        Mutant::AnswerChangeAtCommit => membership::a_removal_that_was_acknowledged_outlasts_the_leader,
        Mutant::IgnoreAgeOfProcess => restores::members_that_have_rebooted_show_a_restored_leader_that_it_has_lost_time,
        Mutant::AppendBeforeAnswer => restores::a_follower_that_has_just_started_takes_no_entries_from_a_restored_leader,
        Mutant::NoFence => {
            recovery::an_old_majority_that_returns_finds_its_successor_and_sells_nothing
        }
        Mutant::ServeBeforeDialling => {
            recovery::an_old_majority_waits_for_a_successor_that_is_slow_to_answer
        }
        Mutant::ServeOnWaking => recovery::an_old_majority_that_wakes_finds_its_successor_before_it_sells,
        Mutant::InitBesideLiveCluster => {
            recovery::no_cluster_is_made_from_a_seed_beside_a_live_one
        }
        Mutant::JoinUnadmitted => {
            recovery::the_remains_of_a_dead_cluster_do_not_capture_the_empty_disks_of_a_new_one
        }
        Mutant::ReportLossFromLogEnd => {
            recovery::the_loss_that_a_deposed_leader_reports_covers_the_writes_that_took_the_place_of_its_own
        }
        Mutant::ForgetEarlierLosses => {
            recovery::a_second_recovery_reports_the_first_loss_too
        }
        Mutant::TrustLossesOfEarlierTerm => recovery::a_state_that_ends_with_void_entries_makes_a_seed_that_reports_them,
        Mutant::NoRevisionJump => {
            recovery::a_new_cluster_gives_no_write_the_revision_of_a_lost_one
        }
        Mutant::InitWithoutSeed => recovery::no_empty_cluster_is_made_while_the_seeds_volume_is_not_mounted,
        Mutant::IgnoreClocks => recovery::no_cluster_is_made_from_a_seed_while_the_clocks_disagree,
        Mutant::InitFromPartialSeed => {
            recovery::a_seed_that_has_lost_its_state_is_not_used
        }
        Mutant::WipeWhenContradicted => {
            recovery::a_strict_node_that_a_majority_contradicts_halts_and_keeps_its_data
        }
        Mutant::IgnoreLaterMembers => {
            recovery::a_node_that_missed_the_return_of_two_names_on_its_command_line_believes_them
        }
        _ => return None,
    })
}

fn is_caught(mutant: Mutant) -> bool {
    let Some(test) = scenario_test(mutant) else {
        return !Soak::run(0..10_000, Some(mutant), threads(), 1, |_| {}).failures.is_empty();
    };
    test();
    CAUGHT.take().contains(&mutant)
}

#[test]
#[cfg_attr(not(feature = "mutants"), ignore = "needs --features mutants")]
fn every_mutant_is_caught() {
    let survivors: Vec<_> = Mutant::ALL.iter().filter(|mutant| !is_caught(**mutant)).collect();
    assert!(survivors.is_empty(), "nothing catches {survivors:?}");
}
