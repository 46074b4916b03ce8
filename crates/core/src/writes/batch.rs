//! A *batch* is a few ordinary writes that the leader queues, prefetches and orders together.
//!
//! A batch has one place in each queue, one ticket and one view of the state. The writes that a follower
//! has forwarded together stay the bytes in which they arrived. Whenever something unusual happens to
//! one of them, such as a change of leader, it becomes a [`Call`], and is treated like any other.

use std::ops::RangeInclusive;

use tidemark_kv::{Cancellation, Record, Records};
use tidemark_log::Term;
use tidemark_replica::Name;

use crate::call::{Allowance, Call, Operation, Origin};

/// One thread prefetches the writes of a batch in turn, and takes about 100 µs for this many.
pub(super) const WRITES_MAX: usize = 32;
/// A write that would take a batch beyond this size begins the next.
const BYTES_MAX: usize = 64 << 10;

/// Whether that many writes of that size in all may be one batch.
pub(crate) fn fit_one_batch(count: usize, bytes: usize) -> bool {
    count <= WRITES_MAX && bytes <= BYTES_MAX
}

/// Plain writes that another node has forwarded under consecutive ids.
#[derive(Clone, Debug)]
pub(crate) struct Forwarded {
    pub sender: Name,
    pub first_id: u64,
    /// The only term in which they may be proposed.
    pub term: Term,
    pub deadline: u64,
    pub allowance: Allowance,
    pub records: Records,
}

impl Forwarded {
    pub fn ids(&self) -> RangeInclusive<u64> {
        self.first_id..=self.id_of(self.records.count() - 1)
    }

    pub fn id_of(&self, number: usize) -> u64 {
        self.first_id + number as u64
    }

    /// The write at `number` as a call of its own. The batch must not answer it too.
    pub fn call(&self, number: usize) -> Call {
        self.call_with(number, self.record(number))
    }

    fn record(&self, number: usize) -> Record {
        self.records.from(number).next().expect("the batch has that many")
    }

    fn call_with(&self, number: usize, record: Record) -> Call {
        Call {
            origin: Origin::Peer(self.sender.clone(), self.id_of(number)),
            operation: Operation::Record(record),
            deadline: self.deadline,
            allowance: self.allowance,
            cancellation: Cancellation::NEVER,
            term: Some(self.term),
        }
    }
}

/// One write or more.
#[derive(Debug)]
pub(crate) enum Batch {
    /// Calls that have arrived one by one, and the size of their requests. A
    /// [wide](tidemark_kv::Request::is_wide) one is alone.
    Calls(Vec<Call>, usize),
    Forwarded(Forwarded),
}

impl Batch {
    pub fn of(call: Call) -> Self {
        let bytes = call.operation.request_bytes();
        Self::Calls(vec![call], bytes)
    }

    /// Adds a call, or gives it back if it belongs in another batch.
    pub fn try_add(&mut self, call: Call) -> Option<Call> {
        let is_narrow = !self.is_wide() && !call.operation.is_wide();
        let Self::Calls(calls, bytes) = self else { return Some(call) };
        let total = *bytes + call.operation.request_bytes();
        if !is_narrow || !fit_one_batch(calls.len() + 1, total) {
            return Some(call);
        }
        calls.push(call);
        *bytes = total;
        None
    }

    pub fn count(&self) -> usize {
        match self {
            Self::Calls(calls, _) => calls.len(),
            Self::Forwarded(writes) => writes.records.count(),
        }
    }

    /// The size of the requests.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Calls(_, bytes) => *bytes,
            Self::Forwarded(writes) => writes.records.as_bytes().len(),
        }
    }

    /// The deadline of the first write.
    pub fn deadline(&self) -> u64 {
        match self {
            Self::Calls(calls, _) => calls[0].deadline,
            Self::Forwarded(writes) => writes.deadline,
        }
    }

    pub fn is_wide(&self) -> bool {
        matches!(self, Self::Calls(calls, _) if calls[0].operation.is_wide())
    }

    pub fn is_urgent(&self) -> bool {
        matches!(self, Self::Calls(calls, _) if calls[0].operation.is_urgent())
    }

    /// Keeps the first `count` writes, and returns the others if there are any.
    pub fn split_off(&mut self, count: usize) -> Option<Self> {
        assert!(count > 0, "a batch is never empty");
        (count < self.count()).then(|| match self {
            Self::Calls(calls, bytes) => {
                let rest = calls.split_off(count);
                let rest_bytes = rest.iter().map(|call| call.operation.request_bytes()).sum();
                *bytes -= rest_bytes;
                Self::Calls(rest, rest_bytes)
            }
            Self::Forwarded(writes) => {
                let front = writes.records.split_front(count);
                let records = std::mem::replace(&mut writes.records, front);
                let (sender, first_id) = (writes.sender.clone(), writes.id_of(count));
                Self::Forwarded(Forwarded { sender, first_id, records, ..*writes })
            }
        })
    }

    /// The same writes again. Each has one answer, so this batch must then never be ordered.
    pub(super) fn duplicate(&self) -> Self {
        let duplicate = |call: &Call| {
            let origin = match &call.origin {
                Origin::Client(handle) => Origin::Client(*handle),
                Origin::Leader(chore) => Origin::Leader(*chore),
                Origin::Peer(name, id) => Origin::Peer(name.clone(), *id),
            };
            Call {
                origin,
                operation: call.operation.clone(),
                cancellation: call.cancellation.clone(),
                ..*call
            }
        };
        match self {
            Self::Calls(calls, bytes) => Self::Calls(calls.iter().map(duplicate).collect(), *bytes),
            Self::Forwarded(writes) => Self::Forwarded(writes.clone()),
        }
    }

    pub fn into_calls(self) -> Vec<Call> {
        match self {
            Self::Calls(calls, _) => calls,
            Self::Forwarded(writes) => {
                let records = writes.records.from(0).enumerate();
                records.map(|(number, record)| writes.call_with(number, record)).collect()
            }
        }
    }
}
