//! The rules of recovery keep every promise, and the search finds what each wrong rule breaks.

use tidemark_model::recovery::{Mutant, Scenario, Step, Violation, counterexample, search};

/// Checks every state of a scenario, which must include the situations that it was written for.
fn assert_safe(scenario: Scenario, must_reach: &[&str]) {
    let found = search(scenario, None);
    assert_eq!(found.violation, None, "{}", scenario.name);
    for situation in must_reach {
        assert!(found.reached.contains(situation), "{}: {found:?}", scenario.name);
    }
}

/// Checks that the shortest history in which each mutant breaks a promise breaks the given one.
fn assert_caught(scenario: Scenario, mutants: &[(Mutant, Violation)]) {
    for (mutant, expected) in mutants {
        let (violation, steps) = counterexample(scenario, Some(*mutant))
            .unwrap_or_else(|| panic!("{mutant:?} breaks nothing in {}", scenario.name));
        println!("{mutant:?} leads to {violation:?}: {steps:?}");
        assert_eq!(violation, *expected, "{mutant:?}");
    }
}

#[test]
fn a_recovery_is_safe_at_any_moment() {
    let must_reach = [
        "a successor serves",
        "a successor lacks a write",
        "a kept write is not reported lost",
        "a node is fenced",
        "an old cluster serves out of reach",
    ];
    assert_safe(Scenario::ONE_RECOVERY, &must_reach);
    assert_safe(Scenario::DAMAGE, &must_reach);
    assert_safe(Scenario::REHEARSAL, &must_reach);
}

#[test]
fn a_second_recovery_is_safe_from_either_cluster() {
    assert_safe(Scenario::TWO_RECOVERIES, &["a successor does not descend from the last"]);
}

#[test]
fn a_contradicted_node_keeps_its_data() {
    assert_safe(Scenario::ROLLBACK, &["a contradicted node halts", "a successor serves"]);
    assert_caught(
        Scenario::ROLLBACK,
        &[
            (Mutant::WipeWhenContradicted, Violation::GaveUpData),
            (Mutant::TrustContradictedDisk, Violation::UnreportedLoss),
        ],
    );
}

#[test]
fn every_mutant_of_init_is_caught() {
    assert_caught(
        Scenario::TWO_RECOVERIES,
        &[
            (Mutant::RecoveryKeepsId, Violation::TwoHistories),
            (Mutant::IdIgnoresCreator, Violation::TwoHistories),
            (Mutant::InitWithMajority, Violation::InitIgnoredData),
            (Mutant::InitOverData, Violation::GaveUpData),
            (Mutant::InitWithTwoSeeds, Violation::GaveUpData),
            (Mutant::InitBesideLiveCluster, Violation::ServedBesideSuccessor),
            (Mutant::EmptyMembersVote, Violation::TwoHistories),
            (Mutant::ServeFromSeedAlone, Violation::SingleCopy),
        ],
    );
    assert_caught(Scenario::DAMAGE, &[(Mutant::InitFromPartialSeed, Violation::UnreportedLoss)]);
}

#[test]
fn every_mutant_of_joining_is_caught() {
    assert_caught(
        Scenario::DAMAGE,
        &[
            (Mutant::JoinUnadmitted, Violation::CapturedEmptyDisk),
            (Mutant::AdmitSeed, Violation::GaveUpData),
            (Mutant::ForgetClusterWithLog, Violation::GaveUpData),
        ],
    );
}

#[test]
fn every_mutant_of_the_fence_is_caught() {
    assert_caught(
        Scenario::TWO_RECOVERIES,
        &[
            (Mutant::NoFence, Violation::ServedBesideSuccessor),
            (Mutant::ServeBeforeDialling, Violation::ServedBesideSuccessor),
            (Mutant::ForgetEarlierHellos, Violation::ServedBesideSuccessor),
            (Mutant::ForgetHalt, Violation::ServedBesideSuccessor),
            (Mutant::FenceOnlyByChild, Violation::ServedBesideSuccessor),
            (Mutant::FenceByPredecessor, Violation::HaltedWithoutCause),
            (Mutant::WipeWhenFenced, Violation::GaveUpData),
        ],
    );
    assert_caught(Scenario::REHEARSAL, &[(Mutant::FenceByCaller, Violation::HaltedWithoutCause)]);
}

#[test]
fn every_mutant_of_the_reported_loss_is_caught() {
    assert_caught(
        Scenario::TWO_RECOVERIES,
        &[
            (Mutant::ReportLossFromLogEnd, Violation::UnreportedLoss),
            (Mutant::SeedTrustsItsState, Violation::UnreportedLoss),
            (Mutant::ForgetEarlierLosses, Violation::UnreportedLoss),
            (Mutant::LossEndsTooLate, Violation::ReusedRevision),
            (Mutant::NoRevisionJump, Violation::UnreportedLoss),
            (Mutant::FixedRevisionJump, Violation::UnreportedLoss),
        ],
    );
}

#[test]
fn a_slow_clock_is_harmless_at_the_first_recovery_but_not_at_the_second() {
    let with_slow_clock = |mut scenario: Scenario| {
        scenario.budget.slow_clocks = 1;
        scenario
    };
    assert_safe(with_slow_clock(Scenario::REHEARSAL), &["a successor serves"]);
    let (_, steps) = counterexample(with_slow_clock(Scenario::TWO_RECOVERIES), None)
        .expect("the operator must check the clock");
    assert!(steps.iter().any(|step| matches!(step, Step::Init(init) if init.has_slow_clock)));
}

#[test]
fn a_seed_that_never_saw_a_rollback_cannot_report_the_fork() {
    let mut scenario = Scenario::ROLLBACK;
    scenario.budget.recovers_only_witnesses = false;
    let (violation, steps) = counterexample(scenario, None).expect("this limit is documented");
    assert_eq!(violation, Violation::UnreportedLoss);
    assert!(steps.iter().any(|step| matches!(step, Step::RollBack { .. })));
}

#[test]
fn a_seed_that_loses_its_log_forgets_which_entries_were_not_known_to_be_committed() {
    let mut scenario = Scenario::DAMAGE;
    scenario.budget.lost_logs_of_seeds = 1;
    let (violation, steps) = counterexample(scenario, None).expect("this limit is documented");
    assert_eq!(violation, Violation::UnreportedLoss);
    assert_eq!(steps.iter().filter(|step| matches!(step, Step::AcceptLoss { .. })).count(), 2);
}
