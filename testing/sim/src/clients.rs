//! The clients and their workload, which books and frees a few slots, one key for each slot.
//!
//! Every value begins with the number of the call that wrote it, so that the checks can tell which
//! call a committed entry came from.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::task::Waker;

use bytes::{Buf, BufMut, Bytes};
use fastrand::Rng;
use tidemark_core::{BarrierId, Operation};
use tidemark_etcd::pb::compare::{CompareResult, CompareTarget, TargetUnion};
use tidemark_etcd::pb::request_op::Request as Op;
use tidemark_etcd::pb::{
    Compare, DeleteRangeRequest, PutRequest, RangeRequest, RequestOp, TxnRequest,
};
use tidemark_kv::{RECEIPT_REPLY_BYTES_MAX, Request};

use crate::agenda::{TICK, Time};
use crate::plan::Plan;
use crate::random::pick;

/// A call's number. A call is one request from a client or an operator to one node.
pub type CallId = usize;

/// A request that would otherwise write no value also writes this key, to leave its number.
const RECEIPT: &str = "receipt";

/// How often a [`RequestKind::PutAndList`] reads every slot.
const LISTINGS: usize = 100;
/// Enough for the reply to any request.
pub const LARGE_REPLY_BYTES_MAX: usize = 1 << 20;

/// What a client can ask of a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestKind {
    /// Overwrite it, and learn what it held.
    Put,
    /// Overwrite it, and learn nothing.
    BlindPut,
    /// Overwrite it under this lease.
    #[cfg(test)]
    Hold(i64),
    /// Take it if it is free, or else learn who has it.
    Claim,
    /// Free it if it is taken.
    Release,
    /// Touch it without a new value, which is refused if it is free.
    Renew,
    /// Overwrite it, and read every slot so often that the reply may have to travel in parts.
    PutAndList,
    /// Read every slot, linearizably.
    Read,
    /// Read every slot from whatever state the node has.
    ReadLocally,
    /// Read it and one other slot by their keys, linearizably.
    Look,
    /// Read it from whatever state the node has.
    LookLocally,
}

impl RequestKind {
    fn draw(rng: &mut Rng) -> Self {
        match rng.u8(..20) {
            0 if rng.u8(..8) == 0 => Self::PutAndList,
            0..2 => Self::Put,
            2..4 => Self::BlindPut,
            4..8 => Self::Claim,
            8..11 => Self::Release,
            11 => Self::Renew,
            12..15 => Self::Read,
            15 => Self::ReadLocally,
            16..19 => Self::Look,
            _ => Self::LookLocally,
        }
    }
}

/// Whether a client has given up its call. As `h2` does, it wakes the node that has asked about that.
#[derive(Debug, Default)]
pub struct Cancellation {
    is_cancelled: Cell<bool>,
    waker: RefCell<Option<Waker>>,
}

impl Cancellation {
    pub fn cancel(&self) {
        self.is_cancelled.set(true);
        if let Some(waker) = self.waker.take() {
            waker.wake();
        }
    }
}

/// What a node keeps of a call.
#[derive(Debug)]
pub struct Caller {
    pub id: CallId,
    /// It is set when the client gives up.
    pub cancellation: Rc<Cancellation>,
    /// It is set if this is no client's call, but the barrier of some reads.
    pub barrier: Option<BarrierId>,
}

impl tidemark_core::Client for Caller {
    fn has_left(&mut self, waker: &Waker) -> bool {
        self.cancellation.waker.replace(Some(waker.clone()));
        self.cancellation.is_cancelled.get()
    }

    fn reserve_reply(&mut self, _: usize) -> bool {
        !self.id.is_multiple_of(11)
    }
}

/// Decides when clients call, which machine they call, and what they send.
pub struct Clients {
    machines: usize,
    pub keys: u8,
    value_bytes_max: usize,
    gap_max: Time,
    is_stopped: bool,
}

impl Clients {
    pub fn new(plan: &Plan) -> Self {
        Self {
            machines: plan.machines(),
            keys: plan.keys,
            value_bytes_max: plan.value_bytes_max,
            gap_max: plan.call_gap_max,
            is_stopped: false,
        }
    }

    /// Ends the random load. From now on the only calls are those that a script makes.
    pub fn stop(&mut self) {
        self.is_stopped = true;
    }

    /// The time until the next burst of calls.
    pub fn draw_gap(&self, rng: &mut Rng) -> Time {
        rng.u64(1..=self.gap_max)
    }

    /// How many calls are made at once.
    pub fn draw_burst(&self, rng: &mut Rng) -> usize {
        if self.is_stopped {
            0
        } else if rng.u8(..16) == 0 {
            rng.usize(2..10)
        } else {
            1
        }
    }

    /// The machine and the kind of the next call. Clients favour a node that believes it leads.
    pub fn draw_call(&self, rng: &mut Rng, leads: impl Fn(usize) -> bool) -> (usize, RequestKind) {
        let first = rng.usize(..self.machines);
        let second = rng.usize(..self.machines);
        (if leads(second) { second } else { first }, RequestKind::draw(rng))
    }

    /// How long the client of the next call waits, if it gives up early.
    pub fn draw_patience(rng: &mut Rng) -> Option<Time> {
        (rng.u8(..24) == 0).then(|| rng.u64(..2 * TICK))
    }

    /// A read at `revision`, alone or after a put.
    pub fn draw_past_request(&self, revision: i64, id: CallId, rng: &mut Rng) -> Request {
        let kind =
            pick(rng, [RequestKind::Read, RequestKind::ReadLocally, RequestKind::LookLocally]);
        let [Request::Range(range), Request::Put(put)] =
            [kind, RequestKind::Put].map(|kind| self.draw_request(kind, id, rng))
        else {
            unreachable!("those are their kinds")
        };
        let range = RangeRequest { revision, ..range };
        match rng.u8(..4) {
            0 => {
                // Our segments have no room for a receipt with more than one value.
                let put = Op::RequestPut(PutRequest { prev_kv: false, ..put });
                txn(vec![], vec![put, Op::RequestRange(RangeRequest { limit: 1, ..range })], vec![])
            }
            _ => Request::Range(range),
        }
    }

    /// A delete of several slots, perhaps only if none of them has been overwritten often.
    pub fn draw_large_delete(&self, id: CallId, rng: &mut Rng) -> Request {
        let Request::Put(put) = self.draw_request(RequestKind::Put, id, rng) else {
            unreachable!("that is its kind")
        };
        let receipt = PutRequest { key: RECEIPT.into(), prev_kv: false, ..put };
        let (key, range_end) =
            (Bytes::from(pick(rng, ["a", "b"])), Bytes::from(pick(rng, ["e", "g"])));
        let is_new = Compare {
            result: CompareResult::Less.into(),
            target: CompareTarget::Version.into(),
            key: key.clone(),
            range_end: range_end.clone(),
            target_union: Some(TargetUnion::Version(rng.i64(2..5))),
        };
        let delete = Op::RequestDeleteRange(DeleteRangeRequest { key, range_end, prev_kv: false });
        let compare = if rng.bool() { vec![is_new] } else { vec![] };
        txn(compare, vec![delete, Op::RequestPut(receipt)], vec![])
    }

    /// A request of that kind for a random slot.
    pub fn draw_request(&self, kind: RequestKind, id: CallId, rng: &mut Rng) -> Request {
        let key = Bytes::from(vec![b'a' + rng.u8(..self.keys)]);
        let mut value = Vec::new();
        value.put_u64(id as u64);
        value.resize(rng.usize(8..=self.value_bytes_max), b'.');
        if kind == RequestKind::PutAndList {
            // The server's segments have room for the largest receipt, but ours do not.
            value.resize(value.len().max(RECEIPT_REPLY_BYTES_MAX / LISTINGS + 1), b'.');
        }
        let put = PutRequest { key: key.clone(), value: value.into(), ..PutRequest::default() };
        let receipt = Op::RequestPut(PutRequest { key: RECEIPT.into(), ..put.clone() });
        let all =
            RangeRequest { key: "a".into(), range_end: "{".into(), ..RangeRequest::default() };
        match kind {
            RequestKind::Put => Request::Put(PutRequest { prev_kv: true, ..put }),
            RequestKind::BlindPut => Request::Put(put),
            #[cfg(test)]
            RequestKind::Hold(lease) => Request::Put(PutRequest { lease, ..put }),
            RequestKind::Claim => {
                let owner = RangeRequest { key: key.clone(), ..RangeRequest::default() };
                txn(vec![is_free(key)], vec![Op::RequestPut(put)], vec![Op::RequestRange(owner)])
            }
            RequestKind::Release => {
                let delete =
                    DeleteRangeRequest { key: key.clone(), prev_kv: true, range_end: Bytes::new() };
                txn(vec![is_free(key)], vec![], vec![Op::RequestDeleteRange(delete), receipt])
            }
            RequestKind::Renew => {
                let touch = PutRequest { key, ignore_value: true, ..PutRequest::default() };
                txn(vec![], vec![Op::RequestPut(touch), receipt], vec![])
            }
            RequestKind::PutAndList => {
                let listings = std::iter::repeat_n(Op::RequestRange(all), LISTINGS);
                txn(vec![], [Op::RequestPut(put)].into_iter().chain(listings).collect(), vec![])
            }
            RequestKind::Read => Request::Range(all),
            RequestKind::ReadLocally => Request::Range(RangeRequest { serializable: true, ..all }),
            RequestKind::Look => {
                let get = |key| Op::RequestRange(RangeRequest { key, ..RangeRequest::default() });
                txn(vec![], vec![get(key), get(vec![b'a' + rng.u8(..self.keys)].into())], vec![])
            }
            RequestKind::LookLocally => {
                Request::Range(RangeRequest { key, serializable: true, ..RangeRequest::default() })
            }
        }
    }
}

/// The call that wrote this value.
pub fn writer_of(mut value: impl Buf) -> CallId {
    value.get_u64() as CallId
}

/// Whether this is a [`RequestKind::PutAndList`].
pub fn has_large_reply(operation: &Operation) -> bool {
    let Operation::Kv(request) = operation else { return false };
    matches!(request.body(), Request::Txn(txn) if txn.success.len() > LISTINGS)
}

fn is_free(key: Bytes) -> Compare {
    Compare {
        result: CompareResult::Equal.into(),
        target: CompareTarget::Create.into(),
        key,
        target_union: Some(TargetUnion::CreateRevision(0)),
        ..Compare::default()
    }
}

fn txn(compare: Vec<Compare>, success: Vec<Op>, failure: Vec<Op>) -> Request {
    let branch = |ops: Vec<Op>| ops.into_iter().map(|op| RequestOp { request: Some(op) }).collect();
    Request::Txn(TxnRequest { compare, success: branch(success), failure: branch(failure) })
}

#[cfg(test)]
mod tests {
    use tidemark_log::Mode;

    use super::*;

    fn clients() -> (Clients, Rng) {
        (Clients::new(&Plan::plain(Mode::Strict, 3)), Rng::with_seed(0))
    }

    #[test]
    fn a_value_names_the_call_that_wrote_it() {
        let (clients, mut rng) = clients();
        let Request::Put(put) = clients.draw_request(RequestKind::Put, 77, &mut rng) else {
            panic!("it is not a put");
        };
        assert_eq!(writer_of(put.value), 77);
    }

    #[test]
    fn every_machine_is_called_and_a_leader_most_often() {
        let ((clients, mut rng), mut calls) = (clients(), [0; 5]);
        for _ in 0..1000 {
            calls[clients.draw_call(&mut rng, |machine| machine == 4).0] += 1;
        }
        assert!(calls[..4].iter().all(|count| (1..calls[4]).contains(count)), "{calls:?}");
    }

    #[test]
    fn stopped_clients_make_no_calls() {
        let (mut clients, mut rng) = clients();
        assert!(clients.draw_burst(&mut rng) > 0);
        clients.stop();
        assert_eq!(clients.draw_burst(&mut rng), 0);
    }
}
