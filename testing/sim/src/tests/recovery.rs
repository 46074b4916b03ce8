//! An operator runs `recover --accept-loss`. A stuck cluster must follow the recovered disk, and a
//! cluster that has gone on without that disk must keep its writes.

use tidemark_log::Mode::Strict;
use tidemark_mutant::Mutant;

use super::doubt::catches;
use super::scenario::{A_WHILE, LONG, heals};
use crate::disks::DiskFault;
use crate::faults::{Fault, Stop};
use crate::machine::MachineSet;
use crate::plan::Plan;
use crate::recovery::accept_loss;
use crate::violation::{Checked, Promise, require};
use crate::world::World;

/// Recovers a machine that has every write so far, and leaves it off.
fn recover(world: &mut World, machine: usize) -> Checked {
    world.write(machine, 3)?;
    world.catch_up()?;
    world.inject(Fault::Stop { machine, how: Stop::Clean, down: LONG })?;
    assert!(accept_loss(world, machine)?);
    Ok(())
}

fn start(world: &mut World, machine: usize) -> Checked {
    world.boot_after(machine, 1);
    world.run_for(2 * A_WHILE)
}

/// The operator gives the recovery up, and lets that machine join as an empty disk.
fn abandon(world: &mut World, recovered: usize) -> Checked {
    world.restart(&[recovered], Stop::Kill, &[DiskFault::Emptied])
}

/// Two disks fail to mount, so the two other nodes of the old cluster are stuck. The empty
/// directories cannot hear the recovered node, which needs those two for its majority.
fn get_stuck_for_a_while(world: &mut World, recovered: usize, unmounted: [usize; 2]) -> Checked {
    world.network.cut(MachineSet::of([recovered]), MachineSet::of(unmounted), LONG);
    world.restart(&unmounted, Stop::Kill, &[DiskFault::Unmounted])?;
    world.run_for(A_WHILE)?;
    if world.replica(recovered).is_none() {
        world.boot_after(recovered, 1);
    }
    world.run_for(3 * A_WHILE)?;
    abandon(world, recovered)?;
    world.restart(&unmounted, Stop::Kill, &[DiskFault::Remounted])
}

#[test]
fn a_cluster_that_lost_most_of_its_disks_goes_on_from_one_that_missed_some_writes() {
    heals(&Plan::plain(Strict, 5), |world| {
        let [leader, behind, second, third, _] = world.leader_first();
        world.write(leader, 3)?;
        world.isolate(&[behind]);
        world.write(leader, 3)?;
        world.restart(&[leader, second, third], Stop::Kill, &[DiskFault::Emptied])?;
        world.inject(Fault::Stop { machine: behind, how: Stop::Clean, down: 1 })?;
        assert!(accept_loss(world, behind)?);
        world.isolate_only(&[]);
        world.until("the loss takes effect", |it| it.history.has_lost_entries())
    });
}

#[test]
pub fn a_cluster_that_has_a_leader_does_not_stop_for_a_recovery() {
    catches(
        Mutant::JoinRecoveryWithLeader,
        Promise::NoFalseAlarm,
        &Plan::plain(Strict, 3),
        |world| {
            let [leader, recovered, _] = world.leader_first();
            recover(world, recovered)?;
            let disk = world.node(leader).identity().disk;
            start(world, recovered)?;
            let has_its_disk = world.replica(leader).is_some_and(|it| it.identity().disk == disk);
            require!(has_its_disk, NoFalseAlarm, "a working leader gave up its data");
            abandon(world, recovered)
        },
    );
}

#[test]
pub fn a_node_keeps_a_history_that_its_silent_voters_could_revive() {
    catches(
        Mutant::AbandonRevivableHistory,
        Promise::Durability,
        &Plan::plain(Strict, 3),
        |world| {
            let [leader, recovered, other] = world.leader_first();
            recover(world, recovered)?;
            world.write(leader, 3)?;
            world.inject(Fault::Stop { machine: leader, how: Stop::Clean, down: LONG })?;
            world.restart(&[other], Stop::Clean, &[])?;
            start(world, recovered)?;
            abandon(world, recovered)
        },
    );
}

#[test]
pub fn a_stuck_cluster_keeps_the_writes_of_a_term_that_the_recovered_disk_never_saw() {
    catches(
        Mutant::JoinRecoveryOfOlderTerm,
        Promise::Durability,
        &Plan::plain(Strict, 5),
        |world| {
            let [recovered, first, second, ..] = world.leader_first::<5>();
            recover(world, recovered)?;
            world.run_for(A_WHILE)?;
            world.write(first, 3)?;
            get_stuck_for_a_while(world, recovered, [first, second])
        },
    );
}

#[test]
pub fn a_recovery_that_the_cluster_has_worked_beside_stays_refused_in_a_later_outage() {
    catches(
        Mutant::ForgetOutlivedRecovery,
        Promise::Durability,
        &Plan::plain(Strict, 5),
        |world| {
            let [leader, recovered, follower, ..] = world.leader_first::<5>();
            recover(world, recovered)?;
            start(world, recovered)?;
            world.write(leader, 3)?;
            get_stuck_for_a_while(world, recovered, [leader, follower])
        },
    );
}
