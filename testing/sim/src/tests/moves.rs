//! Disks go to other machines and other addresses, and the operator vouches for them.

use tidemark_core::Operation;
use tidemark_log::Index;
use tidemark_log::Mode::{Relaxed, Strict};
use tidemark_mutant::Mutant;
use tidemark_replica::{Losses, RUNTIME_LEASE, Waiting};

use super::doubt::{catches, lazy};
use super::recovery::switch_off;
use super::scenario::{A_WHILE, Scenario, breaks, heals};
use crate::agenda::{TICK, Time, as_duration};
use crate::faults::{Fault, Stop};
use crate::machine::address_of;
use crate::plan::Plan;
use crate::recovery::adopt;
use crate::violation::{Checked, Promise, require};
use crate::world::World;

pub fn lease() -> Time {
    TICK * (RUNTIME_LEASE.as_micros() / as_duration(TICK).as_micros()) as Time
}

pub fn is_confirmed(world: &World, machine: usize) -> bool {
    world.replica(machine).is_some_and(|it| it.identity().doubt.is_confirmed())
}

pub fn vouch(world: &mut World, machine: usize) -> Checked {
    let call = world.call(machine, Operation::Vouch(world.node(machine).process()));
    require!(world.answer_to(call)?.is_ok(), Liveness, "the operator's word was refused");
    Ok(())
}

/// One of three is down. Another's disk is copied to a second machine and vouched for, and takes writes
/// with the third. The third is then away, and the original starts on its old machine.
fn undo_a_move(world: &mut World, vouch: fn(&mut World, usize) -> Checked) -> Checked {
    let stop_followers = |world: &mut World| -> Checked<[usize; 3]> {
        let all @ [_, followers @ ..] = world.come_to_rest::<3>()?;
        switch_off(world, &followers)?;
        Ok(all)
    };
    // The second world goes the same way as the first, and keeps the old machine as it was left.
    let mut then = World::new(world.plan.clone());
    then.clients.stop();
    then.until("the cluster is created", |it| it.cluster().has_caught_up(Index(2)))?;
    stop_followers(&mut then)?;
    let [holder, behind, moved] = stop_followers(world)?;

    let old_host = world.machines[moved].host;
    world.machines[moved].host.machine = Some(99);
    world.disks[moved].files().power_loss();
    world.boot(moved)?;
    vouch(world, moved)?;
    let deadline = world.now() + lease() + A_WHILE;
    while !is_confirmed(world, moved) {
        require!(world.now() < deadline, Liveness, "the operator's word never takes effect");
        world.run_for(10 * TICK)?;
    }
    world.await_service(holder)?;
    let id = world.node(moved).identity().disk;
    switch_off(world, &[holder, moved])?;

    world.take_machines(&mut then, &[moved]);
    world.machines[moved].host = old_host;
    // The original has cast none of its copy's votes.
    world.votes.forget(id);
    [behind, moved].into_iter().try_for_each(|machine| world.boot(machine))?;
    world.run_for(2 * A_WHILE)?;
    world.boot(holder)
}

#[test]
pub fn an_original_that_returns_to_its_old_machine_loses_no_write_of_its_adopted_copy() {
    let plan = Plan::plain(Strict, 3);
    let scenarios: [Scenario; 2] = [|it| undo_a_move(it, adopt), |it| undo_a_move(it, vouch)];
    for scenario in scenarios {
        catches(Mutant::ConfirmForEver, Promise::OneHistory, &plan, scenario);
        breaks(Promise::Durability, Mutant::VouchAtOnce, &plan, scenario);
    }
}

#[test]
pub fn a_repeated_request_to_vouch_confirms_no_later_rollback() {
    catches(Mutant::VouchForAnyProcess, Promise::Durability, &Plan::plain(Strict, 3), |world| {
        let [holder, behind, rebooted] = world.come_to_rest::<3>()?;
        world.isolate(&[behind]);
        world.inject(Fault::Backup { machine: rebooted })?;
        world.restart(&[rebooted], Stop::PowerLoss, &[])?;
        let request = Operation::Vouch(world.node(rebooted).process());
        vouch(world, rebooted)?;
        world.await_service(rebooted)?;

        world.isolate_only(&[holder]);
        world.roll_back(&[rebooted])?;
        world.call(rebooted, request);
        world.run_for(2 * A_WHILE)
    });
}

#[test]
fn a_relaxed_cluster_loses_nothing_to_kills_however_long_it_stays_down() {
    heals(&lazy(3), |world| {
        let all @ [leader, ..] = world.come_to_rest::<3>()?;
        world.write(leader, 5)?;
        all.into_iter().try_for_each(|machine| world.stop(machine, Stop::Kill))?;
        world.run_for(2 * lease())?;
        all.into_iter().try_for_each(|machine| world.boot(machine))?;
        require!(!is_confirmed(world, leader), Durability, "its lease has not run out");
        world.await_service(leader)?;
        let has_lost_none = world.node(leader).identity().losses == Losses::default();
        require!(has_lost_none, Durability, "it reports a loss");
        Ok(())
    });
}

fn start_at(world: &mut World, machine: usize, address: String) -> Checked {
    world.machines[machine].address = address;
    world.restart(&[machine], Stop::Clean, &[])?;
    // To the checks, a disk that has given up its id is as good as lost.
    world.disks[machine].mark_damaged();
    Ok(())
}

fn elsewhere(machine: usize) -> String {
    format!("n{machine}.elsewhere:2380")
}

#[test]
pub fn copies_of_a_majority_elect_no_leader_at_other_addresses() {
    catches(Mutant::KeepIdElsewhere, Promise::OneHistory, &Plan::plain(Strict, 3), |world| {
        let [moved @ .., other] = world.come_to_rest::<3>()?;
        switch_off(world, &[moved[0], moved[1], other])?;
        for machine in moved {
            start_at(world, machine, elsewhere(machine))?;
            adopt(world, machine)?;
        }
        world.run_for(A_WHILE)?;
        require!(world.leader().is_none(), OneHistory, "they could serve beside their originals");
        for machine in moved {
            assert_eq!(world.node(machine).waiting(), Some(Waiting::Moved(address_of(machine))));
        }
        // It was a mistake, which costs nothing.
        for machine in moved {
            start_at(world, machine, address_of(machine).to_uppercase())?;
            adopt(world, machine)?;
        }
        world.await_service(moved[0])?;
        world.boot(other)
    });
}

#[test]
fn members_move_to_other_addresses_one_at_a_time() {
    for mode in [Strict, Relaxed] {
        heals(&Plan::plain(mode, 3), |world| {
            for machine in world.come_to_rest::<3>()? {
                let old_id = world.node(machine).identity().disk;
                start_at(world, machine, elsewhere(machine))?;
                assert_ne!(world.node(machine).identity().disk, old_id);
                assert!(world.node(machine).applied() > Index(0), "it has kept its data");
                world.await_service(machine)?;
                world.run_for(10 * TICK)?;
            }
            Ok(())
        });
    }
}
