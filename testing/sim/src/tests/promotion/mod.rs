//! Promotions. `handover` runs real replicas through one, and `regions` runs the real commands on real standbys.

pub mod handover;
pub mod regions;

use tidemark_mutant::Mutant;

/// The scenario that catches this mutant of `Area::Promotions`. The runs of `regions` catch the others.
pub fn scenario_test(mutant: Mutant) -> Option<fn()> {
    Some(match mutant {
        Mutant::ServeUntilLastEntryCommits => {
            handover::a_leader_that_has_not_heard_of_the_commit_serves_nothing
        }
        Mutant::ApplyBeyondLastEntry => {
            handover::the_old_cluster_stays_closed_through_elections_and_power_cuts
        }
        Mutant::IgnorePromotedSuccessor => {
            handover::a_forced_successor_names_its_loss_and_stops_the_region_that_returns
        }
        Mutant::HandOverForAnyPredecessor => handover::the_winner_refuses_the_late_order_of_a_loser,
        Mutant::AnnounceUnservedSuccessor => {
            handover::a_forced_successor_stops_nobody_until_it_has_had_a_leader
        }
        _ => return None,
    })
}
