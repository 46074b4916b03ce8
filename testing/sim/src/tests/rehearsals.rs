//! Something that is not the cluster's successor says that it is, and must stop no node for good.

use tidemark_core::Input;
use tidemark_log::Index;
use tidemark_log::Mode::Strict;
use tidemark_mutant::Mutant;
use tidemark_replica::{Lineage, Membership, SeededNode};

use super::doubt::catches;
use super::recovery::repeat_until_voters;
use super::scenario::{A_WHILE, heals};
use crate::agenda::TICK;
use crate::faults::{Fault, Stop};
use crate::machine::{address_of, name_of};
use crate::plan::Plan;
use crate::violation::{Checked, Promise, require};
use crate::world::World;

/// A node of a later cluster with the same root.
fn successor(world: &World) -> SeededNode {
    let ours = world.history.membership().and_then(Membership::lineage).expect("it has a cluster");
    SeededNode { lineage: Lineage { first_index: Index(1 << 40), ..ours } }
}

fn has_halted(world: &World, machine: usize) -> bool {
    world.replica(machine).is_some_and(|it| it.identity().halt.is_some())
}

fn await_service(world: &mut World, machine: usize) -> Checked {
    world.until("it serves", |it| it.replica(machine).is_some_and(|it| it.waiting().is_none()))
}

#[test]
pub fn a_successor_that_was_found_under_a_future_members_name_halts_nobody() {
    catches(Mutant::FenceByNameAlone, Promise::NoFalseAlarm, &Plan::plain(Strict, 3), |world| {
        let found = successor(world);
        for machine in 0..3 {
            let process = world.machines[machine].process.as_mut().expect("it runs");
            process.core.handle(Input::Dialled(&name_of(3), "squatter:1", Some(found.clone())));
        }
        world.add_learner().map(drop)
    });
}

#[test]
fn a_rehearsal_that_strays_to_a_members_address_stops_the_others_until_they_are_resumed() {
    heals(&Plan::plain(Strict, 3), |world| {
        world.switch_off(&[2])?;
        world.machines[2].rehearsal = Some(successor(world));
        for _ in 0..2 {
            world.restart(&[0, 1], Stop::Clean, &[])?;
            world.until("both halt", |it| has_halted(it, 0) && has_halted(it, 1))?;
            world.run_for(10 * TICK)?;
        }
        world.machines[2].rehearsal = None;
        world.restart(&[2], Stop::PowerLoss, &[])?;
        world.restart(&[0, 1], Stop::PowerLoss, &[])?;
        require!(has_halted(world, 0), OneHistory, "a reboot has ended the halt");
        world.run_for(10 * TICK)?;
        world.restart(&[0, 1], Stop::Kill, &[])?;
        require!(has_halted(world, 0), OneHistory, "a restart has ended the halt");
        [0, 1].into_iter().try_for_each(|machine| crate::recovery::resume(world, machine))?;
        await_service(world, 0)
    });
}

#[test]
pub fn a_halt_ends_when_that_member_turns_out_to_be_removed_and_after_no_other_change() {
    catches(Mutant::LiftHaltOnAnyChange, Promise::OneHistory, &Plan::plain(Strict, 5), |world| {
        let [_, away, spare, ..] = world.come_to_rest::<5>()?;
        world.switch_off(&[spare])?;
        // Only one node reaches it.
        let found = successor(world);
        world.machines[spare].rehearsal = Some(found.clone());
        let process = world.machines[away].process.as_mut().expect("it runs");
        process.core.handle(Input::Dialled(&name_of(spare), &address_of(spare), Some(found)));
        world.schedule(away, 0, crate::host::process::Work::Poll);
        world.until("it is known to have halted", |it| it.disks[away].is_damaged())?;
        world.machines[spare].rehearsal = None;
        world.run_for(10 * TICK)?;
        world.restart(&[away], Stop::Kill, &[])?;

        world.inject(Fault::Add { machine: 5, learner: true })?;
        world.run_for(A_WHILE)?;
        require!(has_halted(world, away), OneHistory, "it goes on beside its successor");
        repeat_until_voters(world, Fault::Remove { machine: spare }, 4)?;
        await_service(world, away)
    });
}
