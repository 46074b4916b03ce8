//! Keeps hold of the batches that are with other threads, so that one read which hangs holds up only its own write.
//!
//! A batch that is overdue is *recalled*: its writes are prefetched again, one by one. What comes of the first
//! prefetch is then dropped, so each write is still ordered once.

use std::collections::VecDeque;
use std::sync::Arc;

use super::Batch;

/// A batch is overdue after so many ticks: 0.1 s by default.
const OVERDUE_TICKS: u64 = 4;

#[derive(Default)]
pub(super) struct Loans {
    now: u64,
    /// Each batch that is out, the oldest first, with the tick at which it left.
    out: VecDeque<(u64, Arc<Batch>)>,
    /// The latest tick at which a batch left that has come back.
    returned_from: u64,
}

impl Loans {
    pub fn lend(&mut self, batch: Batch) -> Arc<Batch> {
        let batch = Arc::new(batch);
        self.out.push_back((self.now, batch.clone()));
        batch
    }

    /// Returns the batch, unless it has been recalled.
    pub fn take_back(&mut self, batch: Arc<Batch>) -> Option<Batch> {
        let place = self.out.iter().position(|(_, it)| Arc::ptr_eq(it, &batch))?;
        self.returned_from = self.returned_from.max(self.out.remove(place)?.0);
        Some(Arc::into_inner(batch).expect("only its evaluation has shared it"))
    }

    /// Counts a tick, and recalls the overdue batches of several writes. One that may only be waiting for a
    /// busy thread is left alone: a later one must have overtaken it, unless the state `has_stalled`.
    pub fn tick(&mut self, has_stalled: bool) -> Vec<Batch> {
        self.now += 1;
        let latest = if has_stalled { self.now } else { self.returned_from };
        let mut recalled = Vec::new();
        self.out.retain(|(left_at, batch)| {
            let is_overdue = left_at + OVERDUE_TICKS <= latest && batch.count() > 1;
            recalled.extend(is_overdue.then(|| batch.duplicate()));
            !is_overdue
        });
        recalled
    }
}
