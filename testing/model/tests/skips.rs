//! A follower that gives up its log leaves every committed entry on a majority.

use tidemark_model::skips::{Mutant, Scenario, search};

#[test]
fn every_majority_can_build_the_latest_state() {
    let found = search(Scenario::QUICK, None);
    assert_eq!(found.violation, None);
    assert_eq!(found.reached, ["a node without a state has a needed entry"]);
}

#[test]
fn every_mutant_is_caught() {
    for mutant in [Mutant::SkipToCommit, Mutant::CountIncomplete] {
        assert!(search(Scenario::QUICK, Some(mutant)).violation.is_some(), "{mutant:?}");
    }
}
