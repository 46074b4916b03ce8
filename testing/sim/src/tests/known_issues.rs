//! The bugs that are still open. Each test requires a promise, and is expected to fail.
//!
//! When one is fixed, move its test to where it belongs, and remove it from the README's known issues.

use tidemark_log::Index;
use tidemark_log::Mode::Strict;

use super::scenario::{A_WHILE, heals};
use crate::agenda::TICK;
use crate::clients::RequestKind;
use crate::faults::Stop;
use crate::plan::Plan;
use crate::violation::Checked;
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

/// The power fails before any witness has saved what it saw.
#[test]
#[should_panic(expected = "which are not the committed ones")]
fn a_leader_that_is_restored_before_the_others_boot_keeps_no_fork() {
    heals(&Plan::plain(Strict, 5), |world| {
        let ([leader, b, c, d, e], mut images) = world.rest_and_take_images()?;
        world.write(leader, 3)?;
        world.switch_off(&[leader, b, c, d, e])?;
        world.restore(leader, &mut images)?;
        for _ in 0..5 {
            world.request(leader, RequestKind::Put);
        }
        world.run_for(3 * A_WHILE)?;
        world.restart(&[b, c, d, e], Stop::PowerLoss, &[])?;
        world.run_for(2 * A_WHILE)
    });
}

/// The process that made the fork is gone before anything shows the restore, so nothing removes it.
#[test]
#[should_panic(expected = "starts with a second entry")]
fn a_restored_leader_that_crashes_before_it_hears_anyone_keeps_no_fork() {
    heals(&Plan::plain(Strict, 5), |world| {
        let ([leader, ..], mut images) = world.rest_and_take_images()?;
        world.write(leader, 3)?;
        world.isolate(&[leader]);
        world.restore(leader, &mut images)?;
        for _ in 0..5 {
            world.request(leader, RequestKind::Put);
        }
        world.run_for(2 * TICK)?;
        world.restart(&[leader], Stop::Kill, &[])?;
        world.isolate_only(&[]);
        world.run_for(2 * A_WHILE)
    });
}
