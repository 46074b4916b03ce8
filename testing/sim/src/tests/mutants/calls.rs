//! The scenarios that catch the mutants of `Area::Calls`.

use tidemark_mutant::Mutant;

use crate::tests::{batches, new_disks, outcomes, overload, reads, senders, slow_leader};

pub(super) fn scenario_test(mutant: Mutant) -> Option<fn()> {
    Some(match mutant {
        Mutant::ForgetRefusals | Mutant::ForgetRefusedBatch => {
            reads::a_follower_that_has_said_that_a_key_is_gone_does_not_show_it
        }
        Mutant::AnswerRunEarly => {
            batches::a_batch_is_answered_only_once_its_last_entry_has_committed
        }
        Mutant::OrderRecalledBatch => batches::each_write_of_a_recalled_batch_takes_effect_once,
        Mutant::AnswerEarlyWithoutNewEntry => {
            batches::a_deposed_leaders_word_that_a_slot_is_taken_is_not_passed_on
        }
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
        Mutant::ResendUntraceableWrite => new_disks::a_new_disk_never_sends_a_write_again,
        Mutant::ReadNewDisksState => new_disks::a_new_disk_passes_every_call_to_the_leader,
        Mutant::AcceptOutsidersRequests => {
            senders::a_removed_member_can_neither_read_nor_write_nor_add_itself_again
        }
        Mutant::UnboundedQueue => overload::a_leader_whose_queue_is_full_refuses_writes_at_once,
        Mutant::UnboundedShare => {
            overload::a_connection_has_no_more_writes_under_way_than_its_share
        }
        Mutant::IgnoreCompactionPressure => {
            overload::writes_go_one_at_a_time_while_compaction_is_far_behind
        }
        Mutant::IgnoreSlowLeader => slow_leader::a_distant_leader_gives_way_and_no_write_fails,
        Mutant::GiveWayWithoutComparing => {
            slow_leader::the_leader_stays_when_the_network_is_slow_for_everyone
        }
        Mutant::OverloadIsSlowness => slow_leader::an_overloaded_leader_stays,
        Mutant::BackOffWhileWritesTimeOut => {
            slow_leader::no_back_off_keeps_a_leader_under_which_writes_time_out
        }
        Mutant::LeadershipGoesRound => {
            slow_leader::leadership_stops_going_round_among_nodes_that_starve_now_and_then
        }
        Mutant::NoBackoff => slow_leader::a_change_of_leader_that_did_not_help_is_not_repeated,
        _ => return None,
    })
}
