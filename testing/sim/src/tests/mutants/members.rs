//! The scenarios that catch the mutants of `Area::Members`.

use tidemark_mutant::Mutant;

use crate::tests::{
    doubt, fetch, machines, membership, old_disks, reboots, recovery, rehearsals, staging, upgrades,
};

pub(super) fn scenario_test(mutant: Mutant) -> Option<fn()> {
    Some(match mutant {
        Mutant::PromoteBeforeMajorityHasSeed => recovery::a_cluster_comes_of_a_seed_although_its_first_copy_is_lost,
        Mutant::ForgetOverruledTestimony => recovery::a_sole_voter_whose_older_copy_was_adopted_reboots_beside_a_removed_member,
        Mutant::ShowUnsavedMembership => membership::an_acknowledged_removal_outlasts_a_power_cut,
        Mutant::JoinAnyCaller => staging::an_empty_disk_joins_no_caller_that_its_own_cluster_does_not_know,
        Mutant::JoinUnopposedCaller => machines::an_empty_disk_joins_no_test_cluster_while_its_own_is_down,
        Mutant::EmptyDiskIgnoresRecord => machines::a_founder_with_its_first_settings_rejoins_on_a_new_disk_or_a_new_machine,
        Mutant::SoleVoterIgnoresRecord | Mutant::RecordUnconfirmed => machines::a_founder_that_boots_first_on_its_first_snapshot_waits_for_the_members_on_record,
        Mutant::RecordOfOneIsIgnored => machines::a_founder_that_is_alone_again_serves_nothing_from_its_first_snapshot,
        Mutant::RecordUnsaved => machines::a_power_cut_leaves_no_disk_behind_its_machines_record,
        Mutant::EmptyDiskIgnoresSoleVoter => recovery::a_rebooted_sole_voter_hears_a_removed_node_that_runs_on_an_empty_disk,
        Mutant::NoAckWindow => doubt::voids_cover_every_lost_index_however_slow_the_fsyncs_were,
        Mutant::InitWithMajority => doubt::two_empty_disks_of_three_create_no_second_cluster,
        Mutant::InitWithoutListening => doubt::a_sole_initial_member_on_an_empty_disk_refuses_an_init_that_comes_as_it_starts,
        Mutant::ServeWithoutListening => reboots::a_node_that_is_rolled_back_to_when_it_was_alone_leads_no_second_cluster,
        Mutant::IgnoreSupersededMembership => membership::a_voter_that_holds_two_changes_does_not_campaign_among_the_voters_from_before_both,
        Mutant::RestartEndsHalt => recovery::an_old_majority_stays_halted_for_a_successor_that_it_has_met_once,
        Mutant::TrustLossesOfLog => old_disks::a_state_that_is_ahead_of_an_old_log_makes_a_seed_that_reports_its_void_entries,
        Mutant::BelieveOneOutsider => staging::a_node_that_is_cut_off_takes_no_membership_from_a_removed_member_that_lies,
        Mutant::LearnFromOldCopy => staging::a_node_takes_no_membership_from_a_copy_of_a_member_that_it_can_expose,
        Mutant::BelieveBesideLeader => staging::a_node_that_has_a_leader_believes_no_copy_of_a_member,
        Mutant::IgnoreOutsidersTestimony => staging::a_sole_voter_that_boots_on_a_copy_believes_the_member_that_the_copy_has_removed,
        Mutant::SoleVoterAsksNobody =>
            reboots::a_disk_that_was_once_alone_waits_for_the_members_in_its_settings,
        Mutant::RemoveLastCopies =>
            fetch::voters_are_not_removed_down_to_one_copy_of_the_state,
        Mutant::ForgetOtherHistory =>
            old_disks::a_witness_that_has_met_another_history_makes_a_seed_that_reports_it,
        Mutant::FenceByNameAlone => rehearsals::a_successor_that_was_found_under_a_future_members_name_halts_nobody,
        Mutant::LiftHaltOnAnyChange => rehearsals::a_halt_ends_when_that_member_turns_out_to_be_removed_and_after_no_other_change,
        Mutant::IgnoreRefusedCallers => recovery::no_cluster_is_made_from_a_seed_beside_a_live_one_whose_calls_it_refuses,
        Mutant::AnswerChangeAtCommit => membership::a_removal_that_was_acknowledged_outlasts_the_leader,
        Mutant::NoFence => recovery::an_old_majority_that_returns_finds_its_successor_and_sells_nothing,
        Mutant::ServeBeforeDialling => recovery::an_old_majority_waits_for_a_successor_that_is_slow_to_answer,
        Mutant::ServeOnWaking => recovery::an_old_majority_that_wakes_finds_its_successor_before_it_sells,
        Mutant::WakeAtAnyClosedAddress => recovery::an_old_majority_that_wakes_waits_for_its_successor_although_another_address_refuses,
        Mutant::KeepClosedAddresses => recovery::an_old_majority_that_wakes_finds_a_successor_at_an_address_that_has_refused_before,
        Mutant::InitBesideLiveCluster => recovery::no_cluster_is_made_from_a_seed_beside_a_live_one,
        Mutant::TakeAnyInvitation => staging::an_empty_disk_dials_no_other_cluster_that_invites_it,
        Mutant::JoinUnadmitted => recovery::the_remains_of_a_dead_cluster_do_not_capture_the_empty_disks_of_a_new_one,
        Mutant::ReportLossFromLogEnd => recovery::the_loss_that_a_deposed_leader_reports_covers_the_writes_that_took_the_place_of_its_own,
        Mutant::ForgetEarlierLosses => recovery::a_second_recovery_reports_the_first_loss_too,
        Mutant::TrustLossesOfEarlierTerm => recovery::a_state_that_ends_with_void_entries_makes_a_seed_that_reports_them,
        Mutant::NoRevisionJump => recovery::a_new_cluster_gives_no_write_the_revision_of_a_lost_one,
        Mutant::InitWithoutSeed => recovery::no_empty_cluster_is_made_while_the_seeds_volume_is_not_mounted,
        Mutant::IgnoreClocks => recovery::no_cluster_is_made_from_a_seed_while_the_clocks_disagree,
        Mutant::InitFromPartialSeed => recovery::a_seed_that_has_lost_its_state_is_not_used,
        Mutant::IgnoreLaterMembers => recovery::a_node_that_missed_the_return_of_two_names_on_its_command_line_believes_them,
        Mutant::FinishWithoutEveryMember => upgrades::an_upgrade_is_finished_only_once_every_member_answers_with_the_new_program,
        Mutant::StoreLaterVersion => upgrades::members_that_go_back_after_the_leaders_check_stop_before_they_store_the_raise,
        Mutant::AdoptLaterVersion => upgrades::an_old_program_that_has_missed_the_raise_stops_with_or_without_its_disk,
        Mutant::KeepFailedRaise => upgrades::a_leader_whose_raise_was_overwritten_can_go_back,
        _ => return None,
    })
}
