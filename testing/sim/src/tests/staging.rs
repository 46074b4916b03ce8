//! False memberships: from a removed member that lies, or from clones of the disks that have run at the same
//! addresses in another network. No simulated machine can be in two clusters, so these are real statuses that were altered.

use std::cell::RefCell;
use std::rc::Rc;

use serde_json::{Value, json};
use tidemark_core::{Input, PeerMessage};
use tidemark_log::Mode::{Relaxed, Strict};
use tidemark_mutant::Mutant;
use tidemark_replica::{Invitation, Message, MessageKind};

use super::doubt::catches;
use super::scenario::{A_WHILE, LONG, Scenario, heals};
use crate::agenda::TICK;
use crate::disks::DiskFault;
use crate::faults::{Fault, Stop};
use crate::machine::{MachineSet, address_of, name_of};
use crate::plan::Plan;
use crate::violation::{Checked, Promise, require};
use crate::world::World;

/// A status that `sender` sends to `receiver` in the next few ticks.
pub fn last_status(world: &mut World, sender: usize, receiver: usize) -> Checked<Value> {
    let last = Rc::new(RefCell::new(None));
    let kept = Rc::clone(&last);
    world.network.drop_if(move |from, to, message| {
        if let PeerMessage::Replica(it) = message
            && (from, to, it.kind()) == (sender, receiver, MessageKind::Status)
        {
            kept.replace(Some(super::scenario::status_fields(it)));
        }
        false
    });
    world.run_for(10 * TICK)?;
    Ok(last.take().expect("it has reported"))
}

/// Delivers that status, whose membership the receiver must not take up.
pub fn require_disbelief(
    world: &mut World,
    sender: usize,
    receiver: usize,
    status: &Value,
) -> Checked {
    let header = serde_json::from_value(json!({ "Status": status })).unwrap();
    let message = PeerMessage::Replica(Message::from_parts(header, std::iter::empty()).unwrap());
    let core = &mut world.machines[receiver].process.as_mut().expect("it runs").core;
    core.handle(Input::Message(&name_of(sender), message));
    let taken = &world.node(receiver).identity().membership;
    let is_true = taken.cluster.is_none() || world.history.memberships().contains(taken);
    require!(is_true, MembersOnly, "it has taken up a membership that never was");
    Ok(())
}

#[test]
pub fn a_node_that_is_cut_off_takes_no_membership_from_a_removed_member_that_lies() {
    catches(Mutant::BelieveOneOutsider, Promise::MembersOnly, &Plan::plain(Strict, 4), |world| {
        let [_, _, victim, removed] = world.come_to_rest()?;
        let mut status = last_status(world, removed, victim)?;
        world.switch_off(&[removed])?;
        world.inject(Fault::Remove { machine: removed })?;
        world.run_for(A_WHILE)?;
        world.isolate(&[victim]);
        world.run_for(A_WHILE)?;

        status["membership"]["position"]["index"] = json!(1000);
        (0..2).try_for_each(|_| require_disbelief(world, removed, victim, &status))
    });
}

#[test]
pub fn a_node_takes_no_membership_from_a_copy_of_a_member_that_it_can_expose() {
    catches(Mutant::LearnFromOldCopy, Promise::MembersOnly, &Plan::plain(Strict, 3), |world| {
        let [_, copied, victim] = world.come_to_rest()?;
        let mut status = last_status(world, copied, victim)?;
        world.isolate(&[victim]);
        world.run_for(A_WHILE)?;
        status["membership"]["position"]["index"] = json!(1000);
        // The copy has been started as often as the original, but as another process.
        for process in ["/stamp/process", "/progress/process", "/starts/0/process"] {
            *status.pointer_mut(process).expect("it has that field") = json!(7);
        }
        require_disbelief(world, copied, victim, &status)
    });
}

fn call_an_empty_disk(world: &mut World, loses_power: bool) -> Checked {
    let ([leader, other, empty], caller) = (world.come_to_rest()?, 3);
    if loses_power {
        world.restart(&[leader, other], Stop::PowerLoss, &[])?;
    } else {
        // The leader does not hear the new disk, and so does not admit it.
        world.network.cut(MachineSet::of([empty]), MachineSet::of([leader]), LONG);
    }
    world.restart(&[empty], Stop::Kill, &[DiskFault::Emptied])?;
    for _ in 0..10 {
        let mut status = last_status(world, other, empty)?;
        status["peer_address"] = json!(address_of(caller));
        let members = &mut status["membership"]["members"];
        members[other]["name"] = json!(name_of(caller));
        members[other]["peer_address"] = json!(address_of(caller));
        members[empty]["disk"] = json!(world.node(empty).identity().disk);
        require_disbelief(world, caller, empty, &status)?;
    }
    Ok(())
}

#[test]
pub fn an_empty_disk_joins_no_caller_that_its_own_cluster_does_not_know() {
    let scenarios: [Scenario; 2] =
        [|world| call_an_empty_disk(world, false), |world| call_an_empty_disk(world, true)];
    for scenario in scenarios {
        catches(Mutant::JoinAnyCaller, Promise::MembersOnly, &Plan::plain(Strict, 3), scenario);
    }
}

/// That cluster has removed members with the names of ours, but at other addresses. The host lets in whoever
/// answers at the address that the replica dials.
#[test]
pub fn an_empty_disk_dials_no_other_cluster_that_invites_it() {
    catches(Mutant::TakeAnyInvitation, Promise::MembersOnly, &Plan::plain(Strict, 3), |world| {
        let [leader, _, empty] = world.come_to_rest()?;
        world.isolate(&[empty]);
        world.restart(&[empty], Stop::Kill, &[DiskFault::Emptied])?;

        let former_seats = (0..3).map(|it| (name_of(it), format!("staging:{it}"))).collect();
        let invitation = Invitation { address: "staging:2380".to_owned(), former_seats };
        let core = &mut world.machines[empty].process.as_mut().expect("it runs").core;
        core.handle(Input::Invited(&name_of(leader), invitation));
        let dialled = &core.replica().addresses()[&name_of(leader)];
        require!(*dialled == address_of(leader), MembersOnly, "it takes {dialled} for a member");
        Ok(())
    });
}

/// The original has been down since it was copied, so nobody remembers more of it than the copy has.
#[test]
pub fn a_node_that_has_a_leader_believes_no_copy_of_a_member() {
    catches(Mutant::BelieveBesideLeader, Promise::MembersOnly, &Plan::plain(Strict, 3), |world| {
        let [leader, copied, follower] = world.come_to_rest()?;
        for victim in [leader, follower] {
            let mut status = last_status(world, copied, victim)?;
            status["membership"]["position"]["index"] = json!(1000);
            require_disbelief(world, copied, victim, &status)?;
        }
        Ok(())
    });
}

#[test]
pub fn a_leader_does_not_halt_for_a_fork_that_a_replacement_disk_has_brought_along() {
    catches(Mutant::HaltForStandIn, Promise::NoFalseAlarm, &Plan::plain(Strict, 5), |world| {
        let [leader, replaced, ..] = world.come_to_rest::<5>()?;
        world.restart(&[replaced], Stop::Kill, &[DiskFault::Emptied])?;
        // It stays a learner while it applies nothing.
        world.hang_states(&[replaced], 3 * A_WHILE)?;
        world.run_for(A_WHILE)?;
        let mut status = last_status(world, replaced, leader)?;
        status["samples"] = json!([{ "position": world.last(leader), "hash": 7 }]);
        require_disbelief(world, replaced, leader, &status)?;
        require!(world.node(leader).identity().halt.is_none(), NoFalseAlarm, "the leader halts");
        require!(!world.node(leader).is_leader(), OneHistory, "that disk is never outvoted");
        Ok(())
    });
}

/// A sole voter boots, and is sent an altered status of the member that it removed. Returns whether it keeps its id.
fn boots(world: &mut World, alter: fn(&mut Value)) -> Checked<bool> {
    let [voter, removed] = world.come_to_rest()?;
    let mut status = last_status(world, removed, voter)?;
    world.inject(Fault::Remove { machine: removed })?;
    world.run_for(A_WHILE)?;
    world.switch_off(&[removed])?;
    world.restart(&[voter], Stop::PowerLoss, &[])?;

    let identity = serde_json::to_value(world.node(voter).identity()).unwrap();
    let start = identity["starts"].as_array().and_then(|it| it.last()).expect("it has started");
    status["echo"]["process"] = start["boot"].clone();
    status["echo"]["tick"] = json!(0);
    alter(&mut status);
    require_disbelief(world, removed, voter, &status)?;
    let keeps_id = world.node(voter).identity().rejoin.is_none();
    // The disk is no copy in truth, so it loses power before it has saved that.
    world.restart(&[voter], Stop::PowerLoss, &[])?;
    Ok(keeps_id)
}

fn gives_up_id(world: &mut World, alter: fn(&mut Value)) -> Checked {
    require!(!boots(world, alter)?, OldDisk, "it goes on under the original's id");
    Ok(())
}

/// The other member still calls it. It has seen the original start again, or get further, or has gone on itself.
#[test]
pub fn a_sole_voter_that_boots_on_a_copy_believes_the_member_that_the_copy_has_removed() {
    let plan = Plan::plain(Strict, 2);
    heals(&plan, |world| {
        require!(boots(world, |_| {})?, NoFalseAlarm, "a removed member has unseated it");
        Ok(())
    });
    let scenarios: [Scenario; 3] = [
        |world| gives_up_id(world, |status| status["witnessed"]["process"] = json!(7)),
        |world| gives_up_id(world, |status| status["witnessed"]["durable_commit"] = json!(1000)),
        |world| gives_up_id(world, |status| status["progress"]["durable_commit"] = json!(1000)),
    ];
    for scenario in scenarios {
        catches(Mutant::IgnoreOutsidersTestimony, Promise::OldDisk, &plan, scenario);
    }
}

#[test]
fn a_relaxed_sole_voter_that_boots_on_a_copy_believes_a_former_member() {
    heals(&Plan::plain(Relaxed, 2), |world| {
        gives_up_id(world, |status| status["witnessed"]["process"] = json!(7))
    });
}
