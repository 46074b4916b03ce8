//! The work that another thread does for a batch of writes, before the sequencer orders them.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tidemark_kv::{Cancellation, Cost, Meter, Prefetched, ReadTicket, Source, View};

use super::Batch;
use crate::reply_memory::Reservation;

/// What the prefetch of an ordinary write may cost. It pins the overlay and holds a place in the
/// window meanwhile, so a write that needs more is tried again as a costly one.
const PREFETCH_COST_MAX: Cost = Cost { rows: 768, bytes: 512 << 10 };

/// A write may hold this much besides its request without a reservation: the size of the window covers it.
const UNRESERVED_BYTES_MAX: usize = 2 << 10;

/// The memory for what has been prefetched and has yet to be ordered. Clones share it.
///
/// A put of 20 bytes with `ignore_value` reads a value of 400 KB, and lays out an entry of that size. A window
/// of those would take 1.6 GB.
#[derive(Clone, Debug)]
pub(super) struct PrefetchMemory {
    held: Arc<AtomicUsize>,
    /// Each thread may exceed this by one batch. A batch counts only once it has ended, so one that hangs holds up no other.
    limit_bytes: usize,
}

impl PrefetchMemory {
    pub fn new(limit_bytes: usize) -> Self {
        Self { held: Arc::default(), limit_bytes }
    }

    pub fn has_room(&self) -> bool {
        self.held.load(Relaxed) < self.limit_bytes
    }
}

/// Why a prefetch has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Ending {
    /// It has read all its writes, or as much as one batch may.
    Complete,
    SlowRead,
    /// It has read nothing.
    NoMemory,
}

/// A batch of ordinary writes on its way through a prefetch.
#[derive(Debug)]
pub struct Evaluation {
    pub(super) batch: Arc<Batch>,
    pub(super) ticket: ReadTicket,
    /// The result of an earlier prefetch. The thread that fills its memory again also frees its rows.
    pub(super) spent: Option<Box<Prefetched>>,
    /// Urgent writes wait for no memory.
    pub(super) memory: Option<PrefetchMemory>,
    pub(super) reservation: Reservation,
    pub(super) ending: Ending,
}

impl Evaluation {
    /// Reads what each write could need, unless that costs too much or its call is cancelled.
    ///
    /// After each write it stops if `was_slow`: the reads are going to the disk, and should
    /// not wait for each other. The core then hands out the remaining writes one by one. It also stops
    /// once it holds much memory, and does not begin if other batches do.
    pub fn prefetch(
        &mut self,
        view: &impl View,
        mut was_slow: impl FnMut() -> bool,
    ) -> Box<Prefetched> {
        let mut rows = self.spent.take().unwrap_or_default();
        rows.begin(view);
        if self.memory.as_ref().is_some_and(|memory| !memory.has_room()) {
            self.ending = Ending::NoMemory;
            return rows;
        }
        let mut add = |source: Source<'_>, cancellation: &Cancellation| {
            rows.add(view, source, &Meter::new(PREFETCH_COST_MAX).until(cancellation));
            self.ending = if was_slow() { Ending::SlowRead } else { Ending::Complete };
            self.ending == Ending::Complete && rows.bytes() < PREFETCH_COST_MAX.bytes
        };
        match &*self.batch {
            Batch::Calls(calls, _) => {
                calls.iter().all(|call| add(call.operation.source(), &call.cancellation))
            }
            Batch::Forwarded(writes) => {
                writes.records.in_place().all(|it| add(Source::Record(it), &Cancellation::NEVER))
            }
        };
        let covered = self.batch.bytes() + UNRESERVED_BYTES_MAX * rows.count();
        if let Some(memory) = self.memory.as_ref().filter(|_| rows.bytes() > covered) {
            self.reservation = Reservation::adding(rows.bytes() - covered, &memory.held);
        }
        rows
    }

    /// The number of its writes.
    pub fn count(&self) -> usize {
        self.batch.count()
    }

    /// Whether it is one [wide](tidemark_kv::Request::is_wide) write.
    pub fn is_wide(&self) -> bool {
        self.batch.is_wide()
    }
}
