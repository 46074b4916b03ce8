//! A view of the records together with the counts that go with its tables.

use std::sync::Arc;

use tidemark_kv::{Meter, Refusal, Span};
use tidemark_log::Index;

use super::counts::{self, Counts};
use super::layout::row_keys;
use super::view::RecordView;
use crate::error::StoreError;
use crate::rows::holes::Holes;

pub(crate) struct CountedView {
    pub records: RecordView,
    pub(super) counts: Option<Arc<Counts>>,
}

impl CountedView {
    /// Whether a flush or a split has come between the two.
    pub fn differs_in_tables_from(&self, other: &Self) -> bool {
        !self.records.has_tables_of(&other.records)
            || self.counts.as_ref().map(Arc::as_ptr) != other.counts.as_ref().map(Arc::as_ptr)
    }

    /// Whether every span can be counted at that entry.
    pub fn has_all_counts(&self, at: Index) -> bool {
        self.counts.as_ref().is_some_and(|it| it.are_whole(at))
    }

    /// See [`counts::count`].
    pub fn count(
        &self,
        span_at: (Span<'_>, Index),
        (holes, compacted_through): (&Holes, Index),
        meter: &Meter<'_>,
        fail: &dyn Fn(StoreError) -> Refusal,
    ) -> Result<Option<u64>, Refusal> {
        let Some(counts) = &self.counts else { return Ok(None) };
        let empty: Vec<_> =
            holes.swept(compacted_through, counts.applied()).map(row_keys).collect();
        counts::count((&self.records, counts, &empty), span_at, meter, fail)
    }
}
