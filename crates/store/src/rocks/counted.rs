//! A view of the records together with the counts that go with its tables.

use std::sync::Arc;

use tidemark_kv::{Meter, Refusal, Span};
use tidemark_log::Index;

use super::counts::{self, Counts};
use super::view::RecordView;
use crate::error::StoreError;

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

    /// See [`counts::count`].
    pub fn count(
        &self,
        span_at: (Span<'_>, Index),
        meter: &Meter<'_>,
        fail: &dyn Fn(StoreError) -> Refusal,
    ) -> Result<Option<u64>, Refusal> {
        let Some(counts) = &self.counts else { return Ok(None) };
        counts::count((&self.records, counts), span_at, meter, fail)
    }
}
