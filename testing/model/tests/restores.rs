//! The right rules keep every promise, and the search finds what the lack of each one breaks.

use tidemark_model::restores::{Mutant, Scenario, search};

fn assert_needs(scenario: Scenario, rules: &[Mutant]) {
    let found = search(scenario, None);
    assert_eq!(found.violation, None, "{}", scenario.name);
    assert_eq!(found.reached, ["a second leader commits"], "{}", scenario.name);
    for &mutant in rules {
        assert!(search(scenario, Some(mutant)).violation.is_some(), "{mutant:?} breaks nothing");
    }
}

#[test]
fn only_one_side_of_a_fork_commits() {
    use Mutant::{AppendToFork, ConfirmBesideFork, CountForkedAck, CountForkedVote, NoLinks};
    assert_needs(
        Scenario::FORK,
        &[AppendToFork, CountForkedVote, CountForkedAck, ConfirmBesideFork],
    );
    assert!(search(Scenario::LONG_FORK, Some(NoLinks)).violation.is_some());
}

#[test]
fn no_vote_outlives_the_rollback_of_its_disk() {
    assert_needs(Scenario::LATE_VOTE, &[Mutant::NoRecount]);
}

#[test]
fn two_old_disks_lose_no_write_while_every_node_answers() {
    assert_needs(Scenario::TWO_OLD_DISKS, &[Mutant::IgnoreLongerVoter]);
}
