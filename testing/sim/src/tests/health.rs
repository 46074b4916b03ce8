//! A node whose state hangs, or whose disk is nearly full, leaves the work to the others.

use tidemark_core::Failure;
use tidemark_kv::Refusal;
use tidemark_log::Mode::Strict;
use tidemark_mutant::Mutant;
use tidemark_replica::{Space, Waiting};

use super::scenario::{A_WHILE, LONG, Scenario, breaks, heals};
use crate::agenda::TICK;
use crate::clients::RequestKind;
use crate::faults::{Fault, Stop};
use crate::plan::Plan;
use crate::violation::{Checked, Promise, require};
use crate::world::World;

fn hang(world: &mut World, machine: usize) -> Checked {
    world.inject(Fault::HungStateDisk { machine, lasts: LONG })
}

fn expect_read(world: &mut World, machine: usize) -> Checked {
    let call = world.request(machine, RequestKind::Read);
    let answer = world.answer_to(call)?;
    require!(answer.is_ok(), Liveness, "a read failed: {answer:?}");
    Ok(())
}

#[test]
pub fn a_leader_whose_state_hangs_hands_over_and_its_clients_are_served() {
    let scenario: Scenario = |world| {
        let [leader, follower, ..] = world.leader_first::<5>();
        hang(world, leader)?;
        world.write(leader, 3)?;
        world.write(follower, 3)?;
        expect_read(world, leader)?;
        let waiting = world.node(leader).waiting();
        require!(matches!(waiting, Some(Waiting::Stalled(_))), Liveness, "it says {waiting:?}");
        Ok(())
    };
    let plan = Plan::plain(Strict, 5);
    heals(&plan, scenario);
    heals(&Plan { costly_every: Some(1), ..Plan::plain(Strict, 5) }, scenario);
    breaks(Promise::Liveness, Mutant::IgnoreStall, &plan, scenario);
}

#[test]
fn a_node_whose_state_hangs_is_not_elected_while_another_can_be() {
    heals(&Plan::plain(Strict, 5), |world| {
        let [leader, first, second, third, well] = world.leader_first::<5>();
        [first, second, third].into_iter().try_for_each(|machine| hang(world, machine))?;
        world.write(leader, 3)?;
        world.run_for(A_WHILE)?;
        world.inject(Fault::Stop { machine: leader, how: Stop::Kill, down: 3 * A_WHILE })?;
        world.until("another leads", |it| it.leader().is_some_and(|it| it != leader))?;
        require!(world.leader() == Some(well), Liveness, "a stalled node was elected");
        world.write(first, 3)
    });
}

/// Whoever leads stalls for a while, and recovers. Each node may be tried once.
#[test]
fn leadership_comes_to_rest_when_every_leader_stalls() {
    heals(&Plan::plain(Strict, 5), |world| {
        let first_term = world.node(0).term().0;
        for _ in 0..20 {
            world.until("there is a leader", |it| it.leader().is_some())?;
            let leader = world.leader().expect("awaited");
            world.inject(Fault::HungStateDisk { machine: leader, lasts: 60 * TICK })?;
            world.request(leader, RequestKind::Put);
            world.run_for(80 * TICK)?;
        }
        let changes = world.node(0).term().0 - first_term;
        require!((1..=4).contains(&changes), Liveness, "the leader changed {changes} times");
        Ok(())
    });
}

#[test]
fn puts_are_refused_only_while_no_majority_has_room() {
    heals(&Plan::plain(Strict, 5), |world| {
        let [first, second, third, ..] = world.leader_first::<5>();
        world.machines[first].space = Space::Critical;
        world.machines[second].space = Space::Critical;
        world.run_for(A_WHILE)?;
        let end = world.last(first);
        world.write(first, 3)?;
        require!(world.last(first) == end, Liveness, "a full node took entries");
        expect_read(world, first)?;

        world.machines[third].space = Space::Low;
        world.calls.set_seems_full_until(Some(u64::MAX));
        world.run_for(A_WHILE)?;
        let call = world.request(first, RequestKind::Put);
        let answer = world.answer_to(call)?;
        let is_refused = matches!(answer, Err(Failure::Refused(Refusal::NoSpace)));
        require!(is_refused, Liveness, "a put was answered with {answer:?}");
        expect_read(world, second)?;

        world.machines[third].space = Space::Tight;
        world.run_for(10 * TICK)?;
        world.calls.set_seems_full_until(None);
        world.write(third, 3)
    });
}
