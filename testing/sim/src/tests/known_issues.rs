//! The bugs that are still open. Each test requires a promise, and is expected to fail.
//!
//! When one is fixed, move its test to where it belongs, and remove it from README.md.

use tidemark_log::Mode::Strict;

use super::recovery::{repeat_until_voters, switch_off};
use super::scenario::{A_WHILE, heals, is_append};
use crate::disks::DiskFault;
use crate::faults::{Fault, Stop};
use crate::plan::Plan;
use crate::world::World;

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

/// Node 0 is removed, added again, and left as the only voter. Node 1 is then added on a backup from between.
fn add_a_copy_that_knows_the_only_voter_as_removed(world: &mut World) -> crate::violation::Checked {
    repeat_until_voters(world, Fault::Remove { machine: 0 }, 1)?;
    world.inject(Fault::Backup { machine: 1 })?;
    repeat_until_voters(world, Fault::Add { machine: 0, learner: false }, 2)?;
    repeat_until_voters(world, Fault::Remove { machine: 1 }, 1)?;
    let backup = DiskFault::OldCopy { log: Some(tidemark_disk::Restore::NewFiles), state: true };
    world.restart(&[1], Stop::PowerLoss, &[backup])?;
    world.inject(Fault::Add { machine: 1, learner: false })?;
    world.run_for(A_WHILE)
}

/// It sees what it would if the removed member lied. Signed memberships could tell the two apart.
#[test]
#[should_panic(expected = "it never happens that it serves")]
fn an_old_copy_joins_although_it_knows_the_only_voter_as_removed() {
    heals(&Plan::plain(Strict, 2), |world| {
        add_a_copy_that_knows_the_only_voter_as_removed(world)?;
        world.await_service(1)
    });
}

/// This is the remedy that its status gives, and it passes.
#[test]
fn an_old_copy_that_knows_the_only_voter_as_removed_joins_once_its_data_is_set_aside() {
    heals(&Plan::plain(Strict, 2), |world| {
        add_a_copy_that_knows_the_only_voter_as_removed(world)?;
        let why = world.node(1).explain_waiting().unwrap();
        assert!(why.contains("see the status of n0") && why.contains("--rejoin` here"), "{why}");
        world.stop_and_restart(1, Stop::Clean)?;
        crate::recovery::rejoin(world, 1)?;
        world.await_service(1)
    });
}

/// Node 0 is removed, and then node 1. Node 0 and a spare take the cluster over, and node 1 is added with its old disk and command line.
fn add_a_disk_that_calls_one_of_two_voters(world: &mut World) -> crate::violation::Checked {
    repeat_until_voters(world, Fault::Remove { machine: 0 }, 2)?;
    repeat_until_voters(world, Fault::Remove { machine: 1 }, 1)?;
    switch_off(world, &[1])?;
    world.restart(&[0], Stop::Kill, &[DiskFault::Emptied])?;
    repeat_until_voters(world, Fault::Add { machine: 0, learner: false }, 2)?;
    repeat_until_voters(world, Fault::Add { machine: 3, learner: false }, 3)?;
    repeat_until_voters(world, Fault::Remove { machine: 2 }, 2)?;
    switch_off(world, &[2])?;
    world.run_for(A_WHILE / 4)?;
    world.boot(1)?;
    world.inject(Fault::Add { machine: 1, learner: false })?;
    world.run_for(A_WHILE)
}

/// The spare could second node 0. But nobody calls a vacant seat, and node 1 does not know of the spare.
#[test]
#[should_panic(expected = "it never happens that it serves")]
fn a_removed_disk_joins_although_its_command_line_has_only_one_voter() {
    heals(&Plan::plain(Strict, 3), |world| {
        add_a_disk_that_calls_one_of_two_voters(world)?;
        world.await_service(1)
    });
}

/// With the list that `etcdctl member add` prints, it passes.
#[test]
fn a_removed_disk_joins_once_its_command_line_has_both_voters() {
    heals(&Plan::plain(Strict, 3), |world| {
        add_a_disk_that_calls_one_of_two_voters(world)?;
        let why = world.node(1).explain_waiting().unwrap();
        assert!(why.contains("see the status of n0"), "{why}");
        world.operator.configure_new_cluster(&[0, 1, 3]);
        world.stop_and_restart(1, Stop::Clean)?;
        world.await_service(1)
    });
}
