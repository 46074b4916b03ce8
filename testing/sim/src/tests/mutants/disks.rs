//! The scenarios that catch the mutants of `Area::Disks`.

use tidemark_mutant::Mutant;

use crate::tests::{doubt, known_commits, moves, old_disks, reboots, restores, twins, witnesses};

pub(super) fn scenario_test(mutant: Mutant) -> Option<fn()> {
    Some(match mutant {
        Mutant::TrustStaleMark => doubt::a_log_that_lost_its_marks_may_have_acknowledged_more_than_those_that_are_left,
        Mutant::TrustRebootedDisk | Mutant::RestartConfirms => reboots::an_old_copy_that_nobody_witnessed_elects_no_leader_with_two_that_are_behind,
        Mutant::ConfirmByAnyLeader => reboots::a_deposed_leader_regains_no_majority_from_a_disk_that_forgot_the_later_term,
        Mutant::IgnoreThirdVoter => reboots::two_voters_wait_for_the_third_that_they_have_promoted,
        Mutant::ConfirmWithoutThird => old_disks::a_deposed_leader_of_two_commits_nothing_without_the_third_that_they_have_promoted,
        Mutant::LongerCopyIsGone => reboots::a_relaxed_cluster_gives_up_no_write_that_a_moved_directory_holds,
        Mutant::LongerStateIsGone => reboots::a_relaxed_cluster_gives_up_no_write_whose_holder_has_lost_only_its_log,
        Mutant::VouchLastsUntilLeader => restores::a_restore_to_between_a_vouch_and_the_first_leader_loses_no_write,
        Mutant::VouchCoversLateMembers => restores::a_restore_after_an_adoption_loses_no_write_beside_a_member_that_it_has_never_met,
        Mutant::ConfirmByUnsavedWitness => reboots::a_voter_whose_log_hangs_helps_to_confirm_nobody,
        Mutant::KeepOutlivedOpen => reboots::a_late_message_from_before_a_rollback_strands_no_member,
        Mutant::BelieveAgeOfAnyCopy => reboots::a_late_message_from_before_a_rollback_shows_a_rebooted_node_no_lost_time,
        Mutant::IgnoreNewProcess => reboots::a_follower_that_repeats_its_count_of_opens_is_sent_the_write_again,
        Mutant::CompareLatestStart => reboots::a_witness_exposes_an_old_copy_that_has_overtaken_it_and_restarted,
        Mutant::EndDoubtBeforeDurable => doubt::a_doubt_lasts_until_the_entries_that_end_it_are_durable,
        Mutant::ForgetOpeningWithLog => witnesses::a_witness_that_has_lost_its_log_halts_although_the_others_have_repeated_its_term,
        Mutant::IgnoreLostTime => restores::one_machine_that_is_restored_with_its_memory_loses_no_write,
        Mutant::HearAfterSilence => restores::a_leader_that_is_restored_with_its_memory_gives_no_index_to_a_second_write,
        Mutant::IgnoreAgeOfProcess => restores::members_that_have_rebooted_show_a_restored_leader_that_it_has_lost_time,
        Mutant::KeepIdElsewhere => moves::copies_of_a_majority_elect_no_leader_at_other_addresses,
        Mutant::ConfirmForEver | Mutant::VouchAtOnce => moves::an_original_that_returns_to_its_old_machine_loses_no_write_of_its_adopted_copy,
        Mutant::VouchForAnyProcess => moves::a_repeated_request_to_vouch_confirms_no_later_rollback,
        Mutant::SkipVerification => old_disks::an_old_copy_that_hears_none_of_its_witnesses_takes_no_part,
        Mutant::IgnoreReportedStarts => twins::an_original_completes_no_quorum_with_a_witness_of_its_copy,
        Mutant::ForgetReportedStarts => twins::the_news_of_a_copy_outlasts_the_removal_of_its_witnesses,
        Mutant::CountBeforeStatus => twins::a_vote_that_overtakes_the_news_of_a_copy_does_not_count,
        Mutant::ReadBeforeStatus => twins::a_follower_that_has_not_heard_of_a_copy_serves_no_read_with_the_original,
        Mutant::KeepSupersededReplies => twins::an_acknowledgement_is_forgotten_once_its_process_is_known_to_be_superseded,
        Mutant::RestartsAcquit | Mutant::ManyRestartsAcquit => twins::no_number_of_restarts_acquits_an_original,
        Mutant::LeaseLastsWhileRunning => twins::an_original_that_was_paused_counts_as_rebooted,
        Mutant::HungLogRenewsLease => twins::an_original_whose_disk_wakes_counts_as_rebooted,
        Mutant::SilenceRenewsLease => twins::an_original_that_was_cut_off_counts_as_rebooted,
        Mutant::RestartRenewsLease => twins::an_original_that_restarts_while_it_is_cut_off_counts_as_rebooted,
        Mutant::IgnoreKnownCommit => known_commits::two_rolled_back_disks_elect_no_leader_without_a_commit_that_is_known_outside,
        Mutant::ElectBeforeArchiveAnswers => known_commits::a_rolled_back_sole_voter_waits_until_the_operator_gives_the_writes_up,
        Mutant::TrustLogBehindState => known_commits::a_sole_voter_whose_log_ends_before_its_state_does_not_lead,
        Mutant::FailedStartRenewsLease => twins::an_original_whose_starts_are_killed_counts_as_rebooted,
        _ => return None,
    })
}
