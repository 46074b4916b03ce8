//! Buyers at every node sell from one capacity with `Add`, while leaders are lost.

use std::sync::Arc;

use tidemark_core::{Failure, Operation};
use tidemark_etcd::pb::request_op::Request as Op;
use tidemark_etcd::pb::{AddRequest, PutRequest, RequestOp, TxnRequest};
use tidemark_kv::{Keys, Refusal, Request, Table};
use tidemark_log::Mode::Strict;
use tidemark_mutant::Mutant;

use super::scenario::{breaks, heals};
use crate::agenda::TICK;
use crate::clients::{CallId, RequestKind};
use crate::faults::{Fault, Stop};
use crate::plan::Plan;
use crate::violation::{Checked, Promise, require};
use crate::world::World;

const KEY: &str = "~tonnes";
const CAPACITY: i64 = 100;
const MACHINES: usize = 5;

/// Makes `op` in a transaction with a booking, whose value names the call.
fn book(world: &mut World, machine: usize, op: Op) -> CallId {
    let id = world.calls.next_id();
    let Request::Put(booking) = world.clients.draw_request(RequestKind::Put, id, &mut world.rng)
    else {
        unreachable!("that is its kind")
    };
    let booking = Op::RequestPut(PutRequest { prev_kv: false, ..booking });
    let success = [op, booking].map(|op| RequestOp { request: Some(op) }).into();
    let txn = Request::Txn(TxnRequest { success, ..TxnRequest::default() });
    world.call(machine, Operation::Kv(Arc::new(txn)))
}

fn sell(world: &mut World, machine: usize, amount: i64) -> CallId {
    let add = AddRequest { key: KEY.into(), delta: -amount, ..AddRequest::default() };
    book(world, machine, Op::RequestAdd(add))
}

/// The usual checks compare each entry and answer with a serial evaluation. This one only adds up what buyers were told.
fn sell_out(world: &mut World) -> Checked {
    let capacity =
        PutRequest { key: KEY.into(), value: CAPACITY.to_string().into(), ..PutRequest::default() };
    let opening = book(world, 0, Op::RequestPut(capacity));
    require!(world.answer_to(opening)?.is_ok(), Liveness, "the capacity was not put");
    let mut sales = Vec::new();
    for _ in 0..6 {
        for _ in 0..16 {
            let (machine, amount) = (world.rng.usize(..MACHINES), world.rng.i64(1..=3));
            sales.push((sell(world, machine, amount), amount));
        }
        for _ in 0..world.rng.usize(..300) {
            world.step()?;
        }
        let (machine, lasts) = (world.leader().unwrap_or(0), 30 * TICK);
        match world.rng.u8(..4) {
            0 => world.inject(Fault::Stop { machine, how: Stop::Kill, down: lasts })?,
            1 => world.inject(Fault::Pause { machine, lasts })?,
            2 => world.inject(Fault::MoveLeader { machine: (machine + 1) % MACHINES })?,
            _ => world.isolate(&[machine]),
        }
        world.run_for(2 * lasts)?;
        world.network.end_partitions();
        world.catch_up()?;
    }
    let is_sold_out = |answer| matches!(answer, Err(Failure::Refused(Refusal::OutOfBounds)));
    for _ in 0..2 * CAPACITY {
        let sale = sell(world, 0, 1);
        sales.push((sale, 1));
        if is_sold_out(world.answer_to(sale)?) {
            break;
        }
    }

    let (mut sold, mut perhaps_sold) = (0, 0);
    for (sale, amount) in sales {
        match world.calls[sale].answer {
            Some(Ok(_)) => sold += amount,
            None | Some(Err(Failure::OutcomeUnknown(_))) => perhaps_sold += amount,
            Some(Err(_)) => {}
        }
    }
    let state = world.history.state_at(world.history.last_committed())?;
    let left = state.find_value(Table::Keys, KEY.as_bytes()).expect("memory can be read");
    let is_right = left == Some("0".into()) && (sold..=sold + perhaps_sold).contains(&CAPACITY);
    require!(
        is_right,
        Linearizability,
        "{sold} are sold, {perhaps_sold} may be, and {left:?} are left"
    );
    Ok(())
}

#[test]
pub(super) fn a_capacity_is_sold_out_and_never_oversold() {
    let plan = Plan::plain(Strict, MACHINES);
    heals(&plan, sell_out);
    breaks(Promise::Linearizability, Mutant::AddIgnoresBounds, &plan, sell_out);
    breaks(Promise::Linearizability, Mutant::IgnoreOverlay, &plan, sell_out);
}
