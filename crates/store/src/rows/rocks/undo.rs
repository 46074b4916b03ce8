//! Finds and removes [undo records](super::undo_record).
//!
//! A record is written once and never deleted: compactions leave it out once it has expired. The lists
//! that past [counts](super::counts) need go in the same way.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use rust_rocksdb::{CompactionDecision, Options, Range};
use tidemark_kv::{Refusal, Span, Undo, UndoCursor};
use tidemark_log::Index;

use super::Rocks;
use super::counts::list_index_of;
use super::layout::{Batch, EXPIRED_KEY, LIST, decode_index};
use super::undo_record::{UNDO, decode, record_key};
use super::view::{self, Purpose, RecordView};
use crate::error::StoreError;
use crate::varint;

/// Where the undo records of `key` are for the entries after `index`.
pub(crate) fn keys_of_records_after(key: &[u8], index: Index) -> std::ops::Range<Vec<u8>> {
    record_key(key, index + 1)..record_key(key, Index(u64::MAX))
}

/// A cursor over the undo records of one span.
pub(crate) struct Cursor<'a> {
    rocks: &'a Rocks,
    records: view::Cursor<'a>,
    /// Entries up to this one may have been applied without their records.
    lacks_through: Index,
}

impl<'a> Cursor<'a> {
    pub fn new(
        rocks: &'a Rocks,
        view: &'a RecordView,
        span: Span<'_>,
        lacks_through: Index,
    ) -> Self {
        let end = match span {
            Span::Key(key) => record_key(key, Index(u64::MAX)),
            Span::Between(_, end) => record_key(end, Index(0)),
            Span::From(_) => vec![UNDO + 1],
        };
        let first = record_key(span.start(), Index(0));
        Self { rocks, records: view.cursor(&first, &end, Purpose::Request), lacks_through }
    }
}

impl UndoCursor for Cursor<'_> {
    fn seek(&mut self, key: &[u8], index: Index) -> Result<Option<Undo>, Refusal> {
        let Self { rocks, records, lacks_through } = self;
        if index < *lacks_through {
            return Err(Refusal::BelowFloor);
        }
        let found = records.skip_to(&record_key(key, index + 1));
        let found = found.map_err(|error| rocks.fail_read(error))?;
        let corrupt = || rocks.fail(StoreError::damaged(rocks.path(), "an undo record is corrupt"));
        Ok(found.map(|(key, bytes)| decode(key, bytes).ok_or_else(corrupt)).transpose()?)
    }
}

/// Tells compactions which undo records to leave out.
pub(crate) struct Expiry(Arc<AtomicU64>);

impl Expiry {
    pub fn add_to(options: &mut Options) -> Self {
        let expired = Arc::new(AtomicU64::new(0));
        let through = expired.clone();
        options.set_compaction_filter("expired-undo-records", move |_, key: &[u8], _: &[u8]| {
            let replaced_at = key.strip_prefix(&[UNDO]).and_then(<[u8]>::last_chunk);
            let replaced_at = replaced_at.map(|bytes| u64::from_be_bytes(*bytes));
            match replaced_at.or_else(|| Some(list_index_of(key)?.0)) {
                Some(index) if index <= through.load(Ordering::Acquire) => {
                    CompactionDecision::Remove
                }
                _ => CompactionDecision::Keep,
            }
        });
        Self(expired)
    }

    pub fn expired_through(&self) -> Index {
        Index(self.0.load(Ordering::Acquire))
    }

    /// Lets the records of the entries up to `index` go. No open view may need them, because a compaction
    /// filter ignores RocksDB's snapshots.
    ///
    /// The tables say so before they lack any. Otherwise a crash could bring back a lower floor.
    pub fn expire_through(&self, index: Index, rocks: &Rocks) -> Result<(), StoreError> {
        if index <= self.expired_through() {
            return Ok(());
        }
        let (mut batch, mut record) = (Batch::default(), Vec::new());
        varint::put(&mut record, &[index.0]);
        batch.record(EXPIRED_KEY, &record);
        rocks.write(&batch, Index(0))?;
        rocks.flush_and_wait()?;
        self.0.fetch_max(index.0, Ordering::Release);
        Ok(())
    }

    /// The entry up to which the tables may lack undo records, unless that cannot be read.
    pub fn recorded_in(rocks: &Rocks) -> Option<Index> {
        rocks.db().get(EXPIRED_KEY).ok()?.map_or(Some(Index(0)), |record| decode_index(&record))
    }
}

impl Rocks {
    /// About how much of the tables the undo records and the lists take.
    pub fn undo_bytes(&self) -> u64 {
        let ranges = [Range::new(&[UNDO], &[UNDO + 1]), Range::new(&[LIST], &[LIST + 1])];
        let sizes = self.db().get_approximate_sizes(&ranges);
        sizes.into_iter().flatten().sum()
    }

    /// Compacts the tables that hold undo records, and returns when that is done or has been cancelled.
    pub fn compact_undo_records(&self) {
        for prefix in [UNDO, LIST] {
            self.db().compact_range(Some([prefix]), Some([prefix + 1]));
        }
        self.note_compacted(0);
    }
}
