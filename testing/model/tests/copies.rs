//! At most one copy of a disk counts in full, and the search finds what each wrong rule loses.

use tidemark_model::copies::{Mutant, Scenario, search};

#[test]
fn no_copy_of_a_disk_loses_a_write() {
    for scenario in Scenario::ALL {
        let found = search(scenario, None);
        assert_eq!(found.violation, None, "{scenario:?}");
        assert_eq!(found.reached, ["the operator's word completes a majority"]);
    }
}

#[test]
fn every_mutant_is_caught() {
    for (scenario, mutant) in [
        (Scenario::Staging, Mutant::KeepIdElsewhere),
        (Scenario::Move, Mutant::ConfirmForEver),
        (Scenario::Move, Mutant::VouchAtOnce),
        (Scenario::Move, Mutant::StartEndsLease),
        (Scenario::Rollback, Mutant::VouchForAnyProcess),
        (Scenario::Restore, Mutant::VouchCoversLateMembers),
        (Scenario::Restore, Mutant::VouchLastsUntilLeader),
    ] {
        assert!(search(scenario, Some(mutant)).violation.is_some(), "{mutant:?} breaks nothing");
    }
}
