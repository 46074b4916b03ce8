//! The real decisions of locks and elections, and the real sequencer, while any step of a call is held up, cancellations
//! are lost, and writes land long after their calls have ended.
//!
//! A client that was told that it holds the lock must be at the head of the queue, with its last value. One that has left must stay away.

mod call;
mod client;
mod world;

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_core::Failure;
use tidemark_etcd::pb::request_op::Request as Op;
use tidemark_etcd::pb::{DeleteRangeRequest, PutRequest, RequestOp, TxnRequest};
use tidemark_mutant::{Mutant, activate};

use self::call::{Line, Method, call};
use self::client::{Belief, Client};
use self::world::World;

/// A mutant must fail one of the runs that pass without it.
const SEEDS: u64 = 1500;
const TURNS: usize = 6;
const STEPS_MAX: u64 = 200_000;

fn run(seed: u64) -> Result<(), String> {
    let world = World::new(seed, true);
    let start = |lease| {
        world.state().grant(lease);
        let (belief, over_json) = (Arc::new(Mutex::new(Belief::Absent)), world.one_in(4));
        let client = Client { world: world.clone(), lease, over_json, belief: Arc::clone(&belief) };
        world.spawn(client.run(TURNS));
        (lease, belief)
    };
    let clients: Vec<_> = (1..=1 + (seed % 3).cast_signed()).map(start).collect();
    while world.step() {
        if world.one_in(500) {
            world.state().elect();
        }
        let (queue, now) = {
            let mut state = world.state();
            (state.queue(), state.now)
        };
        for (lease, belief) in &clients {
            let belief = belief.lock();
            let is_true = match &*belief {
                Belief::Absent => queue.iter().all(|row| row.lease != *lease),
                Belief::Unsure => true,
                Belief::Holds(value) => queue.first().is_some_and(|head| {
                    head.lease == *lease && value.as_ref().is_none_or(|it| *it == head.value)
                }),
            };
            if !is_true || now > STEPS_MAX {
                return Err(format!("seed {seed}, step {now}: {lease} is {belief:?} in {queue:?}"));
            }
        }
    }
    Ok(())
}

#[test]
fn a_late_write_neither_ends_a_hold_nor_takes_the_lock_for_nobody() {
    assert_eq!((0..SEEDS).try_for_each(run), Ok(()));
}

pub(super) fn random_runs_notice(mutant: Mutant) -> bool {
    let _active = activate(Some(mutant));
    (0..SEEDS).try_for_each(run).is_err()
}

/// Lets everything happen that can without another call.
fn settle(world: &World) {
    for _ in 0..500 {
        world.step();
    }
}

fn begin(world: &World, method: Method) -> Arc<Line> {
    let line = call(world, method, false);
    settle(world);
    line
}

/// A holder, and a candidate behind it that has a call open for each of `values`.
fn candidate_behind_a_holder(values: &[&'static str]) -> (World, Arc<Line>, Vec<Arc<Line>>) {
    let world = World::new(0, false);
    let campaign = |lease, value: &&'static str| {
        begin(&world, Method::Acquire { lease, value: Some(Bytes::from(*value)) })
    };
    world.state().grant(1);
    world.state().grant(2);
    let holder = campaign(1, &"holder");
    let calls = values.iter().map(|value| campaign(2, value)).collect();
    (world, holder, calls)
}

fn cancel(world: &World, line: &Line) {
    line.cancelled_at.set(0).unwrap();
    settle(world);
}

#[test]
fn a_candidate_that_cancels_all_its_values_leaves_in_whichever_order() {
    for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        let (world, _, calls) = candidate_behind_a_holder(&["first", "second", "third"]);
        for number in order {
            cancel(&world, &calls[number]);
        }
        assert_eq!(world.state().queue().len(), 1, "{order:?}");
    }
}

#[test]
fn a_candidate_that_cancels_two_values_leaves_although_the_holder_leaves_just_then() {
    let (world, holder, calls) = candidate_behind_a_holder(&["first", "second"]);
    cancel(&world, &calls[1]);
    let held = holder.outcome.get().cloned().unwrap().unwrap();
    let delete = DeleteRangeRequest { key: held.key, ..Default::default() };
    let op = Op::RequestDeleteRange(delete);
    let success = vec![RequestOp { request: Some(op) }];
    world.state().txn(TxnRequest { success, ..Default::default() }).unwrap();
    cancel(&world, &calls[0]);
    assert_eq!(world.state().queue(), []);
}

#[test]
fn a_creator_whose_key_a_guest_has_won_with_has_an_unknown_outcome() {
    let world = World::new(0, false);
    world.state().grant(1);
    let lock = Method::Acquire { lease: 1, value: None };
    let first = call(&world, lock.clone(), false);
    while world.state().queue().is_empty() {
        world.step();
    }
    let held_up = world.take_tasks();
    assert!(begin(&world, lock).outcome.get().unwrap().is_ok());
    for task in held_up {
        world.spawn(task);
    }
    cancel(&world, &first);
    assert!(matches!(first.outcome.get(), Some(Err(Failure::OutcomeUnknown(_)))));
    assert_eq!(world.state().queue().len(), 1);
}

#[test]
fn a_release_whose_key_keeps_being_written_ends_and_names_the_remedy() {
    let (world, holder, _) = candidate_behind_a_holder(&[]);
    let held = holder.outcome.get().cloned().unwrap().unwrap();
    let put = PutRequest { key: held.key.clone(), lease: held.lease, ..Default::default() };
    let success = vec![RequestOp { request: Some(Op::RequestPut(put)) }];
    let resignation = call(&world, Method::Resign(held), false);
    for _ in 0..1000 {
        world.state().txn(TxnRequest { success: success.clone(), ..Default::default() }).unwrap();
        world.step();
    }
    let why = resignation.outcome.get().cloned().unwrap().unwrap_err();
    assert!(why.to_string().contains("delete the key"), "{why}");
}

/// A known issue. The node cannot tell the key of a join whose outcome is unknown from that of a retry.
#[test]
#[should_panic(expected = "has left its key")]
fn a_call_that_fails_and_is_never_repeated_leaves_no_key() {
    for seed in 0..SEEDS {
        let world = World::new(seed, true);
        world.state().grant(1);
        let line = call(&world, Method::Acquire { lease: 1, value: None }, false);
        while world.step() {}
        let has_won = line.outcome.get().unwrap().is_ok();
        assert!(has_won || world.state().queue().is_empty(), "seed {seed} has left its key");
    }
}
