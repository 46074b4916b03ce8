//! A machine's record and the archive know of commits that rolled-back disks have forgotten. So may a node's own state.

use tidemark_disk::Restore;
use tidemark_log::Mode::{self, Relaxed, Strict};
use tidemark_mutant::Mutant;
use tidemark_replica::{CommitSource, Waiting};

use super::doubt::catches;
use super::moves::vouch;
use super::recovery::repeat_until_voters;
use super::scenario::{A_WHILE, Scenario, breaks, ends_in, heals};
use crate::agenda::{SECOND, TICK};
use crate::checks::votes::VoteChecker;
use crate::coverage::CoverageMark;
use crate::disks::DiskFault;
use crate::faults::{Fault, STANDSTILL, Stop};
use crate::plan::Plan;
use crate::violation::{Checked, Promise, require};
use crate::world::World;

fn with(source: CommitSource, mode: Mode, members: usize) -> Plan {
    let has_archive = source == CommitSource::Archive;
    Plan { has_archive, records_commits: !has_archive, ..Plan::plain(mode, members) }
}

fn require_wait(world: &World, machine: usize) -> Checked {
    let waiting = world.node(machine).waiting();
    let says_why = matches!(waiting, Some(Waiting::BehindCommit(_)));
    require!(says_why, Liveness, "n{machine} does not name the commit: {waiting:?}");
    Ok(())
}

/// Two of the three holders of a write boot on snapshots, and then restart. The third comes back last.
fn two_disks_go_back(world: &mut World) -> Checked {
    let [leader, first, second, behind @ ..] = world.come_to_rest::<5>()?;
    world.isolate(&behind);
    world.back_up(&[first, second])?;
    world.write(leader, 3)?;
    world.run_for(2 * A_WHILE)?;
    world.restart(&[leader], Stop::Clean, &[])?;
    world.isolate(&[leader]);
    world.isolate(&[first]);
    world.run_for(2 * TICK)?;
    world.roll_back_unspared(&[first, second])?;
    world.isolate_only(&[leader]);
    world.run_for(2 * A_WHILE)?;
    world.restart(&[first, second], Stop::Kill, &[])?;
    world.run_for(2 * A_WHILE)?;
    require_wait(world, first)?;
    // The third holder exposes both.
    for machine in [first, second] {
        world.disks[machine].mark_damaged();
    }
    Ok(())
}

#[test]
pub fn two_rolled_back_disks_elect_no_leader_without_a_commit_that_is_known_outside() {
    for source in [CommitSource::Machine, CommitSource::Archive] {
        let plan = with(source, Strict, 5);
        catches(Mutant::IgnoreKnownCommit, Promise::Durability, &plan, two_disks_go_back);
    }
}

/// The operator gives the write up, and is not asked again at the next reboot.
fn a_sole_voter_goes_back(world: &mut World) -> Checked {
    world.come_to_rest::<1>()?;
    world.run_for(A_WHILE)?;
    go_back_and_vouch(world)?;
    world.run_for(A_WHILE)?;
    world.restart(&[0], Stop::PowerLoss, &[])?;
    world.await_service(0)
}

fn go_back_and_vouch(world: &mut World) -> Checked {
    world.back_up(&[0])?;
    let kept = world.history.last_committed();
    world.write(0, 20)?;
    world.run_for(A_WHILE)?;
    world.restart(&[0], Stop::Clean, &[])?;
    world.roll_back_unspared(&[0])?;
    world.run_for(2 * A_WHILE)?;
    require_wait(world, 0)?;

    world.history.forget_after(kept);
    world.calls.forget_revisions();
    world.votes = VoteChecker::default();
    vouch(world, 0)?;
    world.await_service(0)
}

#[test]
pub fn a_rolled_back_sole_voter_waits_until_the_operator_gives_the_writes_up() {
    heals(&with(CommitSource::Machine, Strict, 1), a_sole_voter_goes_back);
    heals(&with(CommitSource::Machine, Relaxed, 1), a_sole_voter_goes_back);
    let mut slow = with(CommitSource::Archive, Strict, 1);
    slow.archive_delay = SECOND;
    heals(&slow, a_sole_voter_goes_back);
    breaks(Promise::Durability, Mutant::ElectBeforeArchiveAnswers, &slow, a_sole_voter_goes_back);
}

#[test]
fn a_sole_voter_that_awaits_a_removed_member_names_the_commit_before_it_advises_a_vouch() {
    heals(&with(CommitSource::Machine, Strict, 2), |world| {
        repeat_until_voters(world, Fault::Remove { machine: 1 }, 1)?;
        world.switch_off(&[1])?;
        world.run_for(A_WHILE)?;
        go_back_and_vouch(world)
    });
}

#[test]
fn an_archive_that_does_not_answer_delays_an_election_by_two_seconds() {
    fn elects_in_time(world: &mut World) -> Checked {
        world.run_for(2 * SECOND - 4 * TICK)?;
        require!(world.leader().is_none(), Liveness, "nobody has waited for the archive");
        world.run_for(SECOND)?;
        require!(world.leader().is_some(), Liveness, "the archive holds the election up");
        Ok(())
    }
    let plan = Plan { archive_delay: 3600 * SECOND, ..with(CommitSource::Archive, Strict, 3) };
    let after_reboot: Scenario = |world| {
        world.restart(&[0, 1, 2], Stop::PowerLoss, &[])?;
        elects_in_time(world)
    };
    let after_standstill: Scenario = |world| {
        let lasts = STANDSTILL + TICK;
        (0..3).try_for_each(|machine| world.inject(Fault::Pause { machine, lasts }))?;
        world.run_for(lasts)?;
        elects_in_time(world)
    };
    heals(&plan, after_reboot);
    heals(&plan, after_standstill);
}

#[test]
pub fn a_sole_voter_whose_log_ends_before_its_state_does_not_lead() {
    let scenario: Scenario = |world| {
        let all: Vec<usize> = (0..world.plan.initial_members).collect();
        world.run_for(A_WHILE)?;
        world.back_up(&all)?;
        world.write(0, 3)?;
        world.restart(&all, Stop::Clean, &[])?;
        world.await_service(0)?;
        world.switch_off(&all)?;
        world.run_for(2 * TICK)?;
        let old_log = DiskFault::OldCopy { log: Some(Restore::InPlace), state: false };
        world.restart(&all, Stop::PowerLoss, &[old_log])?;
        for &machine in &all {
            world.disks[machine].end_rollback();
        }
        world.run_for(2 * A_WHILE)
    };
    let plan = Plan::plain(Strict, 1);
    ends_in(CoverageMark::AwaitsOperator, &plan, scenario);
    breaks(Promise::OneLeader, Mutant::TrustLogBehindState, &plan, scenario);
}
