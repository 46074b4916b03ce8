//! The work that another thread does for a batch of writes, before the sequencer orders them.

use std::sync::Arc;

use tidemark_kv::{Cancellation, Cost, Meter, Prefetched, ReadTicket, Source, View};

use super::Batch;

/// What the prefetch of an ordinary write may cost. It pins the overlay and holds a place in the
/// window meanwhile, so a write that needs more is tried again as a costly one.
const PREFETCH_COST_MAX: Cost = Cost { rows: 768, bytes: 512 << 10 };

/// A batch of ordinary writes on its way through a prefetch.
#[derive(Debug)]
pub struct Evaluation {
    pub(super) batch: Arc<Batch>,
    pub(super) ticket: ReadTicket,
    /// The result of an earlier prefetch. The thread that fills its memory again also frees its rows.
    pub(super) spent: Option<Box<Prefetched>>,
    pub(super) has_met_slow_read: bool,
}

impl Evaluation {
    /// Reads what each write could need, unless that costs too much or its call is cancelled.
    ///
    /// After each write it stops if `was_slow`: the reads are going to the disk, and should
    /// not wait for each other. The core then hands out the remaining writes one by one.
    pub fn prefetch(
        &mut self,
        view: &impl View,
        mut was_slow: impl FnMut() -> bool,
    ) -> Box<Prefetched> {
        let mut rows = self.spent.take().unwrap_or_default();
        rows.begin(view);
        let mut add = |source: Source<'_>, cancellation: &Cancellation| {
            rows.add(view, source, &Meter::new(PREFETCH_COST_MAX).until(cancellation));
            self.has_met_slow_read = was_slow();
            !self.has_met_slow_read
        };
        match &*self.batch {
            Batch::Calls(calls, _) => {
                calls.iter().all(|call| add(call.operation.source(), &call.cancellation))
            }
            Batch::Forwarded(writes) => {
                writes.records.in_place().all(|it| add(Source::Record(it), &Cancellation::NEVER))
            }
        };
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
