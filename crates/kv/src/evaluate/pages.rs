//! Counts the keys from a page's start on, with the help of the count of an earlier page.

use tidemark_etcd::pb::RangeResponse;
use tidemark_log::Index;

use super::Evaluation;
use crate::ops::op::{Range, RangeOptions};
use crate::ops::range::{Count, NOT_COUNTED, ROWS_COUNTED_MAX};
use crate::{Keys, Refusal};

impl<K: Keys> Evaluation<'_, '_, K> {
    /// Answers a range with a limit that is a whole request.
    ///
    /// A node keeps no counts during an upgrade. If each page scanned to its end, a list of a million keys would visit
    /// a billion. A client may send each page to another node, so the keys since the last count are scanned.
    pub(super) fn counted_page(&mut self, page: &Range<&[u8]>) -> Result<RangeResponse, Refusal> {
        let Some(history) = self.past.history_through(self.at) else {
            return self.range(page, Count::Exact);
        };
        let revision = page.options.revision;
        let at = if revision > 0 { Index(revision.cast_unsigned()) } else { self.at };
        let earlier = history.scanned_count(page.span(), at);
        let mut response =
            self.range(page, if earlier.is_some() { Count::Skip } else { Count::Exact })?;
        if let Some((start, count)) = earlier.filter(|_| response.count == NOT_COUNTED) {
            let options = RangeOptions { revision, count_only: true, ..RangeOptions::default() };
            let passed = Range { key: &start[..], end: page.key, options };
            // As an end, the key of one zero byte would mean that there is none.
            let passed =
                if start == page.key { 0 } else { self.range(&passed, Count::Exact)?.count };
            response.count = count.cast_signed() - passed;
        }
        let count = response.count.cast_unsigned();
        if count > ROWS_COUNTED_MAX as u64 && !page.key.is_empty() {
            history.note_count(page.span(), at, count);
        }
        Ok(response)
    }
}
