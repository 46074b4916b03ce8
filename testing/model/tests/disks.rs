//! The right rules keep every promise, and the search finds what each wrong rule breaks.

use tidemark_model::disks::{
    Budget, Evidence, Mutant, Reach, Scenario, Step, Violation, counterexample, replay, search,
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
    assert_safe(Scenario::TAILS, "a node with a bad last write leads");
    assert_safe(Scenario::TAILS_OF_FIVE, "a node with an unreadable mark block leads");
}

#[test]
fn relaxed_mode_loses_only_what_it_may() {
    assert_safe(Scenario::RELAXED, "a relaxed cluster loses a write");
    assert_safe(Scenario::RELAXED_TAILS, "a node in doubt leads");
}

#[test]
fn commits_that_followers_count_are_kept_and_read() {
    assert_safe(Scenario::COUNTED_TAILS, "a node with a bad last write leads");
    assert_safe(Scenario::COUNTED_READS, "a follower commits before its leader");
    assert_safe(Scenario::COUNTED_CHANGE, "a follower commits before its leader");
}

#[test]
fn a_wrong_count_loses_a_write_and_a_wrong_ceiling_hides_one() {
    assert_caught(Scenario::COUNTED_TAILS, Mutant::CountMajority, Violation::LostWrite);
    for mutant in
        [Mutant::ReadAtLeadersCommit, Mutant::SilenceIsNoAnnouncement, Mutant::AnswerWithWhatIsHeld]
    {
        assert_caught(Scenario::COUNTED_READS, mutant, Violation::StaleRead);
    }
}

/// Figure 8 of the Raft paper: four of five voters hold an old entry, and the fifth can still overwrite it.
#[test]
fn an_entry_of_an_earlier_term_must_not_be_counted() {
    let budget = Budget { elections: 4, power_cuts: 1, ..Budget::default() };
    let scenario = Scenario { seats: 5, founders: 5, budget, ..Scenario::COUNTED_TAILS };
    let mark = |leader| move |to| Step::Replicate { leader, to, through: 1, reach: Reach::Marked };
    let mut history = vec![Step::Bootstrap, Step::Elect { candidate: 0, heard: 0b11111 }];
    history.extend([0, 1].map(mark(0)));
    history.extend([Step::Elect { candidate: 4, heard: 0b11100 }, mark(4)(4)]);
    history.extend([Step::PowerCut { seat: 4 }, Step::Elect { candidate: 1, heard: 0b01111 }]);
    history.push(Step::Replicate { leader: 1, to: 1, through: 2, reach: Reach::Marked });
    history.extend([0, 2, 3].map(mark(1)));
    history.push(Step::Elect { candidate: 4, heard: 0b11100 });
    assert_eq!(replay(scenario, None, &history), Ok(None));
    let mutant = Some(Mutant::CountEarlierTerms);
    assert_eq!(replay(scenario, mutant, &history), Ok(Some(Violation::LostWrite)));
}

/// Three of five voters announce an entry, which is overwritten. The other two are then removed.
#[test]
fn old_announcements_must_not_be_counted_with_later_voters() {
    let budget = Budget { elections: 2, changes: 2, damaged_tails: 1, ..Budget::default() };
    let scenario = Scenario { seats: 5, founders: 5, budget, ..Scenario::COUNTED_TAILS };
    let sync = |to| Step::Replicate { leader: 0, to, through: 1, reach: Reach::Synced };
    let mark = |through| move |to| Step::Replicate { leader: 2, to, through, reach: Reach::Marked };
    let mut history = vec![Step::Bootstrap, Step::Elect { candidate: 0, heard: 0b11111 }];
    history.extend([0, 1, 2].map(sync));
    history.push(Step::DamageTail { seat: 2, kept: 0, evidence: Evidence::DiskMark });
    history.push(Step::Elect { candidate: 2, heard: 0b11100 });
    history.extend([2, 3, 4].map(mark(1)));
    history.push(Step::ChangeMembership { leader: 2, seat: 3 });
    history.extend([2, 3, 4].map(mark(2)));
    history.push(Step::ChangeMembership { leader: 2, seat: 4 });
    history.extend([2, 4, 0].map(mark(3)));
    history.push(Step::LearnMembership { leader: 2, to: 1 });
    assert_eq!(replay(scenario, None, &history), Ok(None));
    let mutant = Some(Mutant::CountWithLaterVoters);
    assert_eq!(replay(scenario, mutant, &history), Ok(Some(Violation::LostWrite)));
}

#[test]
fn the_old_bootstrap_creates_a_second_cluster_on_a_replaced_disk() {
    let steps = assert_caught(Scenario::GROWTH, Mutant::BootstrapWithoutInit, Violation::LostWrite);
    assert_eq!(steps.iter().filter(|step| **step == Step::Bootstrap).count(), 2);
    assert!(steps.contains(&Step::EmptyDisk { seat: 0 }));
}

#[test]
fn the_old_ack_rule_loses_a_damaged_last_write() {
    let mutant = Mutant::LastWriteIsAlwaysTorn;
    let steps = assert_caught(Scenario::TAILS_OF_FIVE, mutant, Violation::LostWrite);
    let is_after_power_cut =
        |step: &Step| matches!(step, Step::DamageTail { evidence: Evidence::DiskMark, .. });
    assert!(steps.iter().any(is_after_power_cut));
}

#[test]
fn trusting_the_older_mark_block_loses_an_early_commit_with_two_damaged_disks() {
    let scenario = three_nodes(Budget { elections: 2, damaged_tails: 2, ..Budget::default() });
    let steps = assert_caught(scenario, Mutant::TrustOlderMarkBlock, Violation::LostWrite);
    let damages_mark_block =
        |step: &Step| matches!(step, Step::DamageTail { evidence: Evidence::OlderMarkBlock, .. });
    assert!(steps.iter().any(damages_mark_block));
}

#[test]
fn an_early_commit_is_lost_if_every_synced_copy_is_damaged() {
    let scenario = three_nodes(Budget { elections: 2, damaged_tails: 3, ..Budget::default() });
    let (violation, _) = search(scenario, None).violation.expect("this limit is documented");
    assert_eq!(violation, Violation::LostWrite);
}

#[test]
fn five_nodes_lose_an_early_commit_with_four_damaged_disks_and_once_did_with_two() {
    let budget = Budget { elections: 2, damaged_tails: 4, ..Budget::default() };
    let scenario = Scenario { budget, ..Scenario::TAILS_OF_FIVE };
    let sync = |to| Step::Replicate { leader: 0, to, through: 1, reach: Reach::Synced };
    let damage = |seat, evidence| Step::DamageTail { seat, kept: 0, evidence };
    let mut history = vec![Step::Bootstrap, Step::Elect { candidate: 0, heard: 0b11111 }];
    history.extend((0..4).map(sync));
    history.extend([damage(2, Evidence::OlderMarkBlock), damage(3, Evidence::DiskMark)]);
    let with = |history: &[Step], mutant, election| {
        replay(scenario, mutant, &[history, &[election]].concat())
    };

    let by_three = Step::Elect { candidate: 4, heard: 0b11100 };
    let old_rule = Some(Mutant::TrustOlderMarkBlock);
    assert_eq!(with(&history, old_rule, by_three), Ok(Some(Violation::LostWrite)));
    assert_eq!(with(&history, None, by_three), Err(by_three));

    let by_all = Step::Elect { candidate: 4, heard: 0b11111 };
    history.push(damage(1, Evidence::OlderMarkBlock));
    assert_eq!(with(&history, None, by_all), Err(by_all));
    history.push(damage(0, Evidence::OlderMarkBlock));
    assert_eq!(with(&history, None, by_all), Ok(Some(Violation::LostWrite)));
}

#[test]
fn unreadable_mark_blocks_make_an_election_wait_for_more_voters() {
    let budget = Budget { elections: 2, power_cuts: 5, ..Budget::default() };
    let scenario = Scenario { budget, ..Scenario::TAILS_OF_FIVE };
    let tear = |to| Step::Replicate { leader: 4, to, through: 1, reach: Reach::TornMarkBlock };
    for (torn, voters_needed) in [(1, 3), (2, 4), (3, 5), (5, 5)] {
        let elects = |voters: &u8| {
            let mut history = vec![Step::Bootstrap, Step::Elect { candidate: 4, heard: 0b11111 }];
            history.extend((0..torn).map(tear));
            history.extend((torn < 5).then_some(Step::PowerCut { seat: 4 }));
            history.push(Step::Elect { candidate: 0, heard: (1 << voters) - 1 });
            replay(scenario, None, &history).is_ok()
        };
        assert_eq!((1..=5).find(elects), Some(voters_needed), "{torn} torn blocks");
    }
}

#[test]
fn an_empty_disk_beside_two_torn_writes_needs_the_operator() {
    let budget = Budget { elections: 1, power_cuts: 2, empty_disks: 1, ..Budget::default() };
    let (violation, _) =
        search(three_nodes(budget), None).violation.expect("this limit is documented");
    assert_eq!(violation, Violation::NeedsOperator);
}

#[test]
fn every_other_mutant_is_caught() {
    let mut more_writes = Scenario { seats: 2, founders: 2, ..Scenario::RELAXED };
    more_writes.budget.writes += 1;
    let two_writes =
        three_nodes(Budget { elections: 2, writes: 1, damaged_tails: 2, ..Budget::default() });
    assert_safe(more_writes, "a relaxed cluster loses a write");
    for (scenario, mutant) in [
        (two_writes, Mutant::UnboundedIntentInLogTerm),
        (Scenario::TAILS, Mutant::CommitUnmarked),
        (Scenario::TAILS, Mutant::IgnoreIntents),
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
