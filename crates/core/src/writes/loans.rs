//! Keeps hold of the batches that are with other threads, so that one read which hangs holds up only its own write.
//!
//! A batch comes back in several [parts](Part) if some of its writes wait for the disk. What is overdue of it is *recalled*:
//! those writes are prefetched again, one by one. What comes of the first prefetch is then dropped, so each write is still
//! ordered once.

use std::collections::VecDeque;
use std::sync::Arc;

use tidemark_kv::{ReadTicket, Sequencer};
use tidemark_mutant::mutant;

use super::{Batch, Part};

/// A batch is overdue after so many ticks: 0.1 s by default.
const OVERDUE_TICKS: u64 = 4;

/// What a part holds until its last write has been ordered.
#[derive(Default)]
pub(super) struct Hold {
    /// It has none if it came back while this node did not lead.
    pub ticket: Option<ReadTicket>,
    /// The size of the batch's requests, which its last part gives back.
    pub request_bytes: usize,
}

struct Loan {
    left_at: u64,
    /// The writes that have yet to come back.
    out: Part,
    hold: Hold,
}

#[derive(Default)]
pub(super) struct Loans {
    now: u64,
    /// The oldest is first.
    open: VecDeque<Loan>,
    /// The latest tick at which a batch left that has come back.
    returned_from: u64,
}

impl Loans {
    pub fn lend(&mut self, batch: Batch, ticket: ReadTicket) -> Part {
        let hold = Hold { ticket: Some(ticket), request_bytes: batch.bytes() };
        let out = Part::whole(batch);
        let lent = out.duplicate();
        self.open.push_back(Loan { left_at: self.now, out, hold });
        lent
    }

    /// Returns `None` if the part has been recalled. If this copy were ordered too, each of its writes would happen twice.
    pub fn take_back(&mut self, part: &Part, sequencer: Option<&mut Sequencer>) -> Option<Hold> {
        let place = self.open.iter().position(|it| Arc::ptr_eq(&it.out.batch, &part.batch))?;
        let loan = &mut self.open[place];
        self.returned_from = self.returned_from.max(loan.left_at);
        loan.out.numbers.remove(&part.numbers);
        if loan.out.numbers.is_empty() {
            return self.open.remove(place).map(|loan| loan.hold);
        }
        let ticket = sequencer.zip(loan.hold.ticket.as_ref()).map(|(it, ticket)| it.share(ticket));
        Some(Hold { ticket, request_bytes: 0 })
    }

    /// Counts a tick, and recalls the overdue parts of several writes. One that may only be waiting for a
    /// busy thread is left alone: a later one must have overtaken it, unless the state `has_stalled`.
    pub fn tick(&mut self, has_stalled: bool) -> Vec<(Part, Hold)> {
        self.now += 1;
        let latest = if has_stalled { self.now } else { self.returned_from };
        let is_overdue = |it: &Loan| it.left_at + OVERDUE_TICKS <= latest && it.out.count() > 1;
        let (overdue, kept): (VecDeque<_>, _) = self.open.drain(..).partition(is_overdue);
        self.open = kept;
        mutant!(OrderRecalledBatch => return overdue.into_iter().map(|loan| {
            let again = loan.out.duplicate();
            self.open.push_back(Loan { left_at: self.now, ..loan });
            (again, Hold::default())
        }).collect());
        overdue.into_iter().map(|loan| (loan.out, loan.hold)).collect()
    }
}
