//! The right rules keep every promise, and the search finds what each wrong rule breaks.

use tidemark_model::disks::{
    Budget, Evidence, Mutant, Scenario, Step, Violation, counterexample, search,
};

/// Checks every state of a scenario, which must include the situation that it was written for.
fn assert_safe(scenario: Scenario, must_reach: &str) {
    let found = search(scenario, None);
    assert_eq!(found.violation, None, "{}", scenario.name);
    assert!(found.reached.contains(&must_reach), "{}: {found:?}", scenario.name);
}

/// Returns a shortest history in which `mutant` breaks the promise.
fn assert_caught(scenario: Scenario, mutant: Mutant, expected: Violation) -> Vec<Step> {
    let (violation, steps) = counterexample(scenario, Some(mutant))
        .unwrap_or_else(|| panic!("{mutant:?} breaks nothing in the scenario {}", scenario.name));
    println!("{mutant:?} leads to {violation:?}: {steps:#?}");
    assert_eq!(violation, expected, "{mutant:?}");
    steps
}

fn three_nodes(budget: Budget) -> Scenario {
    Scenario { budget, ..Scenario::TAILS }
}

#[test]
fn bootstrap_and_replaced_disks_are_safe() {
    assert_safe(Scenario::GROWTH, "a replaced disk votes");
    assert_safe(Scenario::EMPTY_DISK, "a replaced disk votes");
    assert_safe(Scenario::OLD_COPY, "a second leader commits");
}

#[test]
fn torn_writes_and_damaged_tails_are_safe() {
    assert_safe(Scenario::TAILS, "a node in doubt leads");
    assert_safe(Scenario::TAILS_OF_FIVE, "a node in doubt leads");
}

#[test]
fn one_disk_that_is_rolled_back_unnoticed_loses_nothing() {
    assert_safe(Scenario::UNSEEN_COPY, "an unconfirmed node leads after a rollback");
    let budget = Budget { elections: 2, writes: 1, old_copies: 1, ..Budget::default() };
    let scenario = Scenario { budget, ..Scenario::UNSEEN_COPY };
    assert_safe(scenario, "a second leader commits");
    assert_safe(Scenario::UNSEEN_COPY_WHILE_TWO_GROW, "a second leader commits");
    for (scenario, mutant) in [
        (scenario, Mutant::CountUnconfirmedVote),
        (scenario, Mutant::CountUnconfirmedAck),
        (scenario, Mutant::CountUnconfirmedAnswer),
        (scenario, Mutant::ConfirmByAnyLeader),
        (Scenario::UNSEEN_COPY_WHILE_MEMBERS_CHANGE, Mutant::CommitWithOldVotersAlone),
        (Scenario::UNSEEN_COPY_WHILE_TWO_GROW, Mutant::IgnoreThirdVoter),
    ] {
        assert!(search(scenario, Some(mutant)).violation.is_some(), "{mutant:?} breaks nothing");
    }
}

#[test]
fn two_voters_and_three_share_more_than_a_disk_that_is_rolled_back() {
    let growth = Scenario::UNSEEN_COPY_WHILE_TWO_GROW_OVER_THREE_TERMS;
    assert_safe(growth, "a second leader commits");
    for (scenario, mutant) in [
        (growth, Mutant::CommitWithoutThird),
        (growth, Mutant::ConfirmWithoutThird),
        (Scenario::UNSEEN_COPY_WHILE_THREE_SHRINK, Mutant::ElectWithoutPair),
    ] {
        assert!(search(scenario, Some(mutant)).violation.is_some(), "{mutant:?} breaks nothing");
    }
}

#[test]
fn one_disk_that_is_rolled_back_beside_a_damaged_tail_loses_nothing() {
    let budget = Budget {
        elections: 2,
        old_copies: 1,
        power_cuts: 1,
        damaged_tails: 1,
        ..Budget::default()
    };
    let scenario = Scenario { budget, ..Scenario::UNSEEN_COPY };
    assert_safe(scenario, "a second leader commits");
    assert_caught(scenario, Mutant::ExcuseDoubt, Violation::LostWrite);
}

#[test]
fn relaxed_mode_loses_only_what_it_may() {
    assert_safe(Scenario::RELAXED, "a relaxed cluster loses a write");
    assert_safe(Scenario::RELAXED_TAILS, "a node in doubt leads");
}

#[test]
fn relaxed_mode_gives_up_no_write_whose_holder_has_lost_only_its_log() {
    let budget =
        Budget { elections: 2, writes: 1, power_cuts: 1, lost_logs: 1, ..Budget::default() };
    let scenario = Scenario { budget, ..Scenario::RELAXED };
    assert_safe(scenario, "a second leader commits");
    assert_caught(scenario, Mutant::LongerStateIsGone, Violation::LostWrite);
}

#[test]
fn a_follower_that_counts_commits_loses_nothing_and_no_read_misses_them() {
    assert_safe(Scenario::COUNTS, "a follower commits before its leader");
    for (scenario, mutant) in [
        (Scenario::COUNTS, Mutant::ReadAtLeadersCommit),
        (Scenario::COUNTS, Mutant::ForgetShares),
        (Scenario::COUNTS, Mutant::TrustSharesInDoubt),
        (Scenario::COUNTS_WHILE_MEMBERS_CHANGE, Mutant::CountPastMembership),
    ] {
        let found = search(scenario, Some(mutant)).violation;
        assert_eq!(found.map(|it| it.0), Some(Violation::StaleRead), "{mutant:?}");
    }
    let found = search(Scenario::COUNTS_AND_UNSEEN_COPY, Some(Mutant::CountLeadersCopy));
    assert_eq!(found.violation.map(|it| it.0), Some(Violation::LostWrite));
}

#[test]
fn the_old_bootstrap_creates_a_second_cluster_on_a_replaced_disk() {
    let steps = assert_caught(Scenario::GROWTH, Mutant::BootstrapWithoutInit, Violation::LostWrite);
    assert_eq!(steps.iter().filter(|step| **step == Step::Bootstrap).count(), 2);
    assert!(steps.contains(&Step::EmptyDisk { seat: 0 }));
}

#[test]
fn the_old_ack_rule_loses_a_damaged_last_write() {
    let mutant = Mutant::CommitUnmarked;
    let steps = assert_caught(Scenario::TAILS_OF_FIVE, mutant, Violation::LostWrite);
    let is_after_power_cut =
        |step: &Step| matches!(step, Step::DamageTail { evidence: Evidence::DiskMark, .. });
    assert!(steps.iter().any(is_after_power_cut));
}

#[test]
fn no_write_is_lost_in_silence_even_if_every_copy_is_damaged() {
    let scenario = three_nodes(Budget { elections: 2, damaged_tails: 3, ..Budget::default() });
    assert_safe(scenario, "a node in doubt leads");
}

#[test]
fn every_other_mutant_is_caught() {
    let mut more_writes = Scenario { seats: 2, founders: 2, ..Scenario::RELAXED };
    more_writes.budget.writes += 1;
    assert_safe(more_writes, "a relaxed cluster loses a write");
    for (scenario, mutant) in [
        (Scenario::TAILS, Mutant::CommitUnmarked),
        (Scenario::TAILS, Mutant::VoteBelowMark),
        (Scenario::TAILS, Mutant::EndDoubtAtOnce),
        (Scenario::TAILS, Mutant::EndDoubtUnmarked),
        (Scenario::EMPTY_DISK, Mutant::EmptyDiskKeepsId),
        (Scenario::OLD_COPY, Mutant::OldCopyKeepsId),
        (Scenario::RELAXED, Mutant::RelaxedMajorityInDoubt),
        (Scenario::RELAXED, Mutant::RelaxedNoVoids),
        (more_writes, Mutant::RelaxedNoWindow),
        (Scenario::RELAXED_TAILS, Mutant::RelaxedIgnoreMarks),
    ] {
        assert!(search(scenario, Some(mutant)).violation.is_some(), "{mutant:?} breaks nothing");
    }
}

#[test]
fn a_removed_member_that_lies_misleads_nobody() {
    assert_safe(Scenario::LIAR, "a second leader commits");
    assert!(search(Scenario::LIAR, Some(Mutant::BelieveOneOutsider)).violation.is_some());
}

#[test]
fn logs_that_grow_without_a_leader_lose_nothing() {
    assert_safe(Scenario::EXTENDED_TAILS, "a second leader commits");
    assert_safe(Scenario::EXTENSIONS, "a second leader commits");
    assert_safe(Scenario::EXTENSIONS_AND_UNSEEN_COPY, "an unconfirmed node leads after a rollback");
    let budget = Budget { writes: 1, extensions: 1, ..Scenario::RELAXED.budget };
    assert_safe(Scenario { budget, ..Scenario::RELAXED }, "a relaxed cluster loses a write");
    assert!(search(Scenario::EXTENSIONS, Some(Mutant::ExtendAnyLog)).violation.is_some());
}

#[test]
fn a_voter_that_is_rolled_back_to_when_it_was_alone_loses_nothing() {
    let scenario = Scenario::UNSEEN_COPY_OF_SOLE_VOTER;
    assert_eq!(counterexample(scenario, None), None);
    assert_safe(scenario, "an unconfirmed node leads after a rollback");
    assert_caught(scenario, Mutant::SoleVoterAsksNobody, Violation::LostWrite);
    assert_caught(scenario, Mutant::IgnoreLongerLearner, Violation::LostWrite);
}
