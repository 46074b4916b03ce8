//! Of two copies of a disk that run at once, at most one counts, and the search finds what each wrong rule loses.

use tidemark_model::twins::{Mutant, Scenario, search};

#[test]
fn two_running_copies_lose_no_write() {
    for scenario in Scenario::ALL {
        let found = search(scenario, None);
        assert_eq!(found.violation, None, "{scenario:?}");
        assert_eq!(found.reached, ["the copy completes a majority"]);
    }
}

#[test]
fn every_mutant_is_caught() {
    for (scenario, mutant) in [
        (Scenario::FIVE, Mutant::IgnoreReportedStarts),
        (Scenario::FIVE, Mutant::IgnoreStaleCopy),
        (Scenario::THREE, Mutant::RestartsAcquit),
        (Scenario::THREE, Mutant::ManyRestartsAcquit),
        (Scenario::THREE, Mutant::HungLogRenewsLease),
        (Scenario::THREE, Mutant::SilenceRenewsLease),
        (Scenario::THREE, Mutant::LapseKeepsStart),
    ] {
        assert!(search(scenario, Some(mutant)).violation.is_some(), "{mutant:?} breaks nothing");
    }
}
