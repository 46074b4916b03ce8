//! A node finds out what became of each write that it forwarded, and answers it or sends it again.
//!
//! The checks of every run already require that no call is written twice, and that each answer is
//! the one that its entry gives. These scenarios also require that the client sees no error.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use tidemark_core::{Failure, Operation, PeerMessage};
use tidemark_etcd::pb::PutRequest;
use tidemark_kv::Request;
use tidemark_log::Mode::{Relaxed, Strict};
use tidemark_mutant::Mutant;

use super::scenario::{A_WHILE, Scenario, breaks, heals, is_append};
use crate::agenda::TICK;
use crate::clients::{CallId, RequestKind};
use crate::faults::{Fault, Stop};
use crate::network::Packet;
use crate::plan::Plan;
use crate::violation::{Checked, Promise, require};
use crate::world::{Event, World};

/// Requires that the scenario passes, and that the mutant makes it apply a write twice.
fn catches(mutant: Mutant, plan: &Plan, scenario: Scenario) {
    heals(plan, scenario);
    breaks(Promise::Linearizability, mutant, plan, scenario);
}

/// Writes through each of these machines ten times in every tick, without waiting for answers.
fn load(world: &mut World, machines: &[usize], ticks: u64) -> Checked<Vec<CallId>> {
    let mut calls = Vec::new();
    for _ in 0..10 * ticks {
        for &machine in machines {
            let kinds = [RequestKind::Put, RequestKind::Claim, RequestKind::Release];
            let kind = kinds[world.rng.usize(..kinds.len())];
            calls.push(world.request(machine, kind));
        }
        world.run_for(TICK / 10)?;
    }
    Ok(calls)
}

fn all_succeed(world: &mut World, calls: impl IntoIterator<Item = CallId>) -> Checked {
    for call in calls {
        let answer = world.answer_to(call)?;
        require!(answer.is_ok(), Liveness, "call {call} failed: {answer:?}");
    }
    Ok(())
}

/// A plan with room for the writes of a pause.
fn busy(plan: &Plan) -> Plan {
    let limits = tidemark_core::Limits {
        queue_max: 4096,
        window_max: 256,
        window_old_max: 256,
        ..plan.limits
    };
    Plan { limits, segment_size: 256 << 10, value_bytes_max: 32, ..plan.clone() }
}

/// Loses the leader in the middle of a load on the four followers.
fn lose_the_leader(world: &mut World, fault: fn(usize) -> Fault) -> Checked {
    let [leader, followers @ ..] = world.leader_first::<5>();
    let mut calls = load(world, &followers, 1)?;
    world.inject(fault(leader))?;
    calls.extend(load(world, &followers, 2)?);
    all_succeed(world, calls)
}

#[test]
fn losing_the_leader_costs_the_other_nodes_clients_no_error() {
    let scenarios: [Scenario; 4] = [
        |it| lose_the_leader(it, |machine| Fault::Stop { machine, how: Stop::Kill, down: A_WHILE }),
        |it| lose_the_leader(it, |machine| Fault::Stop { machine, how: Stop::Kill, down: 1 }),
        |it| lose_the_leader(it, |machine| Fault::Pause { machine, lasts: A_WHILE }),
        |it| lose_the_leader(it, |machine| Fault::MoveLeader { machine: (machine + 1) % 5 }),
    ];
    for mode in [Strict, Relaxed] {
        for scenario in scenarios {
            heals(&busy(&Plan::plain(mode, 5)), scenario);
        }
    }
}

#[test]
fn a_deposed_leader_sends_its_own_clients_overwritten_writes_to_its_successor() {
    heals(&Plan::plain(Strict, 3), |world| {
        let [old, ..] = world.leader_first::<3>();
        world.network.drop_if(move |from, to, _| from == old || to == old);
        let calls = [(); 3].map(|()| world.request(old, RequestKind::Put));
        world.until("another leads", |it| it.leader().is_some_and(|leader| leader != old))?;
        world.network.remove_filter();
        all_succeed(world, calls)
    });
}

/// Makes a put through `follower`, and holds back the message that forwards it.
fn delayed_put(world: &mut World, follower: usize) -> Checked<(CallId, Packet)> {
    let held = Rc::new(RefCell::new(None));
    let (holder, sent_at) = (Rc::clone(&held), world.now());
    world.network.drop_if(move |from, to, message| {
        let is_forward = matches!(message, PeerMessage::Forward { .. });
        if is_forward {
            holder.replace(Some(Packet { from, to, sent_at, message: message.clone() }));
        }
        is_forward
    });
    let call = world.request(follower, RequestKind::Put);
    world.until("it is forwarded", |_| held.borrow().is_some())?;
    world.network.remove_filter();
    Ok((call, held.take().expect("awaited")))
}

#[test]
pub fn a_write_that_was_delayed_on_a_broken_connection_is_not_proposed() {
    catches(Mutant::IgnoreFence, &Plan::plain(Strict, 3), |world| {
        let [leader, follower, _] = world.leader_first();
        let (call, delayed) = delayed_put(world, follower)?;
        world.break_connection(follower, leader);
        all_succeed(world, [call])?;
        world.agenda.after(0, Event::Packet(delayed));
        world.run_for(5 * TICK)
    });
}

fn move_leader(world: &mut World, machine: usize) -> Checked {
    world.inject(Fault::MoveLeader { machine })?;
    world.until("it leads", |it| it.leader() == Some(machine))?;
    world.run_for(5 * TICK)
}

#[test]
pub fn a_write_that_was_delayed_until_its_recipient_leads_again_is_not_proposed() {
    catches(Mutant::ProposeInAnyTerm, &Plan::plain(Strict, 3), |world| {
        let [leader, follower, other] = world.leader_first();
        let (call, delayed) = delayed_put(world, follower)?;
        move_leader(world, other)?;
        all_succeed(world, [call])?;
        move_leader(world, leader)?;
        world.agenda.after(0, Event::Packet(delayed));
        world.run_for(5 * TICK)
    });
}

#[test]
pub fn a_fence_is_answered_only_after_the_writes_before_it_have_committed() {
    catches(Mutant::AnswerFenceEarly, &Plan::plain(Strict, 3), |world| {
        let [leader, follower, _] = world.leader_first();
        world.hang_syncs(&[0, 1, 2], 8 * TICK)?;
        let call = world.request(follower, RequestKind::Put);
        world.run_for(TICK)?;
        world.break_connection(follower, leader);
        all_succeed(world, [call])
    });
}

/// Commits a put through `follower`, which receives neither the answer nor any entry.
fn commit_unseen(world: &mut World, follower: usize) -> Checked<CallId> {
    world.network.drop_if(move |_, to, it| to == follower && (is_append(it) || it.is_answer()));
    let call = world.request(follower, RequestKind::Put);
    world.run_for(2 * TICK)?;
    Ok(call)
}

#[test]
pub fn a_follower_that_lags_searches_up_to_the_cutoff_before_it_sends_a_write_again() {
    let scenario: Scenario = |world| {
        let [leader, follower, _] = world.leader_first();
        let call = commit_unseen(world, follower)?;
        world.break_connection(follower, leader);
        world.run_for(8 * TICK)?;
        world.network.remove_filter();
        all_succeed(world, [call])
    };
    catches(Mutant::ResendBeforeCutoff, &Plan::plain(Strict, 3), scenario);
    heals(&Plan { costly_every: Some(1), ..Plan::plain(Strict, 3) }, scenario);
}

/// Its entry is written and uncommitted when the leader stops, and there is no room for recent entries.
#[test]
fn a_follower_finds_its_receipt_although_it_keeps_no_committed_entry_in_memory() {
    let plan =
        Plan { recent_bytes_max: 0, uncommitted_extra_bytes: 1 << 20, ..Plan::plain(Strict, 5) };
    heals(&plan, |world| {
        let [leader, follower, ..] = world.leader_first::<5>();
        world
            .network
            .drop_if(move |from, to, it| from == leader && to != follower && is_append(it));
        let call = world.request(follower, RequestKind::Put);
        world.run_for(2 * TICK)?;
        world.inject(Fault::Pause { machine: leader, lasts: A_WHILE })?;
        all_succeed(world, [call])
    });
}

fn ends_unknown(world: &mut World, call: CallId) -> Checked {
    let answer = world.answer_to(call)?;
    let is_unknown = matches!(answer, Err(Failure::OutcomeUnknown(_)));
    require!(is_unknown, Liveness, "call {call} was answered: {answer:?}");
    Ok(())
}

#[test]
pub fn a_write_whose_entry_may_be_in_a_checkpoint_is_not_sent_again() {
    let plan = Plan { retain_bytes: 0, snapshot_entries: 1, ..Plan::plain(Strict, 3) };
    catches(Mutant::ResendPastSkippedEntries, &plan, |world| {
        let [leader, follower, _] = world.leader_first();
        let call = commit_unseen(world, follower)?;
        let written = world.last(leader).index;
        while world.node(leader).progress().trimmed <= written {
            world.write(leader, 1)?;
        }
        world.network.remove_filter();
        world.break_connection(follower, leader);
        ends_unknown(world, call)
    });
}

#[test]
pub fn a_write_whose_reply_is_too_large_for_its_receipt_is_not_sent_again() {
    let mut plan = Plan { segment_size: 64 << 10, ..Plan::plain(Strict, 3) };
    plan.limits.entry_bytes_max = 16 << 10;
    catches(Mutant::ResendDespiteReceipt, &plan, |world| {
        let [leader, follower, _] = world.leader_first();
        let swap = |world: &mut World| {
            let mut value = (world.calls.next_id() as u64).to_be_bytes().to_vec();
            value.resize(5000, b'.');
            let put = PutRequest {
                key: "a".into(),
                value: value.into(),
                prev_kv: true,
                ..PutRequest::default()
            };
            world.call(follower, Operation::Kv(Arc::new(Request::Put(put))))
        };
        let first = swap(world);
        all_succeed(world, [first])?;
        world.network.drop_if(|_, _, message| message.is_answer());
        let second = swap(world);
        world.run_for(5 * TICK)?;
        world.network.remove_filter();
        world.break_connection(follower, leader);
        ends_unknown(world, second)
    });
}

#[test]
pub fn a_write_that_a_power_cut_may_have_taken_is_not_sent_again() {
    catches(Mutant::ResendPastVoidEntries, &Plan::plain(Relaxed, 3), |world| {
        let learner = world.add_learner()?;
        world.hang_syncs(&[0, 1, 2], 10 * TICK)?;
        let call = commit_unseen(world, learner)?;
        world.restart(&[0, 1, 2], Stop::PowerLoss, &[])?;
        world.network.remove_filter();
        world.until("it is answered", |it| it.calls[call].answer.is_some())?;
        world.run_for(A_WHILE)
    });
}
