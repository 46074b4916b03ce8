//! A batch that has come back from its prefetch, until each of its writes has been ordered.
//!
//! That may take several [rounds](crate::round). The batch keeps its place in the window and its ticket meanwhile.

use std::vec;

use tidemark_kv::{Prefetched, ReadTicket};

use super::{Batch, Forwarded};
use crate::call::Call;
use crate::reply_memory::Reservation;

/// What the sequencer needs for the writes of one batch.
pub(crate) struct Ordering {
    pub(super) ticket: ReadTicket,
    pub(super) rows: Box<Prefetched>,
    /// How many of its writes have been ordered.
    pub(super) ordered: usize,
    /// The size of all its requests.
    pub(super) request_bytes: usize,
    pub(super) _reservation: Reservation,
}

impl Ordering {
    /// The number of the next write in its batch, if any is left.
    pub fn next(&self) -> Option<usize> {
        Some(self.ordered).filter(|&next| next < self.rows.count())
    }
}

/// The writes of such a batch.
pub(crate) enum Unordered {
    /// The calls that are left.
    Calls(vec::IntoIter<Call>),
    /// All of the batch, including the writes that have been ordered.
    Forwarded(Forwarded),
}

impl Unordered {
    pub(super) fn new(batch: Batch) -> Self {
        match batch {
            Batch::Calls(calls, _) => Self::Calls(calls.into_iter()),
            Batch::Forwarded(writes) => Self::Forwarded(writes),
        }
    }

    /// The writes that have not been ordered, each as a call.
    pub fn into_calls(self, ordering: &Ordering) -> vec::IntoIter<Call> {
        match self {
            Self::Calls(calls) => calls,
            Self::Forwarded(writes) => {
                Batch::Forwarded(writes).into_calls().split_off(ordering.ordered).into_iter()
            }
        }
    }
}
