//! The work that another thread does for a batch of writes, before the sequencer orders them.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tidemark_kv::{Cancellation, Cost, Meter, OnMiss, Prefetched, Source, View};

use super::{Batch, Numbers, Part};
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

/// Some ordinary writes on their way through a prefetch.
#[derive(Debug)]
pub struct Evaluation {
    pub(super) writes: Part,
    /// Those of them that have been prefetched, and those that would have waited for the disk.
    pub(super) prefetched: Numbers,
    missed: Numbers,
    /// The result of an earlier prefetch. The thread that fills its memory again also frees its rows.
    spent: Option<Box<Prefetched>>,
    /// Urgent writes wait for no memory.
    memory: Option<PrefetchMemory>,
    pub(super) reservation: Reservation,
    /// Whether it has read nothing for lack of memory.
    pub(super) lacked_memory: bool,
}

impl Evaluation {
    pub(super) fn new(
        writes: Part,
        memory: Option<PrefetchMemory>,
        spent: Option<Box<Prefetched>>,
    ) -> Self {
        let (prefetched, missed, reservation) = Default::default();
        Self { writes, prefetched, missed, spent, memory, reservation, lacked_memory: false }
    }

    /// Reads what each write could need, unless that costs too much or its call is cancelled. Call it once.
    ///
    /// Given `on_miss`, it passes over the writes that would wait for the disk, and leaves them to [`Self::take_missed`]. It stops
    /// once it holds much memory, and does not begin if other batches do. The core hands out the remaining writes again.
    pub fn prefetch(&mut self, view: &impl View, on_miss: Option<OnMiss>) -> Box<Prefetched> {
        assert!(self.prefetched.is_empty(), "an evaluation is prefetched once");
        let mut rows = self.spent.take().unwrap_or_default();
        rows.begin(view);
        self.lacked_memory = self.memory.as_ref().is_some_and(|memory| !memory.has_room());
        if self.lacked_memory {
            return rows;
        }
        let Self { writes: Part { batch, numbers }, prefetched, missed, .. } = self;
        let mut add = |number, source: Source<'_>, cancellation: &Cancellation| {
            if numbers.contains(number) {
                let meter = Meter::new(PREFETCH_COST_MAX).until(cancellation);
                let is_added = rows.add(view, source, &meter, on_miss);
                if is_added { &mut *prefetched } else { &mut *missed }.insert(number);
            }
            rows.bytes() < PREFETCH_COST_MAX.bytes
        };
        match &**batch {
            Batch::Calls(calls, _) => (calls.iter().enumerate())
                .all(|(number, call)| add(number, call.operation.source(), &call.cancellation)),
            Batch::Forwarded(writes) => (writes.records.in_place().enumerate())
                .all(|(number, it)| add(number, Source::Record(it), &Cancellation::NEVER)),
        };
        rows.finish();
        let covered = batch.bytes() + UNRESERVED_BYTES_MAX * rows.count();
        if let Some(memory) = self.memory.as_ref().filter(|_| rows.bytes() > covered) {
            self.reservation = Reservation::adding(rows.bytes() - covered, &memory.held);
        }
        rows
    }

    /// Removes the writes that [`Self::prefetch`] has passed over. The host prefetches them where they may wait, and reports
    /// them like any others. It need not report an evaluation that has no writes left.
    pub fn take_missed(&mut self) -> Option<Self> {
        let missed = Some(std::mem::take(&mut self.missed)).filter(|it| !it.is_empty())?;
        Some(Self::new(self.writes.split_off(missed), self.memory.clone(), None))
    }

    /// The number of its writes.
    pub fn count(&self) -> usize {
        self.writes.count()
    }

    /// Whether it is one [wide](tidemark_kv::Request::is_wide) write.
    pub fn is_wide(&self) -> bool {
        self.writes.batch.is_wide()
    }
}
