//! Leases end neither early nor much too late, whatever happens to leaders, clocks and the load.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_core::{Failure, Limits, Operation, Reply};
use tidemark_etcd::pb::{LeaseGrantRequest, LeaseTimeToLiveRequest, LeaseTimeToLiveResponse};
use tidemark_kv::lease::Renew;
use tidemark_kv::{Command, Request};
use tidemark_log::Mode::{self, Relaxed, Strict};
use tidemark_mutant::Mutant;

use super::scenario::{Scenario, breaks, heals};
use super::seeds::threads;
use crate::agenda::{SECOND, TICK};
use crate::checks::leases::leases;
use crate::clients::{CallId, RequestKind};
use crate::faults::{Fault, Stop};
use crate::network::Uplink;
use crate::plan::{FIRST_LEASING_SEED, Plan};
use crate::soak::Soak;
use crate::violation::{Checked, Promise, Violation, require};
use crate::world::World;

const ID: i64 = -1;

fn plan(mode: Mode, members: usize) -> Plan {
    Plan { has_leases: true, ..Plan::plain(mode, members) }
}

fn run(world: &mut World, machine: usize, command: Command) -> Checked {
    let call = world.call(machine, Operation::Kv(Arc::new(Request::Command(command))));
    let answer = world.answer_to(call)?;
    require!(answer.is_ok(), Liveness, "a call for a lease failed: {answer:?}");
    Ok(())
}

fn grant(world: &mut World, machine: usize, ttl: i64) -> Checked {
    run(world, machine, Command::Grant(LeaseGrantRequest { id: ID, ttl }))
}

fn renew(world: &mut World, machine: usize) -> Checked {
    run(world, machine, Command::Renew(Renew { ids: vec![ID] }))
}

fn has_ended(world: &World) -> bool {
    leases(&world.history.record(world.history.last_committed()).unwrap().state).is_empty()
}

fn flood(world: &mut World, machine: usize) -> Vec<CallId> {
    (0..40).map(|_| world.request(machine, RequestKind::Put)).collect()
}

fn random_failures(mutant: Option<Mutant>) -> BTreeMap<u64, Violation> {
    Soak::run(FIRST_LEASING_SEED..FIRST_LEASING_SEED + 600, mutant, threads(), 1, |_| {}).failures
}

#[test]
fn random_runs_with_leases_keep_every_promise() {
    let failures = random_failures(None);
    assert!(failures.is_empty(), "replay with `tidemark-sim --seed`: {failures:#?}");
}

pub(super) fn random_runs_notice(mutant: Mutant) -> bool {
    random_failures(Some(mutant)).values().any(|it| it.promise == Promise::Leases)
}

/// Both puts are prepared against a slot without a lease.
#[test]
pub fn a_hold_that_is_confirmed_at_once_outlives_its_lease() {
    let scenario: Scenario = |world| {
        let [leader, _, _] = world.leader_first();
        grant(world, leader, 2)?;
        world.run_for(4 * TICK)?;
        world.inject(Fault::Pause { machine: leader, lasts: TICK / 2 })?;
        for call in
            [RequestKind::Hold(ID), RequestKind::BlindPut].map(|it| world.request(leader, it))
        {
            let answer = world.answer_to(call)?;
            require!(answer.is_ok(), Liveness, "call {call} failed: {answer:?}");
        }
        world.until("the lease ends", has_ended)
    };
    let plan = Plan { keys: 1, ..plan(Strict, 3) };
    heals(&plan, scenario);
    breaks(Promise::Leases, Mutant::FollowLeasedRow, &plan, scenario);
}

#[test]
fn a_lease_ends_within_half_a_second_of_its_ttl() {
    heals(&plan(Strict, 3), |world| {
        grant(world, 0, 2)?;
        world.run_for(SECOND)?;
        renew(world, 1)?;
        world.run_for(2 * SECOND + SECOND / 2)?;
        require!(has_ended(world), Leases, "the lease is late");
        Ok(())
    });
}

#[test]
pub fn a_lease_ends_although_there_is_an_election_every_second() {
    let scenario: Scenario = |world| {
        grant(world, 0, 3)?;
        for _ in 0..5 {
            let [_, machine, _] = world.leader_first();
            world.inject(Fault::MoveLeader { machine })?;
            world.run_for(SECOND)?;
            require!(world.leader() == Some(machine), Liveness, "the leader has not moved");
        }
        require!(has_ended(world), Leases, "the elections keep the lease alive");
        Ok(())
    };
    heals(&plan(Strict, 3), scenario);
    breaks(Promise::Leases, Mutant::RestartLeasesAtElection, &plan(Strict, 3), scenario);
}

/// A member that restarts has the configured timeouts again, while the others' are still doubled.
#[test]
fn a_lease_keeps_its_ttl_while_only_some_members_have_doubled_their_timeouts() {
    heals(&plan(Strict, 3), |world| {
        let far = Uplink { delay: 7 * TICK, bytes_per_tick: None };
        (0..3).for_each(|machine| world.network.set_uplink(machine, far));
        world.restart(&[0, 1, 2], Stop::Kill, &[])?;
        world.run_for(20 * SECOND)?;
        grant(world, 0, 6)?;
        world.run_for(2 * SECOND)?;
        renew(world, 1)?;
        let restarted = world.rng.usize(..3);
        world.restart(&[restarted], Stop::Kill, &[])?;
        world.run_for(5 * SECOND)?;
        require!(!has_ended(world), Leases, "the lease has ended early");
        world.until("the lease ends", has_ended)?;
        (0..3).for_each(|machine| world.network.set_uplink(machine, Uplink::default()));
        Ok(())
    });
}

#[test]
fn a_lease_outlasts_a_time_in_which_nobody_could_renew_it() {
    heals(&plan(Strict, 3), |world| {
        grant(world, 0, 4)?;
        world.hang_syncs(&[0, 1, 2], 8 * SECOND)?;
        world.run_for(8 * SECOND)?;
        world.write(0, 1)?;
        world.run_for(SECOND / 2)?;
        require!(!has_ended(world), Leases, "the lease ran out while the disks hung");
        renew(world, 1)
    });
}

/// The hang outlasts many calls, so the leader proposes many advances of the clock.
#[test]
pub fn a_lease_loses_under_two_seconds_however_long_nothing_commits() {
    let scenario: Scenario = |world| {
        grant(world, 0, 4)?;
        world.run_for(SECOND / 2)?;
        world.hang_syncs(&[0], 40 * SECOND)?;
        world.run_for(40 * SECOND)?;
        world.write(0, 1)?;
        world.run_for(SECOND + SECOND / 2)?;
        require!(!has_ended(world), Leases, "the lease's time ran while the disk hung");
        world.run_for(2 * SECOND)?;
        require!(has_ended(world), Liveness, "the lease's time has not gone on");
        Ok(())
    };
    heals(&plan(Strict, 1), scenario);
    breaks(Promise::Leases, Mutant::CountTimeWithoutCommits, &plan(Strict, 1), scenario);
}

#[test]
pub fn a_clock_that_jumps_ahead_ends_no_lease_early() {
    let scenario: Scenario = |world| {
        grant(world, 0, 3)?;
        for jump in [3600 * SECOND, SECOND, SECOND / 5, SECOND / 3] {
            world.run_for(SECOND / 2)?;
            world.machines[0].gained_time += jump;
        }
        Ok(())
    };
    heals(&plan(Strict, 1), scenario);
    breaks(Promise::Leases, Mutant::CountClockJumps, &plan(Strict, 1), scenario);
}

#[test]
pub fn a_renewal_that_a_power_cut_has_lost_is_still_honoured() {
    let scenario: Scenario = |world| {
        grant(world, 0, 3)?;
        world.run_for(2 * SECOND + SECOND / 2)?;
        world.hang_syncs(&[0, 1, 2], 4 * TICK)?;
        renew(world, 0)?;
        world.restart(&[0, 1, 2], Stop::PowerLoss, &[])?;
        world.until("the lease ends", has_ended)
    };
    let plan = Plan { segment_size: 32 << 10, ..plan(Relaxed, 3) };
    heals(&plan, scenario);
    breaks(Promise::Leases, Mutant::KeepDeadlinesAfterLoss, &plan, scenario);
}

/// The questions wait for a leader, and so are answered before that first advances the clock.
#[test]
fn the_first_answer_after_a_loss_shows_that_the_lease_has_restarted() {
    heals(&Plan { segment_size: 32 << 10, ..plan(Relaxed, 3) }, |world| {
        grant(world, 0, 6)?;
        world.run_for(4 * SECOND)?;
        world.hang_syncs(&[0, 1, 2], 4 * TICK)?;
        renew(world, 0)?;
        world.restart(&[0, 1, 2], Stop::PowerLoss, &[])?;
        let ask = Command::TimeToLive(LeaseTimeToLiveRequest { id: ID, keys: false });
        let (ask, machine) = (Arc::new(Request::Command(ask)), world.rng.usize(..3));
        let mut ttl = None;
        for _ in 0..100 {
            let call = world.call(machine, Operation::Kv(Arc::clone(&ask)));
            if let Ok(Reply::Encoded(reply, _)) = world.answer_to(call)? {
                ttl = reply.decode_body::<LeaseTimeToLiveResponse>().map(|it| it.ttl);
                break;
            }
            world.run_for(TICK)?;
        }
        require!(ttl >= Some(4), Leases, "a restarted lease of 6 s shows {ttl:?}");
        world.until("the lease ends", has_ended)
    });
}

#[test]
pub fn a_lease_is_renewed_while_other_writes_are_refused() {
    let scenario: Scenario = |world| {
        grant(world, 0, 2)?;
        for machine in 0..3 {
            let puts = flood(world, machine);
            renew(world, machine)?;
            world.run_for(10 * TICK)?;
            let is_refused =
                |it: &CallId| matches!(world.calls[*it].answer, Some(Err(Failure::Overloaded)));
            require!(puts.iter().any(is_refused), Bounds, "n{machine} was not overloaded");
        }
        Ok(())
    };
    let full_queue = Plan::limits(1, 64);
    let full_node = Limits { open_bytes_max: 16 << 10, ..Plan::limits(64, 64) };
    for limits in [full_queue, full_node] {
        let plan = Plan { limits, ..plan(Strict, 3) };
        heals(&plan, scenario);
        breaks(Promise::Liveness, Mutant::RenewalsWaitTheirTurn, &plan, scenario);
    }
}

#[test]
pub fn a_lease_whose_expiry_was_refused_ends_later() {
    let scenario: Scenario = |world| {
        let [leader, follower, other] = world.leader_first();
        grant(world, leader, 2)?;
        world.run_for(2 * SECOND)?;
        for machine in [follower, other] {
            world.inject(Fault::Distant { machine, delay: TICK })?;
        }
        for _ in 0..200 {
            world.request(leader, RequestKind::Put);
            world.run_for(TICK / 10)?;
        }
        world.until("the lease ends", has_ended)
    };
    let plan = Plan { limits: Plan::limits(1, 64), ..plan(Strict, 3) };
    heals(&plan, scenario);
    breaks(Promise::Liveness, Mutant::SweepPastFailure, &plan, scenario);
}
