//! A machine remembers its cluster outside its disk.

use serde_json::json;
use tidemark_log::Mode::{Relaxed, Strict};
use tidemark_mutant::Mutant;
use tidemark_replica::Waiting;

use super::doubt::catches;
use super::recovery::repeat_until_voters;
use super::scenario::{A_WHILE, LONG, Scenario, breaks, heals, heals_or_awaits_operator};
use super::staging::{last_status, require_disbelief};
use crate::agenda::TICK;
use crate::disks::DiskFault;
use crate::faults::{Fault, Stop};
use crate::machine::{Io, MachineSet, address_of, name_of};
use crate::plan::Plan;
use crate::violation::{Checked, Promise, require};
use crate::world::World;

/// The founder, whose settings go on naming nobody else, is backed up. It then adds two voters.
pub fn grow_from_one(world: &mut World) -> Checked {
    world.run_for(A_WHILE)?;
    world.back_up(&[0])?;
    for machine in [1, 2] {
        repeat_until_voters(world, Fault::Add { machine, learner: false }, machine + 1)?;
    }
    world.write(0, 3)?;
    world.run_for(A_WHILE)
}

#[test]
pub fn a_founder_that_boots_first_on_its_first_snapshot_waits_for_the_members_on_record() {
    let scenario: Scenario = |world| {
        grow_from_one(world)?;
        world.isolate(&[0]);
        world.isolate(&[1]);
        world.roll_back_unspared(&[0])?;
        world.run_for(A_WHILE)?;
        world.restart(&[0], Stop::PowerLoss, &[])?;
        world.run_for(2 * A_WHILE)?;
        let members = [1, 2].map(name_of).into();
        assert_eq!(world.node(0).waiting(), Some(Waiting::BehindRecord { members }));
        Ok(())
    };
    let plan = Plan::plain(Strict, 1);
    catches(Mutant::SoleVoterIgnoresRecord, Promise::Durability, &plan, scenario);
    breaks(Promise::Durability, Mutant::RecordUnconfirmed, &plan, scenario);
    heals(&Plan::plain(Relaxed, 1), scenario);
}

#[test]
pub fn a_founder_that_is_alone_again_serves_nothing_from_its_first_snapshot() {
    let scenario: Scenario = |world| {
        grow_from_one(world)?;
        for machine in [2, 1] {
            repeat_until_voters(world, Fault::Remove { machine }, machine)?;
        }
        world.run_for(A_WHILE)?;
        world.switch_off(&[1, 2])?;
        world.roll_back_unspared(&[0])?;
        world.run_for(2 * A_WHILE)?;
        assert_eq!(world.node(0).waiting(), Some(Waiting::BehindRecord { members: Vec::new() }));
        Ok(())
    };
    let plan = Plan::plain(Strict, 1);
    heals_or_awaits_operator(&plan, scenario);
    breaks(Promise::Durability, Mutant::RecordOfOneIsIgnored, &plan, scenario);
}

#[test]
fn a_founder_on_its_first_snapshot_takes_no_empty_disks_word() {
    heals(&Plan::plain(Strict, 1), |world| {
        grow_from_one(world)?;
        world.switch_off(&[0, 1, 2])?;
        world.restart(&[1, 2], Stop::PowerLoss, &[DiskFault::Unmounted])?;
        world.roll_back_unspared(&[0])?;
        world.run_for(2 * A_WHILE)?;
        assert_eq!(world.leader(), None);
        world.restart(&[1, 2], Stop::PowerLoss, &[DiskFault::Remounted])
    });
}

/// The sole voter has adopted its learner, and its log hangs before it has saved that.
#[test]
pub fn a_power_cut_leaves_no_disk_behind_its_machines_record() {
    catches(Mutant::RecordUnsaved, Promise::Liveness, &Plan::plain(Strict, 1), |world| {
        world.inject(Fault::Add { machine: 1, learner: true })?;
        world.until("it adopts", |it| it.node(0).identity().membership.members.len() == 2)?;
        world.machines[0].io.hang(Io::Log, LONG);
        world.run_for(2 * TICK)?;
        world.switch_off(&[0])?;
        world.machines[0].io.hang(Io::Log, 0);
        world.restart(&[0], Stop::PowerLoss, &[])?;
        let is_behind = matches!(world.node(0).waiting(), Some(Waiting::BehindRecord { .. }));
        require!(!is_behind, Liveness, "a sound disk is taken for an old copy");
        Ok(())
    });
}

fn replace_founders_disk(world: &mut World) -> Checked {
    world.restart(&[0], Stop::PowerLoss, &[DiskFault::Emptied])?;
    world.await_service(0)
}

#[test]
pub fn a_founder_with_its_first_settings_rejoins_on_a_new_disk_or_a_new_machine() {
    let plan = Plan::plain(Strict, 1);
    catches(Mutant::EmptyDiskIgnoresRecord, Promise::Liveness, &plan, |world| {
        grow_from_one(world)?;
        replace_founders_disk(world)
    });
    heals(&plan, |world| {
        grow_from_one(world)?;
        world.switch_off(&[0])?;
        world.machines[0].record = None;
        replace_founders_disk(world)
    });
}

/// The test cluster has a member with this name, at an address of its own. Only one real member is up, to give the
/// empty disk statuses that can be altered, and it is cut off before they are delivered.
fn call_in_an_outage(world: &mut World, [empty, other]: [usize; 2], name: usize) -> Checked {
    world.network.cut(MachineSet::of([empty]), MachineSet::of([other]).others(), LONG);
    world.network.isolate(MachineSet::of([empty, other]), LONG);
    world.restart(&[empty], Stop::PowerLoss, &[DiskFault::Emptied])?;
    let mut status = last_status(world, other, empty)?;
    world.isolate(&[empty]);
    world.run_for(A_WHILE)?;
    status["peer_address"] = json!(address_of(4));
    status["echo"]["tick"] = json!(u32::MAX);
    let members = &mut status["membership"]["members"];
    members[other]["name"] = json!(name_of(name));
    members[other]["peer_address"] = json!(address_of(4));
    members[empty]["disk"] = json!(world.node(empty).identity().disk);
    require_disbelief(world, name, empty, &status)?;
    assert_eq!(world.node(empty).waiting(), Some(Waiting::UnknownCaller(name_of(name))));
    world.restart(&[empty], Stop::Kill, &[])
}

#[test]
pub fn an_empty_disk_joins_no_test_cluster_while_its_own_is_down() {
    let mutant = Mutant::JoinUnopposedCaller;
    catches(mutant, Promise::MembersOnly, &Plan::plain(Strict, 3), |world| {
        let [_, other, empty] = world.come_to_rest()?;
        call_in_an_outage(world, [empty, other], 4)
    });
    // The founder has a real member of that name on record.
    catches(mutant, Promise::MembersOnly, &Plan::plain(Strict, 1), |world| {
        grow_from_one(world)?;
        call_in_an_outage(world, [0, 1], 1)
    });
}
