//! The bugs that are still open. Each test requires a promise, and is expected to fail.
//!
//! When one is fixed, move its test to where it belongs, and remove it from the README's known issues.

use tidemark_log::Index;
use tidemark_log::Mode::Strict;

use super::recovery::meet_a_moved_successor_once;
use super::scenario::{A_WHILE, heals, is_append};
use crate::agenda::TICK;
use crate::clients::RequestKind;
use crate::faults::{Fault, Stop};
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

/// Three of five are up, but only the leader knew that the fifth had become a voter.
#[test]
#[should_panic(expected = "it never happens that the three elect a leader")]
fn a_majority_serves_although_it_has_yet_to_learn_of_a_promotion() {
    heals(&Plan::plain(Strict, 4), |world| {
        let [leader, absent, ..] = world.come_to_rest::<4>()?;
        let fifth = world.add_learner()?;
        world.network.drop_if(move |from, _, it| from == leader && !is_append(it));
        world.inject(Fault::Promote { machine: fifth })?;
        let voters = |it: &World| it.node(leader).identity().membership.voters().count();
        world.until("it votes", |it| voters(it) == 5)?;
        world.switch_off(&[leader, absent])?;
        world.until("the three elect a leader", |it| it.leader().is_some())
    });
}

/// The third has an entry that the rebooted leader had yet to sync, which looks like a rollback of the leader.
#[test]
#[should_panic(expected = "it never happens that the three elect a leader")]
fn two_voters_elect_a_leader_although_their_third_holds_more() {
    heals(&Plan::plain(Strict, 2), |world| {
        let [leader, other] = world.come_to_rest()?;
        let third = world.add_learner()?;
        world.network.drop_if(move |_, to, it| to == other && is_append(it));
        world.inject(Fault::Promote { machine: third })?;
        world.run_for(2 * TICK)?;
        world.hang_syncs(&[leader], 3 * TICK)?;
        world.request(leader, RequestKind::Put);
        world.run_for(2 * TICK)?;
        world.restart(&[leader], Stop::PowerLoss, &[])?;
        world.network.remove_filter();
        world.until("the three elect a leader", |it| it.leader().is_some())
    });
}

/// Such a successor says just what a staging cluster does that has strayed to a member's address.
#[test]
#[should_panic(expected = "a second cluster has committed")]
fn an_old_majority_stays_halted_for_a_successor_with_other_names_and_addresses() {
    heals(&Plan::plain(Strict, 5), |world| meet_a_moved_successor_once(world, false));
}
