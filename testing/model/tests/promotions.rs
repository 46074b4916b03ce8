//! Of any promotions that race or are interrupted, at most one wins, and some command can always finish.

use tidemark_model::promotions::{Mutant, Scenario, Violation, search};

#[test]
fn one_successor_serves_with_one_history() {
    for scenario in Scenario::QUICK {
        let found = search(scenario, None);
        assert_eq!(found.violation, None, "{scenario:?}");
        assert_eq!(found.reached.len(), 2, "{scenario:?}");
    }
}

#[test]
fn every_mutant_is_caught() {
    use Violation::{
        CannotFinish, ForcedBesideLeader, HaltedForNothing, LostWrite, OldClusterServes,
        TwoHistories, TwoWinners,
    };
    let [same, overlapping, apart] = Scenario::QUICK;
    for (mutant, scenario, expected) in [
        (Mutant::WriteBehindLastEntry, same, &[LostWrite, OldClusterServes][..]),
        (Mutant::ReadBehindLastEntry, same, &[OldClusterServes]),
        (
            Mutant::TakeUndurableLastEntry,
            same,
            &[LostWrite, OldClusterServes, CannotFinish, TwoHistories],
        ),
        (Mutant::ObeyEarlierBallot, same, &[CannotFinish]),
        (Mutant::PledgeBesideRival, overlapping, &[TwoWinners]),
        (Mutant::FollowWhilePledged, overlapping, &[TwoWinners]),
        (Mutant::BeginAnywhere, overlapping, &[TwoHistories]),
        (Mutant::SkipForcedReservation, apart, &[TwoWinners]),
        (Mutant::SkipPlannedReservation, apart, &[TwoWinners]),
        (Mutant::HaltBeforeServing, same, &[HaltedForNothing]),
        (Mutant::FinishWithoutConsent, same, &[LostWrite]),
        (Mutant::BeginBesideLeader, same, &[ForcedBesideLeader]),
        (Mutant::KeepHoldsOfForcedRun, same, &[CannotFinish]),
    ] {
        let violation = search(scenario, Some(mutant)).violation.map(|it| it.0);
        assert!(violation.is_some_and(|it| expected.contains(&it)), "{mutant:?}: {violation:?}");
    }
}
