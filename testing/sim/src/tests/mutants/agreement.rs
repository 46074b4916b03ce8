//! The scenarios that catch the mutants of `Area::Agreement`.

use tidemark_mutant::Mutant;

use crate::tests::{doubt, health, old_disks, reads, reboots, regressions, three_hops, witnesses};

pub(super) fn scenario_test(mutant: Mutant) -> Option<fn()> {
    Some(match mutant {
        Mutant::NoRewind => doubt::a_follower_that_lost_its_tail_catches_up_in_an_idle_cluster,
        Mutant::IgnoreMarksAbove => doubt::a_relaxed_cluster_that_lost_synced_entries_waits_for_the_operator,
        Mutant::SilenceIsGone => doubt::a_relaxed_election_waits_for_the_silent_voter_that_kept_its_power,
        Mutant::NoSyncBarrier => doubt::a_leader_from_before_a_lost_term_cannot_give_its_indexes_to_other_writes,
        Mutant::AckUnsyncedRights => crate::tests::rights::a_relaxed_power_cut_undoes_no_acknowledged_change_of_users,
        Mutant::TrustLeaderAlone | Mutant::ConfirmOldTerm => reads::the_follower_of_a_deposed_leader_serves_no_read,
        Mutant::LearnerConfirms => reads::a_learner_and_a_deposed_leader_are_no_majority_of_three,
        Mutant::ConfirmWithOldMembership => reads::a_follower_that_missed_two_new_voters_does_not_count_a_majority_of_three,
        Mutant::ReuseRoundsAfterRestart => reads::an_answer_to_a_followers_former_process_confirms_nothing,
        Mutant::IgnoreStall => health::a_leader_whose_state_hangs_hands_over_and_its_clients_are_served,
        Mutant::LeadWithHungLog => health::a_leader_whose_disk_hangs_gives_way_while_a_follower_needs_old_entries,
        Mutant::SitOutWhileNeeded => health::a_removal_commits_although_a_disk_that_it_needs_has_just_filled,
        Mutant::DropAppendsSilently => health::a_node_that_rations_its_backlog_is_not_left_waiting_for_the_rest,
        Mutant::CountRoomOfHungLog => health::a_full_node_stands_in_for_one_whose_log_hangs,
        Mutant::CountUnconfirmedAck | Mutant::CountUnconfirmedAnswer => reboots::a_deposed_leader_regains_no_majority_from_a_disk_that_forgot_the_later_term,
        Mutant::CommitWithOldVotersAlone => reboots::a_removal_leaves_no_write_on_one_disk_alone,
        Mutant::CommitWithoutThird => old_disks::a_deposed_leader_of_two_commits_nothing_without_the_third_that_they_have_promoted,
        Mutant::ElectWithoutPair => old_disks::a_voter_that_is_being_removed_shares_no_term_with_the_two_that_remain,
        Mutant::CutOnlyCopies => regressions::a_leader_keeps_the_only_copies_behind_an_entry_that_it_cannot_read,
        Mutant::CutOnAnothersWord => regressions::two_logs_that_are_damaged_in_different_places_take_turns_to_lead,
        Mutant::AwaitPairInDoubt => old_disks::a_removal_goes_on_although_one_of_the_last_two_voters_is_in_doubt,
        Mutant::CutForElectionInDoubt => regressions::a_relaxed_leader_keeps_the_last_copies_that_a_power_cut_has_left,
        Mutant::ExcuseBadDisk => reboots::a_disk_that_has_lost_entries_completes_no_quorum_for_a_rolled_back_one,
        Mutant::RepeatVote => reboots::a_leader_that_is_rolled_back_does_not_lead_its_term_again,
        Mutant::LeadWithoutQuorum => reboots::a_leader_that_cannot_commit_makes_way_for_a_confirmed_majority,
        Mutant::NoRecount => old_disks::a_vote_does_not_outlive_the_rollback_of_its_disk,
        Mutant::IgnoreLongerVoter => old_disks::two_rolled_back_disks_lose_no_write_while_its_third_holder_is_up,
        Mutant::RecordOnlyIfBehind => witnesses::a_witness_that_is_not_behind_halts_by_the_record_of_terms_alone,
        Mutant::ReadAtLeadersCommit => three_hops::a_read_shows_a_write_that_only_a_follower_knows_to_be_committed,
        Mutant::ForgetSharesAtRestart | Mutant::ForgetSharesInDoubt => three_hops::a_voter_still_answers_for_what_it_shared_before_a_restart,
        Mutant::CountPastMembership => three_hops::a_follower_counts_nothing_past_a_change_of_membership,
        Mutant::CountWithLaterVoters => three_hops::old_acknowledgements_are_not_counted_with_the_voters_of_a_later_term,
        Mutant::CountLeadersCopy => three_hops::a_follower_does_not_count_what_a_suspended_leader_gives_up,
        _ => return None,
    })
}
