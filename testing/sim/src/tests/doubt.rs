//! Scenarios for the rules of doubt and of creating a cluster. Each keeps every promise with the
//! correct code, and breaks one with the mutant of its rule.

use tidemark_log::Mode::{Relaxed, Strict};
use tidemark_mutant::Mutant;

use super::scenario::{A_WHILE, LONG, Scenario, breaks, ends_in, heals};

use crate::agenda::TICK;
use crate::clients::RequestKind;
use crate::coverage::CoverageMark;
use crate::disks::{Damage, DiskFault};
use crate::faults::{Fault, Stop};
use crate::latency::LatencyProfile;
use crate::plan::Plan;
use crate::recovery::adopt;

use crate::violation::{Checked, Promise, require};
use crate::world::World;

/// Requires that the scenario heals, and that the mutant makes it break the promise.
pub fn catches(mutant: Mutant, promise: Promise, plan: &Plan, scenario: Scenario) {
    heals(plan, scenario);
    breaks(promise, mutant, plan, scenario);
}

/// Like [`catches`], for a mutant that the meetings would hide. The scenario must heal both with and without them.
pub fn catches_without_meetings(mutant: Mutant, promise: Promise, plan: &Plan, scenario: Scenario) {
    heals(plan, scenario);
    tidemark_mutant::beside(Mutant::KeepNoMeetings, || catches(mutant, promise, plan, scenario));
}

/// Like [`catches`], for a mutant that the news of starts would hide. The scenario must heal both with and without that.
pub fn catches_in_old_protocol(mutant: Mutant, promise: Promise, plan: &Plan, scenario: Scenario) {
    heals(plan, scenario);
    catches(mutant, promise, &Plan { has_old_protocol: true, ..plan.clone() }, scenario);
}

/// Like [`catches`], for a mutant that shows only if a crash makes a node forget its latest commits.
pub fn catches_if_commits_are_forgotten(
    mutant: Mutant,
    promise: Promise,
    plan: &Plan,
    scenario: Scenario,
) {
    heals(plan, scenario);
    catches(mutant, promise, &Plan { marks_commits: false, ..plan.clone() }, scenario);
}

/// A relaxed cluster that syncs only when a rule makes it.
pub fn lazy(initial_members: usize) -> Plan {
    let latency = LatencyProfile { unsynced_max: 5 * A_WHILE, ..LatencyProfile::HEALTHY };
    Plan { latency, ..Plan::plain(Relaxed, initial_members) }
}

/// The leader's heartbeats name a commit index that the follower no longer has.
#[test]
pub fn a_follower_that_lost_its_tail_catches_up_in_an_idle_cluster() {
    catches(Mutant::NoRewind, Promise::Liveness, &Plan::plain(Strict, 3), |world| {
        let [leader, follower, _] = world.leader_first();
        world.write(leader, 3)?;
        world.damage_last_write(&[follower], Stop::Kill)
    });
}

/// Random runs seldom lose a write through this mutant, so the scenario checks the rule itself.
#[test]
pub fn a_doubt_lasts_until_the_entries_that_end_it_are_durable() {
    catches(Mutant::EndDoubtBeforeDurable, Promise::Durability, &Plan::plain(Strict, 3), |world| {
        let [leader, follower, _] = world.leader_first();
        world.write(leader, 3)?;
        world.damage_last_write(&[follower], Stop::Kill)?;
        world.hang_syncs(&[follower], LONG)?;
        world.until("it has the entries again", |it| it.last(follower) == it.last(leader))?;
        world.run_for(A_WHILE)?;
        let is_in_doubt = world.node(follower).identity().doubt.ack_mark().is_some();
        require!(is_in_doubt, Durability, "its doubt ended while its fsync hung");
        Ok(())
    });
}

#[test]
pub fn a_log_that_lost_its_marks_may_have_acknowledged_more_than_those_that_are_left() {
    let plan = Plan { segment_size: 64 << 10, ..Plan::plain(Strict, 3) };
    catches(Mutant::TrustStaleMark, Promise::Durability, &plan, |world| {
        let [leader, forgetful, behind] = world.leader_first();
        world.write(leader, 3)?;
        world.catch_up()?;
        // The last write is the only one that `behind` lacks, and its mark goes with the segment.
        world.isolate(&[behind]);
        world.write(leader, 1)?;
        world.isolate_only(&[leader]);
        world.restart(&[forgetful], Stop::PowerLoss, &[DiskFault::Tail(Damage::Deleted, 1)])?;
        // Otherwise the reboot alone would make the two wait.
        adopt(world, forgetful)?;
        world.run_for(A_WHILE)
    });
}

#[test]
pub fn a_relaxed_cluster_that_lost_synced_entries_waits_for_the_operator() {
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
pub fn voids_cover_every_lost_index_however_slow_the_fsyncs_were() {
    catches(Mutant::NoAckWindow, Promise::Voids, &lazy(3), |world| {
        let [leader, ..] = world.leader_first::<3>();
        world.hang_syncs(&[0, 1, 2], 3 * world.plan.window * TICK + A_WHILE / 4)?;
        for _ in 0..3 * world.plan.window {
            world.request(leader, RequestKind::Put);
            world.run_for(TICK)?;
        }

        world.restart(&[0, 1, 2], Stop::PowerLoss, &[])
    });
}

/// The other four are a quorum even after a reboot, so only this rule makes them wait.
#[test]
pub fn a_relaxed_election_waits_for_the_silent_voter_that_kept_its_power() {
    catches(Mutant::SilenceIsGone, Promise::Durability, &lazy(5), |world| {
        let [holder, others @ ..] = world.leader_first::<5>();
        world.write(holder, 3)?;
        world.isolate(&[holder]);
        world.restart(&others, Stop::PowerLoss, &[])?;
        world.run_for(A_WHILE)
    });
}

/// Had `second` and `third` not synced the first entry of their term, `first` would win the last
/// election with a log that is longer, and in which other writes have the indexes of theirs.
#[test]
pub fn a_leader_from_before_a_lost_term_cannot_give_its_indexes_to_other_writes() {
    catches(Mutant::NoSyncBarrier, Promise::Voids, &lazy(3), |world| {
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
pub fn a_learner_that_applied_lost_writes_starts_afresh() {
    catches(Mutant::KeepDiverged, Promise::Liveness, &lazy(3), |world| {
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
pub fn two_empty_disks_of_three_create_no_second_cluster() {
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

/// Grows a cluster of one to three, and restarts its initial member on an empty disk.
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
fn a_sole_initial_member_on_an_empty_disk_waits_for_the_cluster_that_it_cannot_hear() {
    catches(Mutant::InitUnasked, Promise::OneLeader, &Plan::plain(Strict, 1), |world| {
        replace_the_disk_of_a_sole_founder(world)?;
        world.isolate(&[0]);
        world.run_for(A_WHILE)
    });
}

#[test]
pub fn a_sole_initial_member_on_an_empty_disk_refuses_an_init_that_comes_as_it_starts() {
    catches(Mutant::InitWithoutListening, Promise::OneLeader, &Plan::plain(Strict, 1), |world| {
        replace_the_disk_of_a_sole_founder(world)?;
        world.init_through(0)
    });
}

#[test]
fn a_cluster_whose_disks_all_failed_to_mount_serves_its_ledger_once_they_are_back() {
    for initial_members in [1, 3, 5] {
        catches(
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
