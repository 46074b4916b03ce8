//! The bugs that are still open. Each test requires a promise, and is expected to fail.
//!
//! When one is fixed, move its test to where it belongs, and remove it from the README's known issues.

use tidemark_log::Index;
use tidemark_log::Mode::Strict;

use super::scenario::{A_WHILE, heals};
use crate::faults::{Fault, Stop};
use crate::plan::Plan;
use crate::run::simulate;
use crate::violation::{Checked, require};
use crate::world::World;

#[test]
#[should_panic(expected = "loses the committed entries")]
fn a_restore_that_looks_exactly_like_a_pause_loses_no_write() {
    let run = |seed| -> Checked {
        // The second world goes the same way as the first, and stops at the moment of the snapshot.
        let [mut world, mut then] =
            [(); 2].map(|()| World::new(Plan { seed, ..Plan::plain(Strict, 5) }));
        let settle = |world: &mut World| {
            world.clients.stop();
            world.until("the cluster is created", |it| it.cluster().has_caught_up(Index(2)))?;
            world.come_to_rest::<5>()
        };
        let [leader, holder, restored, behind @ ..] = settle(&mut world)?;
        settle(&mut then)?;
        world.isolate(&behind);
        world.write(leader, 3)?;
        world.switch_off(&[leader, holder])?;
        world.take_machines(&mut then, &[restored]);
        world.machines[restored].process.as_mut().unwrap().has_stood_still = true;
        world.isolate_only(&[]);
        world.run_for(3 * A_WHILE)
    };
    (0..12).try_for_each(run).unwrap();
}

#[test]
#[should_panic(expected = "although every machine is up")]
fn one_reboot_while_an_old_copy_catches_up_needs_no_operator() {
    heals(&Plan::plain(Strict, 3), |world| {
        let [leader, old, other] = world.come_to_rest::<3>()?;
        world.inject(Fault::Backup { machine: old })?;
        world.write(leader, 3)?;
        world.run_for(A_WHILE)?;
        world.hang_states(&[old], 3 * A_WHILE)?;
        world.roll_back(&[old])?;
        world.until("the copy is a learner", |it| {
            it.replica(old).is_some_and(|it| it.identity().membership.members.len() == 4)
        })?;
        world.restart(&[other], Stop::PowerLoss, &[])?;
        world.run_for(6 * A_WHILE)?;
        let serves = world.replica(other).is_some_and(|it| it.waiting().is_none());
        require!(serves, Liveness, "it waits for an operator, although every machine is up");
        Ok(())
    });
}

#[test]
#[should_panic(expected = "NoFalseAlarm")]
fn a_learner_that_is_removed_and_added_again_at_once_keeps_its_id() {
    assert_eq!(simulate(900_054_654, None).violation, None);
}
