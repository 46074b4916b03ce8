//! The scenarios that catch the mutants of `Area::Leases`. The first seeds have no leases.

use tidemark_mutant::Mutant;

use crate::tests::leases;

pub(super) fn scenario_test(mutant: Mutant) -> Option<fn()> {
    Some(match mutant {
        Mutant::CountClockJumps => leases::a_clock_that_jumps_ahead_ends_no_lease_early,
        Mutant::CountTimeWithoutCommits => {
            leases::a_lease_loses_under_two_seconds_however_long_nothing_commits
        }
        Mutant::RestartLeasesAtElection => {
            leases::a_lease_ends_although_there_is_an_election_every_second
        }
        Mutant::KeepDeadlinesAfterLoss => {
            leases::a_renewal_that_a_power_cut_has_lost_is_still_honoured
        }
        Mutant::RenewalsWaitTheirTurn => leases::a_lease_is_renewed_while_other_writes_are_refused,
        Mutant::FollowLeasedRow => leases::a_hold_that_is_confirmed_at_once_outlives_its_lease,
        Mutant::SweepPastFailure => leases::a_lease_whose_expiry_was_refused_ends_later,
        _ => return None,
    })
}
