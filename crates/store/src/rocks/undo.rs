//! Finds and removes [undo records](super::undo_record).
//!
//! A record is written once and never deleted: compactions leave it out once it has expired. So it may reach
//! RocksDB in a write batch or in a sorted table.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use rust_rocksdb::{
    CompactionDecision, DBRawIterator, Options, Range, ReadOptions, Snapshot, WriteBatch,
};
use tidemark_kv::{Refusal, Span, Undo, UndoCursor};
use tidemark_log::Index;

use super::Rocks;
use super::layout::{EXPIRED_KEY, decode_index};
use super::undo_record::{UNDO, decode, record_key};
use crate::error::{At, StoreError};
use crate::varint;

/// A cursor steps over this many records before it seeks, which costs as much as many steps.
const STEPS_MAX: usize = 8;

/// A cursor over the undo records of one span, in one of RocksDB's snapshots.
pub(crate) struct Cursor<'a> {
    rocks: &'a Rocks,
    records: DBRawIterator<'a>,
}

impl<'a> Cursor<'a> {
    pub fn new(rocks: &'a Rocks, snapshot: &'a Snapshot<'a>, span: Span<'_>) -> Self {
        let mut options = ReadOptions::default();
        options.set_iterate_upper_bound(match span {
            Span::Key(key) => record_key(key, Index(u64::MAX)),
            Span::Between(_, end) => record_key(end, Index(0)),
            Span::From(_) => vec![UNDO + 1],
        });
        Self { rocks, records: snapshot.raw_iterator_opt(options) }
    }
}

impl UndoCursor for Cursor<'_> {
    fn seek(&mut self, key: &[u8], index: Index) -> Result<Option<Undo>, Refusal> {
        let (Self { rocks, records }, target) = (self, record_key(key, index + 1));
        let is_before = |records: &DBRawIterator<'_>| records.key().is_some_and(|it| *it < *target);
        let is_new = !records.valid();
        for _ in 0..STEPS_MAX {
            if !is_before(records) {
                break;
            }
            records.next();
        }
        if is_new || is_before(records) {
            records.seek(&target);
        }
        // A damaged block ends the iteration just as the last record does.
        records.status().at(rocks.path()).map_err(|error| rocks.fail_read(error))?;
        let corrupt = || rocks.fail(StoreError::damaged(rocks.path(), "an undo record is corrupt"));
        Ok(records.item().map(|(key, bytes)| decode(key, bytes).ok_or_else(corrupt)).transpose()?)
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
            match replaced_at.map(|bytes| u64::from_be_bytes(*bytes)) {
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
        let (mut batch, mut record) = (WriteBatch::default(), Vec::new());
        varint::put(&mut record, &[index.0]);
        batch.put(EXPIRED_KEY, record);
        rocks.write_without_wal(&batch)?;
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
    /// About how much of the tables the undo records take.
    pub fn undo_bytes(&self) -> u64 {
        let sizes = self.db().get_approximate_sizes(&[Range::new(&[UNDO], &[UNDO + 1])]);
        sizes.into_iter().flatten().sum()
    }

    /// Compacts the tables that hold undo records, and returns when that is done or has been cancelled.
    pub fn compact_undo_records(&self) {
        self.db().compact_range(Some([UNDO]), Some([UNDO + 1]));
        self.note_compacted(0);
    }
}
