//! Taking out any one rule breaks a promise. Random seeds show that for most. Where they need
//! thousands of runs, a story does, which keeps every promise as long as the rule stays.

use tidemark_log::Mode::{Relaxed, Strict};
use tidemark_mutant::Mutant;

use super::scenario::{A_WHILE, Scenario, breaks, ends_in, heals};
use super::seeds::threads;
use crate::agenda::TICK;
use crate::clients::RequestKind;
use crate::coverage::CoverageMark;
use crate::disks::{Damage, DiskFault};
use crate::faults::{Fault, Stop};
use crate::latency::LatencyProfile;
use crate::plan::Plan;
use crate::soak::Soak;
use crate::violation::{Checked, Promise};
use crate::world::World;

const CAUGHT_BY_SCENARIO: [Mutant; 15] = [
    Mutant::IgnoreStall,
    Mutant::EarlyCommitByMajority,
    Mutant::EarlyCommitPastMembership,
    Mutant::ForgetIntent,
    Mutant::IgnoreEarlyCommit,
    Mutant::AwaitTornWrite,
    Mutant::NoRewind,
    Mutant::TrustStaleMark,
    Mutant::IgnoreMarksAbove,
    Mutant::NoAckWindow,
    Mutant::NoSyncBarrier,
    Mutant::KeepDiverged,
    Mutant::InitWithMajority,
    Mutant::IgnoreSupersededMembership,
    Mutant::InitWithoutListening,
];

/// The log makes a save durable only with every entry before it, so the end of a doubt can never
/// outlast its target, nor be voted on sooner. The clause is for a log that does not.
const REDUNDANT: Mutant = Mutant::EndDoubtBeforeDurable;

#[test]
#[cfg_attr(not(feature = "mutants"), ignore = "needs --features mutants")]
fn random_runs_notice_the_absence_of_every_other_rule() {
    let by_seed = Mutant::ALL
        .iter()
        .copied()
        .filter(|it| !CAUGHT_BY_SCENARIO.contains(it) && *it != REDUNDANT);
    for mutant in by_seed {
        let soak = Soak::run(0..10_000, Some(mutant), threads(), 1, |_| {});
        assert!(!soak.failures.is_empty(), "nothing noticed {mutant:?}");
    }
}

pub fn needs(mutant: Mutant, promise: Promise, plan: &Plan, scenario: Scenario) {
    heals(plan, scenario);
    breaks(promise, mutant, plan, scenario);
}

/// A relaxed cluster that flushes only when a rule makes it.
pub fn lazy(initial_members: usize) -> Plan {
    let latency = LatencyProfile { unsynced_max: 5 * A_WHILE, ..LatencyProfile::HEALTHY };
    Plan { latency, ..Plan::plain(Relaxed, initial_members) }
}

/// Trap 2 as well: the leader's heartbeats name a commit index that the follower no longer has.
#[test]
fn a_follower_that_lost_its_tail_catches_up_in_an_idle_cluster() {
    needs(Mutant::NoRewind, Promise::Liveness, &Plan::plain(Strict, 3), |world| {
        let [leader, follower, _] = world.leader_first();
        world.write(leader, 3)?;
        world.damage_last_write(&[follower], Stop::Kill)
    });
}

#[test]
fn a_log_that_lost_its_marks_may_have_acknowledged_more_than_those_that_are_left() {
    let plan = Plan { segment_size: 64 << 10, ..Plan::plain(Strict, 3) };
    needs(Mutant::TrustStaleMark, Promise::Durability, &plan, |world| {
        let [leader, forgetful, behind] = world.leader_first();
        world.write(leader, 3)?;
        world.catch_up()?;
        // The last write is the only one that `behind` lacks, and its mark goes with the segment.
        world.isolate(&[behind]);
        world.write(leader, 1)?;
        world.isolate_only(&[leader]);
        world.restart(&[forgetful], Stop::PowerLoss, &[DiskFault::Tail(Damage::Deleted, 1)])?;
        world.run_for(A_WHILE)
    });
}

#[test]
fn a_relaxed_cluster_that_lost_flushed_entries_waits_for_the_operator() {
    let scenario: Scenario = |world| {
        let [leader, ..] = world.leader_first::<3>();
        world.write(leader, 3)?;
        world.damage_last_write(&[0, 1, 2], Stop::PowerLoss)?;
        world.run_for(A_WHILE)
    };
    let plan = Plan::plain(Relaxed, 3);
    ends_in(CoverageMark::AwaitsOperator, &plan, scenario);
    breaks(Promise::Durability, Mutant::IgnoreMarksAbove, &plan, scenario);
}

#[test]
fn voids_cover_every_lost_index_however_slow_the_flushes_were() {
    needs(Mutant::NoAckWindow, Promise::Voids, &lazy(3), |world| {
        let [leader, ..] = world.leader_first::<3>();
        world.hang_syncs(&[0, 1, 2], 3 * world.plan.window * TICK + A_WHILE / 4)?;
        for _ in 0..3 * world.plan.window {
            world.request(leader, RequestKind::Put);
            world.run_for(TICK)?;
        }

        world.restart(&[0, 1, 2], Stop::PowerLoss, &[])
    });
}

/// Had `second` and `third` not flushed the first entry of their term, `first` would win the last
/// election with a log that is longer, and in which other writes have the indexes of theirs.
#[test]
fn a_leader_from_before_a_lost_term_cannot_give_its_indexes_to_other_writes() {
    needs(Mutant::NoSyncBarrier, Promise::Voids, &lazy(3), |world| {
        let [first, second, third] = world.leader_first();
        world.isolate(&[first]);
        for _ in 0..6 {
            world.request(first, RequestKind::Put);
        }
        world.until("another leads", |it| it.leader().is_some_and(|it| it != first))?;
        let leader = world.leader().expect("awaited");
        world.write(leader, 1)?;
        world.isolate_only(&[]);
        world.restart(&[first, second, third], Stop::PowerLoss, &[])
    });
}

#[test]
fn a_learner_that_applied_lost_writes_starts_afresh() {
    needs(Mutant::KeepDiverged, Promise::Liveness, &lazy(3), |world| {
        world.add_learner()?;
        let [leader, ..] = world.leader_first::<3>();
        world.hang_syncs(&[0, 1, 2], 10 * TICK)?;
        world.write(leader, 2)?;
        world.catch_up()?;
        world.restart(&[0, 1, 2], Stop::PowerLoss, &[])?;
        world.run_for(A_WHILE)
    });
}

#[test]
fn two_empty_disks_of_three_found_no_second_cluster() {
    let scenario: Scenario = |world| {
        world.write(0, 1)?;
        world.isolate(&[2]);
        world.restart(&[0, 1], Stop::Kill, &[DiskFault::Emptied])?;
        world.init_through(0)
    };
    let plan = Plan::plain(Strict, 3);
    ends_in(CoverageMark::AwaitsOperator, &plan, scenario);
    breaks(Promise::OneLeader, Mutant::InitWithMajority, &plan, scenario);
}

/// Grows a cluster of one to three, and restarts its founder on an empty disk.
fn replace_the_disk_of_a_sole_founder(world: &mut World) -> Checked {
    for machine in [1, 2] {
        world.inject(Fault::Add { machine, learner: false })?;
        world.until("it votes", |it| {
            it.history.membership().is_some_and(|it| it.voters().count() > machine)
        })?;
        world.catch_up()?;
    }
    world.write(0, 1)?;
    world.catch_up()?;
    world.restart(&[0], Stop::Kill, &[DiskFault::Emptied])
}

#[test]
fn a_sole_founder_on_an_empty_disk_waits_for_the_cluster_that_it_cannot_hear() {
    needs(Mutant::InitUnasked, Promise::OneLeader, &Plan::plain(Strict, 1), |world| {
        replace_the_disk_of_a_sole_founder(world)?;
        world.isolate(&[0]);
        world.run_for(A_WHILE)
    });
}

#[test]
fn a_sole_founder_on_an_empty_disk_refuses_an_init_that_comes_as_it_starts() {
    needs(Mutant::InitWithoutListening, Promise::OneLeader, &Plan::plain(Strict, 1), |world| {
        replace_the_disk_of_a_sole_founder(world)?;
        world.init_through(0)
    });
}

#[test]
fn a_cluster_whose_disks_all_failed_to_mount_serves_its_ledger_once_they_are_back() {
    for initial_members in [1, 3, 5] {
        needs(
            Mutant::InitUnasked,
            Promise::OneLeader,
            &Plan::plain(Strict, initial_members),
            |world| {
                let all: Vec<usize> = (0..world.plan.initial_members).collect();
                world.write(0, 3)?;
                world.restart(&all, Stop::PowerLoss, &[DiskFault::Unmounted])?;
                world.run_for(A_WHILE)?;
                world.restart(&all, Stop::Kill, &[DiskFault::Remounted])
            },
        );
    }
}
