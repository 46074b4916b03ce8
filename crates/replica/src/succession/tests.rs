//! A test for each row of the table. The recovered disk held everything up to index 50 of term 3.

use tidemark_log::{Index, Term};

use super::*;
use crate::Member;

const RECOVERED_DISK: DiskId = DiskId(100);
const ERA_1: u64 = 1 << 32;

fn at(term: u64, index: u64) -> Position {
    Position { term: Term(term), index: Index(index) }
}

fn original() -> Membership {
    let member = |name: &str, role| Member {
        role,
        ..Member::vacant(DiskId(1), name.into(), String::new(), false)
    };
    let members =
        vec![member("n1", Role::Voter), member("n2", Role::Voter), member("n3", Role::Learner)];
    Membership { members, ..Membership::default() }
}

fn recovery_of(held: Position, disk: DiskId) -> Membership {
    let epoch = RecoveryEpoch { number: 1, origin: Some((held, disk)), parent: None };
    Membership { epoch, voters_min: 3, ..original() }
}

fn recovery() -> Membership {
    recovery_of(at(3, 50), RECOVERED_DISK)
}

fn established() -> Membership {
    Membership { voters_min: 0, ..recovery() }
}

/// Nodes with these logs, which have listened, have no leader, and are not stuck.
fn survey<'a>(membership: &'a Membership, logs: &[Position]) -> Survey<'a> {
    let epoch_took_writes = membership.is_established();
    let stake = |last: &Position| Stake { last: *last, epoch_took_writes, ..Stake::default() };
    Survey {
        membership,
        stakes: logs.iter().map(stake).collect(),
        holds_nothing: false,
        is_stuck: false,
        all_answer: false,
        has_listened: true,
        recovery_is_intact: true,
    }
}

#[test]
fn only_a_node_in_a_voters_seat_is_believed() {
    let ours = original();
    let covered = survey(&ours, &[at(3, 50)]);
    assert_eq!(decide(&covered, "n1", &recovery()), Decision::Join);
    for speaker in ["n3", "n9"] {
        assert_eq!(decide(&covered, speaker, &established()), Decision::Refuse(Refusal::NoSeat));
    }
}

#[test]
fn a_leader_that_any_of_us_knows_refuses_every_recovery() {
    let ours = original();
    let mut working = Survey { holds_nothing: true, ..survey(&ours, &[at(0, 0), at(3, 50)]) };
    working.stakes[1].has_leader = true;
    assert_eq!(decide(&working, "n1", &established()), Decision::Refuse(Refusal::Working));
}

#[test]
fn a_recovery_that_was_outlived_is_joined_only_by_an_empty_disk_and_once_it_is_established() {
    let ours = original();
    let mut stuck = Survey { is_stuck: true, ..survey(&ours, &[at(0, 0), at(3, 90)]) };
    stuck.stakes[1].outlived = Some(RECOVERED_DISK);
    assert_eq!(decide(&stuck, "n1", &established()), Decision::Refuse(Refusal::Outlived));
    assert_eq!(decide(&stuck, "n2", &recovery_of(at(3, 90), DiskId(101))), Decision::Join);

    stuck.holds_nothing = true;
    assert_eq!(decide(&stuck, "n1", &recovery()), Decision::Refuse(Refusal::Outlived));
    assert_eq!(decide(&stuck, "n1", &established()), Decision::Join);
}

#[test]
fn a_node_listens_first_unless_everyone_answers_and_the_cluster_is_stuck() {
    let ours = original();
    for (all_answer, is_stuck, decision) in [
        (false, false, Decision::Listen),
        (true, false, Decision::Listen),
        (false, true, Decision::Listen),
        (true, true, Decision::Join),
    ] {
        let ours =
            Survey { all_answer, is_stuck, has_listened: false, ..survey(&ours, &[at(3, 1)]) };
        assert_eq!(decide(&ours, "n1", &recovery()), decision);
    }
}

#[test]
fn a_recovery_that_has_lost_its_data_is_refused() {
    let ours = original();
    let ours = Survey { recovery_is_intact: false, ..survey(&ours, &[at(3, 50)]) };
    assert_eq!(decide(&ours, "n1", &recovery()), Decision::Refuse(Refusal::Damaged));
}

#[test]
fn one_entry_more_on_any_disk_keeps_a_history_that_can_go_on() {
    let ours = original();
    assert_eq!(decide(&survey(&ours, &[at(2, 70), at(3, 50)]), "n1", &recovery()), Decision::Join);
    let ahead = survey(&ours, &[at(2, 70), at(3, 51)]);
    for recovered in [recovery(), established()] {
        assert_eq!(decide(&ahead, "n1", &recovered), Decision::Refuse(Refusal::CanGoOn));
    }
}

#[test]
fn a_stuck_history_keeps_what_it_wrote_after_the_recovery_was_made() {
    let (ours, made_at) = (original(), 1_000_000);
    let recovered = Membership { position: at(ERA_1, made_at), ..established() };
    let decision = |wrote_at| {
        let mut stuck = Survey { is_stuck: true, ..survey(&ours, &[at(3, 50), at(3, 90)]) };
        stuck.stakes[1].wrote_at = Some(wrote_at);
        decide(&stuck, "n1", &recovered)
    };
    assert_eq!(decision(made_at - 1), Decision::Join);
    assert_eq!(decision(made_at + 1), Decision::Refuse(Refusal::Outlived));
}

#[test]
fn a_stuck_history_keeps_a_later_term_even_from_an_established_recovery() {
    let ours = original();
    let stuck = |last| Survey { is_stuck: true, ..survey(&ours, &[at(3, 50), last]) };
    assert_eq!(decide(&stuck(at(3, 90)), "n1", &recovery()), Decision::Join);
    assert_eq!(decide(&stuck(at(4, 51)), "n1", &recovery()), Decision::Refuse(Refusal::HoldsMore));
    assert_eq!(
        decide(&stuck(at(4, 51)), "n1", &established()),
        Decision::Refuse(Refusal::HoldsMore)
    );
}

#[test]
fn a_high_position_in_another_era_covers_nothing() {
    let ours = original();
    let mut twice = recovery_of(at(ERA_1 + 1, 1 << 50), DiskId(101));
    twice.epoch.parent = Some(RECOVERED_DISK);
    let ahead = survey(&ours, &[at(3, 90)]);
    assert_eq!(decide(&ahead, "n1", &twice), Decision::Refuse(Refusal::CanGoOn));
    let stuck = Survey { is_stuck: true, ..ahead };
    assert_eq!(decide(&stuck, "n1", &twice), Decision::Refuse(Refusal::HoldsMore));

    let parent = established();
    assert_eq!(decide(&survey(&parent, &[at(ERA_1 + 1, 1 << 50)]), "n1", &twice), Decision::Join);
}

#[test]
fn a_recovery_gives_way_to_a_fuller_one_only_until_it_has_taken_writes() {
    let (ours, fuller) = (recovery(), recovery_of(at(3, 60), DiskId(101)));
    let mut rival = survey(&ours, &[at(ERA_1 + 1, 1 << 50)]);
    assert_eq!(decide(&rival, "n1", &fuller), Decision::Join);
    let emptier = recovery_of(at(3, 40), DiskId(101));
    assert_eq!(decide(&rival, "n1", &emptier), Decision::Refuse(Refusal::HoldsMore));
    rival.stakes[0].epoch_took_writes = true;
    assert_eq!(decide(&rival, "n1", &fuller), Decision::Refuse(Refusal::CanGoOn));
}

#[test]
fn an_empty_disk_listens_before_it_helps_a_recovery_to_a_majority() {
    assert!(!empty_disk_may_join(&recovery(), false, false));
    assert!(empty_disk_may_join(&recovery(), true, false));
    assert!(empty_disk_may_join(&recovery(), false, true));
    assert!(empty_disk_may_join(&established(), false, false));
}

#[test]
fn a_node_that_joined_a_recovery_returns_to_a_working_cluster_unless_the_recovery_took_writes() {
    let (ours, joiner) = (recovery(), DiskId(2));
    let mut joined = survey(&ours, &[at(ERA_1 + 1, 1 << 50); 2]);
    let working = Stake { has_leader: true, ..Stake::default() };
    assert!(should_return(&joined, joiner, "n2", working));
    assert!(!should_return(&joined, joiner, "n2", Stake::default()));
    assert!(!should_return(&joined, joiner, "n9", working));
    assert!(!should_return(&joined, RECOVERED_DISK, "n2", working));
    joined.stakes[0].epoch_took_writes = true;
    assert!(!should_return(&joined, joiner, "n2", working));
}
