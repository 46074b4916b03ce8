//! A leader is restored with its memory, no clock shows it, and its second entries get into other logs.

use std::sync::Arc;

use fastrand::Rng;
use tidemark_core::{Operation, PeerMessage};
use tidemark_kv::Request;
use tidemark_log::Mode::{Relaxed, Strict};
use tidemark_mutant::Mutant;
use tidemark_replica::{MessageKind, Waiting};

use super::doubt::catches;
use super::restores::restore_leader_and_write;
use super::scenario::{
    A_WHILE, LONG, Scenario, breaks, ends_in, heals, heals_or_awaits_operator, is_append,
};
use crate::agenda::TICK;
use crate::clients::RequestKind;
use crate::coverage::CoverageMark;
use crate::faults::{Fault, Stop};
use crate::machine::MachineSet;
use crate::plan::Plan;
use crate::violation::{Checked, Promise, require};
use crate::world::World;

fn rest<const N: usize>(world: &mut World) -> Checked<([usize; N], World)> {
    world.may_fork_spread = true;
    world.rest_and_take_images()
}

/// Only one follower stores the next write, which therefore does not commit.
fn write_to_holder_alone(world: &mut World, leader: usize, holder: usize) -> Checked {
    world.network.drop_if(move |_, to, it| to != holder && is_append(it));
    world.request(leader, RequestKind::Put);
    world.run_for(2 * TICK)
}

fn is_status(message: &PeerMessage) -> bool {
    matches!(message, PeerMessage::Replica(it) if it.kind() == MessageKind::Status)
}

fn require_halted(world: &World, machine: usize) -> Checked {
    let has_halted = matches!(world.node(machine).waiting(), Some(Waiting::Halted(_)));
    require!(has_halted, OneHistory, "n{machine} holds a fork, and has not halted");
    Ok(())
}

/// Nobody who is up knows of the first entry, so that election is like any other.
#[test]
pub fn the_holder_of_a_first_entry_halts_under_a_leader_that_was_elected_with_the_second() {
    catches(Mutant::AppendToFork, Promise::OneHistory, &Plan::plain(Strict, 5), |world| {
        let ([leader, holder, behind @ ..], mut images) = rest::<5>(world)?;
        write_to_holder_alone(world, leader, holder)?;
        world.switch_off(&[leader, holder])?;
        world.switch_off(&behind)?;
        world.network.remove_filter();
        restore_leader_and_write(world, leader, &mut images)?;
        world.run_for(A_WHILE)?;
        world.restart(&behind, Stop::PowerLoss, &[])?;
        world.run_for(2 * A_WHILE)?;
        world.write(behind[0], 1)?;
        // The leader no longer has the hash in memory, so only the holder can compare.
        for machine in [leader].into_iter().chain(behind) {
            world.restart(&[machine], Stop::Clean, &[])?;
            world.run_for(A_WHILE)?;
        }
        world.restart(&[holder], Stop::PowerLoss, &[])?;
        world.run_for(2 * A_WHILE)?;
        require_halted(world, holder)
    });
}

/// Three writes commit without the `behind` ones, which then boot beside the restored leader.
fn give_fork_to(
    world: &mut World,
    images: &mut World,
    (leader, holders, behind): (usize, &[usize], &[usize]),
    holders_stop: Stop,
) -> Checked {
    world.isolate(behind);
    world.write(leader, 3)?;
    let sold = world.last(leader);
    for &machine in holders {
        world.inject(Fault::Stop { machine, how: holders_stop, down: LONG })?;
    }
    world.switch_off(&[&[leader], behind].concat())?;
    world.isolate_only(&[]);
    restore_leader_and_write(world, leader, images)?;
    world.restart(behind, Stop::PowerLoss, &[])?;
    world.until("their logs are longer", |it| behind.iter().all(|at| it.last(*at) > sold))?;
    world.run_for(A_WHILE)
}

#[test]
pub fn followers_that_have_stored_a_fork_are_not_elected_by_those_that_hold_the_sales() {
    let plan = Plan::plain(Strict, 5);
    let scenario: Scenario = |world| {
        let ([leader, b, c, d, e], mut images) = rest(world)?;
        give_fork_to(world, &mut images, (leader, &[b, c], &[d, e]), Stop::Kill)?;
        world.switch_off(&[leader])?;
        for holder in [b, c] {
            world.boot_after(holder, 1);
        }
        world.run_for(3 * A_WHILE)?;
        require!(world.leader().is_none(), Durability, "a leader was elected without the sales");
        Ok(())
    };
    ends_in(CoverageMark::AwaitsOperator, &plan, scenario);
    // With the mutant, the holders of the sales halt under the leader that they have elected.
    breaks(Promise::NoFalseAlarm, Mutant::CountForkedVote, &plan, scenario);
}

/// Each of the two followers sees what it would if the other had the fork.
#[test]
pub fn a_cluster_that_a_fork_has_split_in_half_commits_nothing_and_says_so() {
    let plan = Plan::plain(Strict, 3);
    let scenario: Scenario = |world| {
        let ([leader, holder, behind], mut images) = rest(world)?;
        give_fork_to(world, &mut images, (leader, &[holder], &[behind]), Stop::PowerLoss)?;
        world.network.cut(MachineSet::of([holder]), MachineSet::of([leader]), LONG);
        world.boot_after(holder, 1);
        world.run_for(2 * A_WHILE)?;
        world.isolate_only(&[]);
        world.run_for(A_WHILE)?;
        for machine in [holder, behind] {
            let says_so = matches!(world.node(machine).waiting(), Some(Waiting::Forked(_)));
            require!(says_so, Liveness, "n{machine} is silent{}", world.cluster().describe());
        }
        require_halted(world, leader)
    };
    ends_in(CoverageMark::AwaitsOperator, &plan, scenario);
}

/// The holder of the sales is up, but cannot reach the leader. Neither of the others has a fork yet.
#[test]
pub fn a_rebooted_voter_is_not_confirmed_without_the_entries_that_its_leader_has_forgotten() {
    let plan = Plan::plain(Strict, 3);
    let scenario: Scenario = |world| {
        let (all @ [leader, holder, behind], mut images) = rest(world)?;
        world.isolate(&[behind]);
        world.write(leader, 3)?;
        world.switch_off(&all)?;
        world.isolate_only(&[]);
        world.network.cut(MachineSet::of([holder]), MachineSet::of([leader]), LONG);
        world.network.cut(MachineSet::of([leader]), MachineSet::of([holder]), LONG);
        world.restore(leader, &mut images)?;
        world.restart(&[holder, behind], Stop::PowerLoss, &[])?;
        world.run_for(8 * TICK)?;
        world.request(leader, RequestKind::Put);
        world.run_for(A_WHILE)?;
        world.isolate_only(&[]);
        world.run_for(A_WHILE)
    };
    ends_in(CoverageMark::AwaitsOperator, &plan, scenario);
    breaks(Promise::OneHistory, Mutant::ConfirmBesideFork, &plan, scenario);
}

#[test]
pub fn a_restored_leader_serves_no_read_beside_entries_that_it_has_forgotten() {
    catches(Mutant::IgnoreLongerLog, Promise::Linearizability, &Plan::plain(Strict, 3), |world| {
        let (all @ [leader, others @ ..], mut images) = rest::<3>(world)?;
        world.write(leader, 3)?;
        world.switch_off(&all)?;
        world.restore(leader, &mut images)?;
        world.restart(&others, Stop::PowerLoss, &[])?;
        world.request(leader, RequestKind::Read);
        world.run_for(2 * A_WHILE)
    });
}

/// The next call, as a put of this key.
fn put(world: &mut World, key: &'static str) -> Operation {
    let id = world.calls.next_id();
    let mut request = world.clients.draw_request(RequestKind::Put, id, &mut world.rng);
    if let Request::Put(put) = &mut request {
        put.key = key.into();
    }
    Operation::Kv(Arc::new(request))
}

/// Two clients buy slot `a`, one before the restore and one after. A third repeats its write of `b`.
#[test]
pub fn a_fork_is_found_although_it_ends_in_the_same_write() {
    catches(Mutant::NoLinks, Promise::OneHistory, &Plan::plain(Strict, 5), |world| {
        let ([leader, ..], mut images) = world.rest_and_take_images::<5>()?;
        let sale = put(world, "a");
        let call = world.call(leader, sale);
        world.answer_to(call)?.expect("the cluster is sound");
        let repeated = put(world, "b");
        let call = world.call(leader, repeated.clone());
        world.answer_to(call)?.expect("the cluster is sound");
        world.isolate(&[leader]);
        world.restore(leader, &mut images)?;
        for operation in [put(world, "a"), repeated] {
            world.call(leader, operation);
            world.run_for(TICK)?;
        }
        world.restart(&[leader], Stop::Kill, &[])?;
        world.isolate_only(&[]);
        world.run_for(2 * A_WHILE)
    });
}

/// The acknowledgements of the first entry arrive after the restore, and before any status.
#[test]
pub fn a_restored_leader_takes_no_acknowledgement_of_the_first_entry_for_the_second() {
    catches(Mutant::CountForkedAck, Promise::Majority, &Plan::plain(Strict, 3), |world| {
        let ([leader, others @ ..], mut images) = rest::<3>(world)?;
        world.hang_syncs(&others, 6 * TICK)?;
        world.request(leader, RequestKind::Put);
        world.run_for(TICK)?;
        world.network.drop_if(|_, _, it| is_status(it) || is_append(it));
        world.restore_at_once(leader, &mut images);
        world.request(leader, RequestKind::Put);
        world.run_for(8 * TICK)?;
        world.network.remove_filter();
        world.run_for(A_WHILE)
    });
}

/// The answer to its read, or to its write, names a committed position at which it holds the first entry.
#[test]
pub fn a_follower_commits_no_entry_on_the_word_of_a_leader_that_has_another_there() {
    fn ask_through_holder(world: &mut World, kind: RequestKind) -> Checked {
        let ([leader, holder, ..], mut images) = rest::<5>(world)?;
        write_to_holder_alone(world, leader, holder)?;
        world.network.drop_if(move |from, _, it| from == holder || is_append(it));
        world.run_for(TICK)?;
        world.network.drop_if(move |from, to, it| {
            let is_between = [from, to] == [leader, holder] || [from, to] == [holder, leader];
            is_status(it) || (is_between && matches!(it, PeerMessage::Replica(_)))
        });
        world.restore_at_once(leader, &mut images);
        if kind == RequestKind::Read {
            world.write(leader, 1)?;
        }
        world.request(holder, kind);
        world.run_for(4 * TICK)?;
        world.network.remove_filter();
        world.run_for(A_WHILE)
    }
    let plan = Plan::plain(Strict, 5);
    heals(&plan, |world| ask_through_holder(world, RequestKind::Read));
    catches(Mutant::CommitByPosition, Promise::OneHistory, &plan, |world| {
        ask_through_holder(world, RequestKind::Put)
    });
}

/// The seed chooses who stores the first writes, who loses power, when they boot, whether the leader
/// then crashes, and whom it meets first.
fn fork_at_random<const N: usize>(world: &mut World) -> Checked {
    let rng = &mut Rng::with_seed(world.plan.seed);
    let (all, mut images) = rest::<N>(world)?;
    let (leader, others) = (all[0], &all[1..]);
    let some = |rng: &mut Rng| -> Vec<usize> {
        let share = rng.u8(..5);
        others.iter().copied().filter(|_| rng.u8(..4) < share).collect()
    };
    let pause = |rng: &mut Rng| {
        let longest = [2 * TICK, 30 * TICK, 2 * A_WHILE][rng.usize(..3)];
        rng.u64(1..longest)
    };
    world.isolate(&others[..rng.usize(..N - 1)]);
    for _ in 0..rng.u8(1..7) {
        world.request(leader, RequestKind::Put);
        world.run_for(rng.u64(1..TICK))?;
    }
    if world.plan.mode == Relaxed {
        // No node could tell if a power cut took every other copy of them.
        world.run_for(world.latency.unsynced_max + 2 * TICK)?;
    }
    let off = if rng.bool() { others.to_vec() } else { some(rng) };
    world.switch_off(&off)?;
    world.switch_off(&[leader])?;
    world.isolate_only(&[leader]);
    world.run_for(pause(rng))?;
    world.restore(leader, &mut images)?;
    for &machine in &off {
        world.boot_after(machine, pause(rng));
    }
    world.isolate_only(&some(rng));
    for _ in 0..rng.u8(1..7) {
        world.request(leader, RequestKind::Put);
        world.run_for(rng.u64(1..2 * TICK))?;
    }
    world.run_for(pause(rng))?;
    if let Some(how) = [None, Some(Stop::Kill), Some(Stop::PowerLoss)][rng.usize(..3)] {
        world.restart(&[leader], how, &[])?;
    }
    world.isolate_only(&some(rng));
    world.run_for(2 * A_WHILE)?;
    world.isolate_only(&[]);
    world.run_for(2 * A_WHILE)
}

#[test]
fn no_fork_commits_beside_its_rival_whoever_crashes_or_lags() {
    for mode in [Strict, Relaxed] {
        heals_or_awaits_operator(&Plan::plain(mode, 3), fork_at_random::<3>);
        heals_or_awaits_operator(&Plan::plain(mode, 5), fork_at_random::<5>);
    }
}
