//! A leader that cannot keep up refuses writes or slows them down, and does not pile them up.

use tidemark_core::{CALL_TICKS_MAX, Failure, Limits, PeerMessage};
use tidemark_log::Mode::Strict;
use tidemark_mutant::Mutant;

use super::scenario::{A_WHILE, LONG, Scenario, breaks, heals};
use crate::agenda::{TICK, Time};
use crate::clients::{CallId, RequestKind};
use crate::faults::{Fault, Stop};
use crate::plan::Plan;
use crate::violation::{Checked, Promise, require};
use crate::world::World;

fn put_at_once(world: &mut World, machine: usize, count: usize) -> Vec<CallId> {
    (0..count).map(|_| world.request(machine, RequestKind::Put)).collect()
}

/// Runs until these calls have succeeded. Returns the most that `measure` gave after any step.
fn peak_until_served(
    world: &mut World,
    calls: &[CallId],
    measure: impl Fn(&World) -> u64,
) -> Checked<u64> {
    let mut peak = 0;
    for &call in calls {
        while world.calls[call].answer.is_none() {
            world.step()?;
            peak = peak.max(measure(world));
        }
        let answer = world.answer_to(call)?;
        require!(answer.is_ok(), Liveness, "a write failed: {answer:?}");
    }
    Ok(peak)
}

#[test]
pub fn a_leader_whose_queue_is_full_refuses_writes_at_once() {
    let scenario: Scenario = |world| {
        let [leader, follower, other] = world.leader_first();
        let held_max = world.plan.limits.queue_max + world.plan.limits.window_max;
        world.hang_syncs(&[follower, other], 8 * TICK)?;
        world.inject(Fault::HungStateDisk { machine: leader, lasts: 8 * TICK })?;
        let calls = [leader, follower].map(|at| put_at_once(world, at, held_max)).concat();
        world.run_for(2 * TICK)?;
        let is_refused =
            |call: &CallId| matches!(world.calls[*call].answer, Some(Err(Failure::Overloaded)));
        let held: Vec<CallId> = calls.into_iter().filter(|call| !is_refused(call)).collect();
        require!(held.len() <= held_max, Bounds, "the leader holds {} writes", held.len());
        peak_until_served(world, &held, |_| 0).map(drop)
    };
    let plan = Plan { limits: Plan::limits(8, 64), ..Plan::plain(Strict, 3) };
    heals(&plan, scenario);
    heals(&Plan { costly_every: Some(1), ..plan.clone() }, scenario);
    breaks(Promise::Bounds, Mutant::UnboundedQueue, &plan, scenario);
}

#[test]
pub fn a_connection_has_no_more_writes_under_way_than_its_share() {
    let scenario: Scenario = |world| {
        let [leader, ..] = world.leader_first::<3>();
        world.run_for(A_WHILE)?;
        let calls = put_at_once(world, leader, 32);
        let peak = peak_until_served(world, &calls, |world| {
            let progress = world.node(leader).progress();
            progress.last.0 - progress.committed.0
        })?;
        require!(peak <= 4, Bounds, "{peak} writes of one connection went at once");
        Ok(())
    };
    let plan = Plan::plain(Strict, 3);
    let plan = Plan { connections: 1, limits: Limits { share_units: 4, ..plan.limits }, ..plan };
    heals(&plan, scenario);
    breaks(Promise::Bounds, Mutant::UnboundedShare, &plan, scenario);
}

#[test]
pub fn writes_go_one_at_a_time_while_compaction_is_far_behind() {
    let scenario: Scenario = |world| {
        let [leader, ..] = world.leader_first::<3>();
        let uncommitted = |world: &World| {
            let progress = world.node(leader).progress();
            progress.last.0 - progress.committed.0
        };
        let peak_at = |world: &mut World, percent| {
            world.inject(Fault::CompactionBehind { machine: leader, percent })?;
            let calls = put_at_once(world, leader, 16);
            peak_until_served(world, &calls, uncommitted)
        };
        world.run_for(A_WHILE)?;
        let peak = peak_at(world, 100)?;
        require!(peak == 1, Bounds, "{peak} writes went at once although compaction is behind");
        require!(peak_at(world, 0)? > 1, Liveness, "writes stay slow after compaction caught up");
        Ok(())
    };
    let plan = Plan::plain(Strict, 3);
    heals(&plan, scenario);
    breaks(Promise::Bounds, Mutant::IgnoreCompactionPressure, &plan, scenario);
}

#[test]
fn a_leader_bounds_the_bytes_that_are_not_committed_and_those_that_are_not_applied() {
    let scenario: Scenario = |world| {
        let [leader, follower, other] = world.leader_first();
        let before = world.last(leader).index;
        world.hang_syncs(&[follower, other], LONG)?;
        for _ in 0..8 {
            world.request(leader, RequestKind::Put);
            world.run_for(TICK / 2)?;
        }
        let proposed = world.last(leader).index.0 - before.0;
        require!(proposed == 1, Bounds, "{proposed} writes were proposed");
        Ok(())
    };
    let plan = Plan::plain(Strict, 3);
    heals(&Plan { backlog_bytes_max: 1, ..plan.clone() }, scenario);
    heals(&Plan { limits: Limits { overlay_bytes_max: 1, ..plan.limits }, ..plan }, scenario);
}

/// With a window of two, the calls wait for a commit, for what they saw, and in the queue.
#[test]
fn every_call_is_answered_by_its_deadline_although_nothing_commits() {
    let scenario: Scenario = |world| {
        world.hang_syncs(&[0], LONG)?;
        let mut calls = Vec::new();
        for kind in [RequestKind::Put, RequestKind::Claim].into_iter().chain([RequestKind::Put; 6])
        {
            calls.push(world.request(0, kind));
            world.run_for(TICK / 2)?;
        }
        world.run_for((CALL_TICKS_MAX + 4) * TICK)?;
        calls.retain(|call| world.calls[*call].answer.is_none());
        require!(calls.is_empty(), Liveness, "the calls {calls:?} have outlived their deadline");
        Ok(())
    };
    let plan = Plan { keys: 1, limits: Plan::limits(2, 64), ..Plan::plain(Strict, 1) };
    heals(&plan, scenario);
    heals(&Plan { backlog_bytes_max: 1, ..plan }, scenario);
}

/// Leaves the leader holding a large reply of which the follower gets no part.
pub fn hold_up_large_reply(world: &mut World, leader: usize, follower: usize) -> Checked<CallId> {
    world.write(leader, 30)?;
    world.network.drop_if(|_, _, message| matches!(message, PeerMessage::Part { .. }));
    let call = loop {
        let call = world.request(follower, RequestKind::PutAndList);
        world.run_for(4 * TICK)?;
        if world.calls[call].answer.is_none() {
            break call;
        }
    };
    Ok(call)
}

/// Requires that the memory of such a reply is free within `time` after `release`.
fn expect_reply_dropped(
    world: &mut World,
    time: Time,
    release: fn(&mut World, [usize; 3], CallId),
) -> Checked {
    let machines @ [leader, follower, _] = world.leader_first();
    let memory = world.cluster().process(leader).expect("it runs").core.reply_memory();
    let call = hold_up_large_reply(world, leader, follower)?;
    assert!(!memory.has_room_for(usize::MAX));
    release(world, machines, call);
    world.run_for(time)?;
    require!(memory.has_room_for(usize::MAX), Bounds, "the leader still holds the reply");
    Ok(())
}

#[test]
fn a_large_reply_is_dropped_when_it_is_cancelled_or_its_connection_breaks_or_nobody_fetches_it() {
    let plan = Plan { value_bytes_max: 1500, ..Plan::plain(Strict, 3) };
    let plan = Plan { limits: Limits { reply_bytes_max: 1, ..plan.limits }, ..plan };
    heals(&plan, |world| {
        expect_reply_dropped(world, 4 * TICK, |world, _, call| {
            world.calls[call].cancellation.cancel();
        })
    });
    heals(&plan, |world| {
        expect_reply_dropped(world, TICK, |world, [leader, follower, _], _| {
            world.break_connection(leader, follower);
        })
    });
    heals(&plan, |world| {
        expect_reply_dropped(world, (CALL_TICKS_MAX + 4) * TICK, |world, _, _| {
            world.network.drop_if(|_, _, message| matches!(message, PeerMessage::Cancel { .. }));
        })
    });
}

#[test]
fn the_leader_does_not_write_a_costly_call_that_a_followers_client_has_cancelled() {
    heals(&Plan { costly_every: Some(1), ..Plan::plain(Strict, 3) }, |world| {
        let [leader, follower, _] = world.leader_first();
        let end = world.last(leader);
        world.inject(Fault::HungStateDisk { machine: leader, lasts: 6 * TICK })?;
        let call = world.request(follower, RequestKind::Put);
        world.run_for(TICK)?;
        world.calls[call].cancellation.cancel();
        world.run_for(10 * TICK)?;
        require!(world.last(leader) == end, Bounds, "the cancelled call was written");
        Ok(())
    });
}

/// Starts this many puts through one machine in every tick, and returns how many it refused as overload.
fn count_refusals(world: &mut World, machine: usize, puts: usize, ticks: u64) -> Checked<usize> {
    let mut calls = Vec::new();
    for _ in 0..ticks {
        calls.extend(put_at_once(world, machine, puts));
        world.run_for(TICK)?;
    }
    calls.retain(|call| matches!(world.calls[*call].answer, Some(Err(Failure::Overloaded))));
    Ok(calls.len())
}

#[test]
fn a_node_that_is_cut_off_is_not_overloaded_then_or_afterwards() {
    heals(&Plan { limits: Plan::limits(1024, 64), ..Plan::plain(Strict, 3) }, |world| {
        let [_, follower, _] = world.leader_first();
        world.network.drop_if(move |from, to, _| from == follower || to == follower);
        let during = count_refusals(world, follower, 1, 240)?;
        world.network.drop_if(|_, _, _| false);
        let after = count_refusals(world, follower, 1, 80)?;
        require!(during + after == 0, Liveness, "{during} and then {after} writes were refused");
        Ok(())
    });
}

#[test]
fn a_node_that_was_overloaded_refuses_no_write_through_a_change_of_leader() {
    heals(&Plan { limits: Plan::limits(1024, 64), ..Plan::plain(Strict, 5) }, |world| {
        let [leader, follower, a, b, c] = world.leader_first();
        world.hang_syncs(&[a, b, c], 200 * TICK)?;
        assert!(count_refusals(world, follower, 1, 190)? > 0);
        world.inject(Fault::Stop { machine: leader, how: Stop::Kill, down: 100 * TICK })?;
        world.run_for(TICK)?;
        let refused = count_refusals(world, follower, 2, 80)?;
        require!(refused == 0, Liveness, "{refused} writes were refused");
        Ok(())
    });
}
