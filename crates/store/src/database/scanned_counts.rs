//! The counts that scans have lately found, so that a list in pages needs only one scan while the state keeps no counts.
//!
//! Each page of a list names the same revision and the same end, and no entry changes the keys of a past revision.

use std::collections::VecDeque;

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_kv::Span;
use tidemark_log::Index;

/// So many are kept, each with bounds of at most so many bytes.
const COUNTS_MAX: usize = 256;
const BOUNDS_BYTES_MAX: usize = 4 << 10;

#[derive(Default)]
pub(crate) struct ScannedCounts(Mutex<VecDeque<Scanned>>);

struct Scanned {
    start: Bytes,
    end: Option<Bytes>,
    at: Index,
    count: u64,
}

impl ScannedCounts {
    pub fn note(&self, span: Span<'_>, at: Index, count: u64) {
        if span.start().len() + span.end().map_or(0, <[u8]>::len) > BOUNDS_BYTES_MAX {
            return;
        }
        let start = Bytes::copy_from_slice(span.start());
        let scanned = Scanned { start, end: span.end().map(Bytes::copy_from_slice), at, count };
        let mut all = self.0.lock();
        all.truncate(COUNTS_MAX - 1);
        all.push_front(scanned);
    }

    /// See [`History::scanned_count`](tidemark_kv::History::scanned_count).
    pub fn nearest(&self, span: Span<'_>, at: Index) -> Option<(Bytes, u64)> {
        let all = self.0.lock();
        let covers = |it: &&Scanned| {
            it.at == at && it.end.as_deref() == span.end() && *it.start <= *span.start()
        };
        all.iter().filter(covers).max_by_key(|it| &it.start).map(|it| (it.start.clone(), it.count))
    }
}
