//! The scenarios that catch the mutants of `Area::Histories`.

use tidemark_mutant::Mutant;

use crate::tests::{
    doubt, extensions, fetch, forks, old_disks, reads, recovery, relaxed_witnesses, restores,
    staging, witnesses,
};

pub(super) fn scenario_test(mutant: Mutant) -> Option<fn()> {
    Some(match mutant {
        Mutant::KeepDiverged => doubt::a_learner_that_applied_lost_writes_starts_afresh,
        Mutant::FollowFetchTooFar => fetch::a_node_that_fetches_keeps_the_entries_that_only_its_donors_state_has_too,
        Mutant::SkipWheneverFull => fetch::a_full_follower_keeps_its_log_while_no_majority_could_do_without_it,
        Mutant::TakeUpOutdatedRecord => old_disks::a_majority_serves_although_a_late_status_brings_an_old_record_of_terms,
        Mutant::KeepShortRecord => old_disks::a_leader_that_once_lost_its_record_takes_in_a_follower_from_before_then,
        Mutant::FetchWithoutComparing => old_disks::a_witness_that_has_lost_its_state_fetches_none_before_it_has_heard_the_leader,
        Mutant::FetchAfterAnyDirective | Mutant::FetchInSameTerm => old_disks::a_witness_that_has_lost_its_state_fetches_none_before_an_append_has_matched,
        Mutant::NeverCompareEntries => restores::a_restored_leader_that_crashes_before_it_hears_anyone_keeps_no_fork,
        Mutant::GiveWayAtFork => restores::a_node_that_finds_a_fork_of_its_term_halts_and_keeps_its_entries,
        Mutant::HaltForStandIn => staging::a_leader_does_not_halt_for_a_fork_that_a_replacement_disk_has_brought_along,
        Mutant::IgnoreRecordOfUnseated => old_disks::a_witness_that_returns_after_another_makes_a_seed_that_reports_it_too,
        Mutant::SaveCommitTermLate => relaxed_witnesses::a_relaxed_witness_keeps_its_data_although_it_crashed_soon_after_the_election,
        Mutant::NoOpeningsIfRelaxed => relaxed_witnesses::a_relaxed_witness_keeps_its_data_although_the_others_have_trimmed_their_logs,
        Mutant::ForgetCommitBeforeGap | Mutant::IgnoreLandmarks => relaxed_witnesses::a_relaxed_witness_keeps_its_data_although_no_term_was_repeated,
        Mutant::IgnoreContradictedRows => witnesses::a_witness_notices_a_trimmed_fork_by_the_rows_that_it_has_left,
        Mutant::KeepNoRoundSamples => witnesses::a_witness_notices_a_fork_within_its_term_that_the_others_have_trimmed,
        Mutant::KeepNoMeetings => witnesses::a_witness_that_was_away_at_the_snapshot_notices_a_short_fork,
        Mutant::ReportLossAfterProposals => restores::a_restored_relaxed_leader_that_was_restarted_reports_the_revisions_that_it_has_reused,
        Mutant::RepeatGivenUpProposals => crate::tests::three_hops::a_relaxed_leader_does_not_repeat_a_write_that_it_has_given_up,
        Mutant::KeepUnsharedProposals | Mutant::FollowAlone => restores::a_restored_relaxed_leader_reuses_no_revision_of_a_write_that_a_power_cut_took,
        Mutant::TrustForgottenTerms => old_disks::a_witness_halts_beyond_the_terms_that_the_leader_remembers,
        Mutant::ReplayUnconfirmed => old_disks::an_old_copy_that_catches_up_with_a_deposed_leader_shows_no_older_state,
        Mutant::ReplayInAnyTerm =>
            reads::a_restarted_follower_of_a_deposed_leader_shows_what_it_has_acknowledged,
        Mutant::TrustRepeatedTerm => old_disks::a_witness_halts_although_the_others_have_repeated_its_term,
        Mutant::AppendWithoutComparing => witnesses::a_witness_with_an_empty_log_takes_no_entry_before_it_has_compared,
        Mutant::ForgetHashOfBase => witnesses::a_witness_with_an_empty_log_notices_a_fork_within_its_term,
        Mutant::SaveOpeningsLate => witnesses::a_witness_that_is_killed_just_after_a_checkpoint_knows_who_opened_its_term,
        Mutant::NoLinks => forks::a_fork_is_found_although_it_ends_in_the_same_write,
        Mutant::AppendToFork => forks::the_holder_of_a_first_entry_halts_under_a_leader_that_was_elected_with_the_second,
        Mutant::CountForkedVote => forks::followers_that_have_stored_a_fork_are_not_elected_by_those_that_hold_the_sales,
        Mutant::CountForkedAck => forks::a_restored_leader_takes_no_acknowledgement_of_the_first_entry_for_the_second,
        Mutant::CommitByPosition => forks::a_follower_commits_no_entry_on_the_word_of_a_leader_that_has_another_there,
        Mutant::IgnoreLongerLog => forks::a_restored_leader_serves_no_read_beside_entries_that_it_has_forgotten,
        Mutant::ConfirmBesideFork => forks::a_rebooted_voter_is_not_confirmed_without_the_entries_that_its_leader_has_forgotten,
        Mutant::KeepProposalsAfterLostTime => restores::a_leader_that_has_lost_time_is_not_elected_with_its_proposals,
        Mutant::AppendBeforeAnswer => restores::a_follower_that_has_just_started_takes_no_entries_from_a_restored_leader,
        Mutant::WipeWhenContradicted => recovery::a_strict_node_that_a_majority_contradicts_halts_and_keeps_its_data,
        Mutant::ForgetCommitInMark => witnesses::a_witness_halts_although_it_crashed_before_it_had_saved_its_identity,
        Mutant::IgnoreLongerLearner => extensions::a_sole_voter_that_is_rolled_back_takes_its_last_write_from_its_learner,
        Mutant::ForgetPendingTerms => old_disks::no_node_halts_although_the_end_of_the_term_before_is_left_only_there_too,
        Mutant::TrustLongDrift => restores::a_restored_machine_loses_no_write_beside_a_member_that_was_away_for_hours,
        Mutant::NeverExtend => extensions::rebooted_voters_serve_although_the_disk_with_the_longest_log_hangs,
        Mutant::ExtendAnyLog => extensions::a_log_that_ends_in_a_replaced_entry_is_not_extended,
        Mutant::KeepNoTrail | Mutant::SkipBeforeTrailArrives => witnesses::a_witness_that_came_back_for_a_moment_notices_a_short_fork,
        Mutant::HaltOnLeadersWordAlone => witnesses::one_disk_that_has_forgotten_a_meeting_halts_no_member,
        _ => return None,
    })
}
