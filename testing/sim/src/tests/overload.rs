//! A leader that cannot keep up refuses writes or slows them down, and does not pile them up.

use tidemark_core::Failure;
use tidemark_log::Mode::Strict;
use tidemark_mutant::Mutant;

use super::scenario::{A_WHILE, Scenario, breaks, heals};
use crate::agenda::TICK;
use crate::clients::{CallId, RequestKind};
use crate::faults::Fault;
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
    breaks(Promise::Bounds, Mutant::UnboundedQueue, &plan, scenario);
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
