//! No old program meets a new format, and the search finds how one would under each wrong rule.

use tidemark_model::upgrades::{Mutant, Scenario, search};

#[test]
fn programs_can_be_swapped_at_any_time() {
    let found = search(Scenario::QUICK, None);
    assert_eq!(found.violation, None);
    assert_eq!(found.reached.len(), 2, "{:?}", found.reached);
}

#[test]
fn every_mutant_is_caught() {
    for mutant in [
        Mutant::WriteOwnVersion,
        Mutant::StoreRaise,
        Mutant::InstallLaterState,
        Mutant::SkipPastRaise,
        Mutant::OpenWithPendingRaise,
        Mutant::SeedWithoutPendingRaise,
    ] {
        assert!(search(Scenario::QUICK, Some(mutant)).violation.is_some(), "{mutant:?}");
    }
}
