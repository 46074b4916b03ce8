//! Writes that are forwarded, ordered and answered together each still have their own outcome.

use std::cell::Cell;
use std::rc::Rc;

use tidemark_core::{Limits, Operation, PeerMessage};
use tidemark_kv::Cost;
use tidemark_log::Mode::Strict;
use tidemark_mutant::Mutant;

use super::scenario::{A_WHILE, Scenario, breaks, heals};
use crate::agenda::TICK;
use crate::clients::{CallId, RequestKind};
use crate::faults::{Fault, Stop};
use crate::plan::Plan;
use crate::violation::{Checked, Promise, require};
use crate::world::World;

const KINDS: [RequestKind; 3] = [RequestKind::Put, RequestKind::Claim, RequestKind::Release];

fn roomy(value_bytes_max: usize) -> Plan {
    let plan = Plan::plain(Strict, 3);
    let (queue_bytes_max, overlay_bytes_max) = (8 << 20, 8 << 20);
    let limits = Limits {
        queue_max: 4096,
        window_max: 256,
        window_old_max: 256,
        unapplied_max: 1024,
        queue_bytes_max,
        overlay_bytes_max,
        ..plan.limits
    };
    Plan { limits, segment_size: 1 << 20, value_bytes_max, keys: 64, ..plan }
}

/// Makes calls at a paused node, which finds them all when it wakes.
fn burst(
    world: &mut World,
    machine: usize,
    kinds: &[RequestKind],
    count: usize,
) -> Checked<Vec<CallId>> {
    world.inject(Fault::Pause { machine, lasts: TICK / 2 })?;
    Ok(kinds.iter().cycle().take(count).map(|kind| world.request(machine, *kind)).collect())
}

fn all_succeed(world: &mut World, calls: Vec<CallId>) -> Checked {
    for call in calls {
        let answer = world.answer_to(call)?;
        require!(answer.is_ok(), Liveness, "call {call} failed: {answer:?}");
    }
    Ok(())
}

/// Loses the leader, or only its connection, at a random moment after a batch has been sent.
fn interrupt_a_batch(
    world: &mut World,
    interrupt: fn(&mut World, usize, usize) -> Checked,
) -> Checked {
    let [leader, follower, _] = world.leader_first();
    let has_batch = Rc::new(Cell::new(false));
    let seen = Rc::clone(&has_batch);
    world.network.drop_if(move |_, _, message| {
        if let PeerMessage::Forward { operation: Operation::Records(records), .. } = message {
            seen.set(seen.get() || records.count() > 2);
        }
        false
    });
    let calls = burst(world, follower, &KINDS, 60)?;
    world.until("a batch is forwarded", |_| has_batch.get())?;
    for _ in 0..world.rng.usize(..300) {
        world.step()?;
    }
    interrupt(world, leader, follower)?;
    all_succeed(world, calls)
}

#[test]
fn each_write_of_an_interrupted_batch_takes_effect_once() {
    let scenarios: [Scenario; 4] = [
        |it| {
            interrupt_a_batch(it, |it, machine, _| {
                it.inject(Fault::Stop { machine, how: Stop::Kill, down: A_WHILE })
            })
        },
        |it| {
            interrupt_a_batch(it, |it, machine, _| {
                it.inject(Fault::Pause { machine, lasts: A_WHILE })
            })
        },
        |it| interrupt_a_batch(it, |it, _, machine| it.inject(Fault::MoveLeader { machine })),
        |it| {
            interrupt_a_batch(it, |it, leader, follower| {
                it.break_connection(follower, leader);
                Ok(())
            })
        },
    ];
    // With one write in each round, the term ends or a fence arrives while a batch is partly ordered.
    let limits = Limits { round_max: Cost::default(), ..roomy(32).limits };
    for scenario in scenarios {
        heals(&roomy(32), scenario);
        heals(&Plan { limits, ..roomy(32) }, scenario);
    }
}

/// Makes batches whose reads hang, and has later writes overtake them. Returns before those reads end.
fn overtake_batches(world: &mut World) -> Checked<Vec<CallId>> {
    let [leader, follower, _] = world.leader_first();
    let usual_max = std::mem::replace(&mut world.latency.read.usual_max, 15 * TICK);
    let mut calls = burst(world, follower, &KINDS, 30)?;
    calls.extend(burst(world, leader, &KINDS, 30)?);
    world.run_for(TICK)?;
    world.latency.read.usual_max = usual_max;
    for _ in 0..world.rng.usize(3..8) {
        calls.push(world.request(leader, RequestKind::Put));
        world.run_for(TICK)?;
    }
    Ok(calls)
}

/// The leader stays, hands over, or hands over and leads again, while the first prefetch is still out.
#[test]
pub fn each_write_of_a_recalled_batch_takes_effect_once() {
    let scenario: Scenario = |world| {
        let [leader, _, other] = world.leader_first();
        let calls = overtake_batches(world)?;
        for machine in [other, leader].into_iter().take(world.rng.usize(..3)) {
            world.inject(Fault::MoveLeader { machine })?;
            world.run_for(3 * TICK)?;
        }
        all_succeed(world, calls)?;
        world.run_for(20 * TICK)
    };
    heals(&roomy(32), scenario);
    breaks(Promise::Linearizability, Mutant::OrderRecalledBatch, &roomy(32), scenario);
}

/// The entries are too many for one append, so some batch's are acknowledged in two parts.
#[test]
pub fn a_batch_is_answered_only_once_its_last_entry_has_committed() {
    let scenario: Scenario = |world| {
        let [leader, one, other] = world.leader_first();
        world.isolate(&[other]);
        world
            .network
            .drop_if(move |from, _, message| from == leader && super::scenario::is_append(message));
        let before = world.last(leader).index;
        let calls = burst(world, one, &[RequestKind::Put], 200)?;
        world.until("they are proposed", |it| it.last(leader).index >= before + 200)?;
        world.network.remove_filter();
        all_succeed(world, calls)
    };
    heals(&roomy(3500), scenario);
    breaks(Promise::Linearizability, Mutant::AnswerRunEarly, &roomy(3500), scenario);
}

/// The checks compare each entry and each answer with a serial evaluation. The values are both short and long.
#[test]
fn batches_that_contend_for_a_few_keys_have_the_outcomes_of_single_writes() {
    use RequestKind::{BlindPut, Claim, Release, Renew};
    for (keys, value_bytes_max) in [(1, 300), (3, 1900)] {
        heals(&Plan { keys, ..roomy(value_bytes_max) }, |world| {
            let (mut calls, kinds) =
                (Vec::new(), [BlindPut, Claim, BlindPut, Release, Claim, Claim]);
            for machine in world.leader_first::<3>() {
                calls.extend(burst(world, machine, &kinds, 50)?);
                world.request(machine, Renew);
            }
            all_succeed(world, calls)
        });
    }
}

#[test]
fn the_lost_claims_of_a_batch_are_answered_together() {
    heals(&Plan { keys: 1, ..roomy(32) }, |world| {
        let [_, follower, _] = world.leader_first();
        world.write(follower, 1)?;
        world.run_for(4 * TICK)?;
        let most = Rc::new(Cell::new(0));
        let seen = Rc::clone(&most);
        world.network.drop_if(move |_, _, message| {
            if let PeerMessage::Written { replies, .. } = message {
                seen.update(|it| replies.iter().count().max(it));
            }
            false
        });
        // A node that polls after each call sends each alone.
        for _ in 0..3 {
            let calls = burst(world, follower, &[RequestKind::Claim], 30)?;
            all_succeed(world, calls)?;
        }
        require!(most.get() > 2, Liveness, "no message had over {} replies", most.get());
        Ok(())
    });
}

/// The leader and one follower sleep while the others free the slot. The claim finds them before they know of that.
#[test]
pub fn a_deposed_leaders_word_that_a_slot_is_taken_is_not_passed_on() {
    let scenario: Scenario = |world| {
        let [leader, follower, other, ..] = world.come_to_rest::<5>()?;
        world.write(follower, 1)?;
        world.run_for(4 * TICK)?;
        world.isolate(&[leader, follower]);
        for machine in [leader, follower] {
            world.inject(Fault::Pause { machine, lasts: 55 * TICK })?;
        }
        let release = world.request(other, RequestKind::Release);
        all_succeed(world, vec![release])?;
        world.request(follower, RequestKind::Claim);
        world.run_for(60 * TICK)
    };
    let plan = Plan { keys: 1, ..Plan::plain(Strict, 5) };
    heals(&plan, scenario);
    breaks(Promise::Linearizability, Mutant::AnswerEarlyWithoutNewEntry, &plan, scenario);
}

/// Some claims have found the slot free when the leader hands over, and come back only after it has been sold.
#[test]
pub fn a_write_that_was_prepared_in_an_earlier_term_is_not_ordered() {
    let scenario: Scenario = |world| {
        let [leader, _, other] = world.leader_first();
        let usual_max = std::mem::replace(&mut world.latency.read.usual_max, 20 * TICK);
        let mut calls = Vec::new();
        for _ in 0..50 {
            calls.push(world.request(leader, RequestKind::Claim));
            world.run_for(TICK / 50)?;
        }
        world.latency.read.usual_max = usual_max;
        world.inject(Fault::MoveLeader { machine: other })?;
        world.run_for(3 * TICK)?;
        let sale = world.request(other, RequestKind::Claim);
        all_succeed(world, vec![sale])?;
        world.inject(Fault::MoveLeader { machine: leader })?;
        all_succeed(world, calls)
    };
    let plan = Plan { keys: 1, ..roomy(32) };
    heals(&plan, scenario);
    breaks(Promise::Linearizability, Mutant::AcceptForeignTicket, &plan, scenario);
}

/// The successor is paused, so the hand-over lasts until after the prefetches have ended.
#[test]
fn a_leader_that_is_handing_over_proposes_no_write_that_it_had_begun() {
    heals(&roomy(32), |world| {
        let [leader, _, successor] = world.leader_first();
        let usual_max = std::mem::replace(&mut world.latency.read.usual_max, 3 * TICK);
        let mut calls = Vec::new();
        for _ in 0..50 {
            calls.push(world.request(leader, RequestKind::Put));
            world.run_for(TICK / 50)?;
        }
        world.latency.read.usual_max = usual_max;
        world.inject(Fault::Pause { machine: successor, lasts: 8 * TICK })?;
        world.call(leader, Operation::MoveLeader(world.node(successor).identity().disk));
        world.until("the hand-over begins", |it| it.node(leader).is_handing_over())?;
        let next = world.node(leader).next_index();
        assert!(next.0 < 50, "no write is left to be ordered");
        while world.node(leader).is_handing_over() {
            assert_eq!(world.node(leader).next_index(), next);
            world.step()?;
        }
        all_succeed(world, calls)
    });
}
