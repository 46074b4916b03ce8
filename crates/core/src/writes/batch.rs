//! A *batch* is a few ordinary writes that the leader queues, prefetches and orders together.
//!
//! A batch has one place in each queue, and does not change once it has left that. From then on its writes move as
//! [parts](Part), which share it. The writes that a follower has forwarded together stay the bytes in which they arrived. Whenever
//! something unusual happens to a write, such as a change of leader, it becomes a [`Call`], and is treated like any other.

use std::ops::RangeInclusive;
use std::sync::Arc;

use tidemark_kv::{Cancellation, Record, RecordStart, Records, Source};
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
    /// Calls that have arrived one by one, and the size of their requests. They have one deadline, and a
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
        let may_join =
            !self.is_wide() && !call.operation.is_wide() && call.deadline == self.deadline();
        let Self::Calls(calls, bytes) = self else { return Some(call) };
        let total = *bytes + call.operation.request_bytes();
        if !may_join || !fit_one_batch(calls.len() + 1, total) {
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

    /// The number by which [`Replies`](crate::Replies) name a write.
    pub fn id_of(&self, number: usize) -> u64 {
        match self {
            Self::Calls(..) => number as u64,
            Self::Forwarded(writes) => writes.id_of(number),
        }
    }

    pub fn number_of(&self, id: u64) -> usize {
        (id - self.id_of(0)) as usize
    }

    /// The id for the receipt of a write, if it was forwarded, and what the write may use.
    pub fn terms_of(&self, number: usize) -> (Option<u64>, Allowance) {
        match self {
            Self::Calls(calls, _) => (calls[number].origin.forwarded_as(), calls[number].allowance),
            Self::Forwarded(writes) => (Some(writes.id_of(number)), writes.allowance),
        }
    }

    /// The request of a write, which begins at `start` if it is among records.
    pub fn source(&self, number: usize, start: RecordStart) -> Source<'_> {
        match self {
            Self::Calls(calls, _) => calls[number].operation.source(),
            Self::Forwarded(writes) => Source::Record(writes.records.at(start)),
        }
    }

    /// Who waits for a write. It must be in no part any more, since it has only one answer.
    pub fn origin(&self, number: usize) -> Origin {
        match self {
            Self::Forwarded(writes) => Origin::Peer(writes.sender.clone(), writes.id_of(number)),
            Self::Calls(calls, _) => match &calls[number].origin {
                Origin::Client(handle) => Origin::Client(*handle),
                Origin::Leader(background_task) => Origin::Leader(*background_task),
                Origin::Peer(name, id) => Origin::Peer(name.clone(), *id),
            },
        }
    }

    /// Likewise, the write as a call of its own.
    pub fn call(&self, number: usize) -> Call {
        match self {
            Self::Calls(calls, _) => Call {
                origin: self.origin(number),
                operation: calls[number].operation.clone(),
                cancellation: calls[number].cancellation.clone(),
                ..calls[number]
            },
            Self::Forwarded(writes) => {
                let record = writes.records.from(number).next().expect("the batch has that many");
                writes.call_with(number, record)
            }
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

/// A set of writes, by their numbers in a batch. It yields them in order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Numbers(u64);

impl Numbers {
    pub fn below(count: usize) -> Self {
        assert!(count <= WRITES_MAX, "a longer batch is split before it leaves the queue");
        Self((1 << count) - 1)
    }

    pub fn insert(&mut self, number: usize) {
        self.0 |= 1 << number;
    }

    pub fn contains(&self, number: usize) -> bool {
        self.0 >> number & 1 == 1
    }

    pub fn len(&self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn is_empty(&self) -> bool {
        self.0 == 0
    }

    pub fn remove(&mut self, others: &Self) {
        assert_eq!(others.0 & !self.0, 0, "a write is in one part at a time");
        self.0 &= !others.0;
    }
}

impl Iterator for Numbers {
    type Item = usize;

    fn next(&mut self) -> Option<usize> {
        let first = (!self.is_empty()).then(|| self.0.trailing_zeros() as usize)?;
        self.0 &= self.0 - 1;
        Some(first)
    }
}

/// Some writes of a batch. Like a [`Call`], it cannot be cloned, so whoever has it owes those writes their answers.
#[derive(Debug)]
pub(crate) struct Part {
    pub batch: Arc<Batch>,
    pub numbers: Numbers,
}

impl Part {
    pub fn whole(batch: Batch) -> Self {
        Self { numbers: Numbers::below(batch.count()), batch: Arc::new(batch) }
    }

    pub fn count(&self) -> usize {
        self.numbers.len()
    }

    /// The same writes again. Only one of the two parts may ever be ordered.
    pub(super) fn duplicate(&self) -> Self {
        Self { batch: self.batch.clone(), numbers: self.numbers.clone() }
    }

    /// Moves these of its writes to another part.
    pub fn split_off(&mut self, numbers: Numbers) -> Self {
        self.numbers.remove(&numbers);
        Self { batch: self.batch.clone(), numbers }
    }

    pub fn into_calls(self) -> Vec<Call> {
        self.numbers.map(|number| self.batch.call(number)).collect()
    }
}
