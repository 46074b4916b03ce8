//! Shows the records as they were at one moment: the memtables, laid over the tables of one snapshot.

use std::ops::{Deref, Range};
use std::path::Path;
use std::sync::Arc;

use rust_rocksdb::{
    DB, DBPinnableSlice, DBRawIterator, ErrorKind, ReadOptions, ReadTier, Snapshot,
};
use tidemark_disk::OnMiss;
use tidemark_mutant::mutant;

use super::resident::{Answer, Resident};
use crate::error::{At, StoreError};
use crate::rows::memtable::{MemtableView, Merge, Presence, Version, merge_from};

/// A metered cursor steps over this many deletions and old versions between two records without a report.
const FREE_SKIPS_MAX: usize = 64;
/// A cursor steps over this many records before it seeks, which costs as much as many steps.
const STEPS_MAX: usize = 8;

self_cell::self_cell!(
    struct Pinned {
        owner: Arc<DB>,
        #[covariant]
        dependent: Snapshot,
    }
);

/// RocksDB's tables, without any that are added later.
pub(super) struct Tables {
    options: ReadOptions,
    /// The same, for a thread that [keeps to the block cache](keeps_to_block_cache).
    cached_options: ReadOptions,
    pinned: Pinned,
    resident: Arc<Resident>,
    sequence: u64,
}

impl Tables {
    /// No flush may be under way.
    pub fn of(db: &Arc<DB>, resident: &Arc<Resident>) -> Arc<Self> {
        let pinned = Pinned::new(db.clone(), |db| db.snapshot());
        let sequence = pinned.borrow_dependent().sequence_number().expect("it has a snapshot");
        resident.note_flush(db, sequence);
        let [options, cached_options] = [ReadTier::All, ReadTier::BlockCache].map(|tier| {
            let mut options = ReadOptions::default();
            options.set_snapshot(pinned.borrow_dependent());
            options.set_read_tier(tier);
            options
        });
        Arc::new(Self { options, cached_options, pinned, resident: resident.clone(), sequence })
    }

    fn path(&self) -> &Path {
        self.pinned.borrow_owner().path()
    }
}

/// A thread that no disk may hold up does not go past the block cache. Beyond that, it could wait for the lock of a table
/// that another thread is opening.
fn keeps_to_block_cache() -> bool {
    tidemark_disk::on_miss() == Some(OnMiss::GiveUp)
}

/// The records at one moment. It keeps its memtables in memory, so hold it for a request and no longer.
#[derive(Clone)]
pub(crate) struct RecordView {
    pub(super) tables: Arc<Tables>,
    /// All that the tables lack, oldest first.
    pub(super) memtables: Arc<[MemtableView]>,
}

/// The value of a record.
pub(crate) enum Value<'a> {
    InMemory(&'a [u8]),
    InTable(DBPinnableSlice<'a>),
    Copied(Vec<u8>),
}

impl Deref for Value<'_> {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match self {
            Self::InMemory(bytes) => bytes,
            Self::InTable(bytes) => bytes,
            Self::Copied(bytes) => bytes,
        }
    }
}

type KeyAndValue<'a> = (&'a [u8], &'a [u8]);

/// Whom a cursor reads for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// A request. Its blocks stay in the cache.
    Request,
    /// The same, and the cursor reports [`Step::Skipping`].
    MeteredRequest,
    /// Work that reads each block once.
    Background,
}

impl RecordView {
    /// The value of a key that is [looked up](super::layout::is_looked_up).
    pub fn get(&self, key: &[u8]) -> Result<Option<Value<'_>>, StoreError> {
        if let Some(version) = self.memtables.iter().rev().find_map(|memtable| memtable.get(key)) {
            return Ok(version.value().map(Value::InMemory));
        }
        let Tables { options, cached_options, pinned, resident, sequence } = &*self.tables;
        match resident.get(key, *sequence).at(self.tables.path())? {
            Answer::Put(value) => return Ok(Some(Value::Copied(value))),
            Answer::Delete | Answer::Nothing => return Ok(None),
            Answer::Unknown => {}
        }
        let options = if keeps_to_block_cache() { cached_options } else { options };
        let found = pinned.borrow_owner().get_pinned_opt(key, options);
        Ok(found.at(self.tables.path())?.map(Value::InTable))
    }

    #[cfg(test)]
    pub fn is_answered_by_resident_tables(&self, key: &[u8]) -> bool {
        self.tables.resident.get(key, self.tables.sequence).unwrap() != Answer::Unknown
    }

    /// The records of the last snapshot.
    pub(super) fn tables_alone(&self) -> Self {
        Self { tables: self.tables.clone(), memtables: [].into() }
    }

    /// The changes of presence in the memtables, each with the key of its record.
    pub(super) fn changes_of_presence(&self) -> impl Iterator<Item = (&[u8], Presence)> {
        self.memtables.iter().flat_map(MemtableView::changes_of_presence)
    }

    pub(super) fn path(&self) -> &Path {
        self.tables.path()
    }

    pub fn has_tables_of(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.tables, &other.tables)
    }

    /// A cursor before the first of the records from `first` on, and before `end`.
    pub fn cursor(&self, first: &[u8], end: &[u8], purpose: Purpose) -> Cursor<'_> {
        let skips_max = if purpose == Purpose::MeteredRequest { FREE_SKIPS_MAX } else { 0 };
        Cursor {
            view: self,
            end: end.to_vec(),
            further: Vec::new(),
            purpose,
            in_tables: None,
            skips_max,
            unvisited: first.to_vec(),
            table_move: Move::Seek,
            in_memory: merge_from(&self.memtables, first),
            at: Place::Nothing,
        }
    }
}

/// What a cursor has done.
pub(crate) enum Step {
    /// It has moved to a [record](Cursor::record).
    Record,
    /// It has met a long run of deletions, and goes on over up to this many if it is stepped again.
    Skipping(usize),
    End,
}

/// What the iterator over the tables has to do before it is looked at again.
#[derive(Clone, Copy)]
enum Move {
    Stay,
    Next,
    Seek,
}

#[derive(Clone, Copy)]
enum Place<'a> {
    Nothing,
    Table,
    Memory(Version<'a>),
}

/// Goes through records in the order of their keys.
///
/// It never passes over a bad block. So it gives no record, even one in memory, unless it has all earlier ones.
/// It must not be stepped again after an error.
pub(crate) struct Cursor<'a> {
    view: &'a RecordView,
    end: Vec<u8>,
    /// The parts that it goes through after `end`, last first.
    further: Vec<Range<Vec<u8>>>,
    purpose: Purpose,
    /// It is dropped whenever `skips_max` changes.
    in_tables: Option<DBRawIterator<'a>>,
    /// How many deletions RocksDB steps over before it gives up. Zero means any number.
    skips_max: usize,
    /// Where the iterator over the tables seeks to.
    unvisited: Vec<u8>,
    table_move: Move,
    in_memory: Merge<'a>,
    at: Place<'a>,
}

impl Cursor<'_> {
    /// Makes a new cursor jump over these ranges, which are in order and have no records. It must not seek afterwards.
    pub fn around(mut self, empty: impl Iterator<Item = Range<Vec<u8>>>) -> Self {
        for Range { start, end } in empty.filter(|it| it.end > self.unvisited) {
            let last_end = self.further.last_mut().map_or(&mut self.end, |part| &mut part.end);
            if start >= *last_end {
                break;
            }
            let rest = end..std::mem::replace(last_end, start.max(self.unvisited.clone()));
            self.further.extend((!rest.is_empty()).then_some(rest));
        }
        self.further.reverse();
        self
    }

    fn begin_next_part(&mut self) -> Step {
        let Some(Range { start, end }) = self.further.pop() else { return Step::End };
        let further = std::mem::take(&mut self.further);
        *self = Self { further, ..self.view.cursor(&start, &end, self.purpose) };
        Step::Skipping(FREE_SKIPS_MAX)
    }

    /// The key and the value at which the last step has ended, unless there are no more.
    pub fn record(&self) -> Option<KeyAndValue<'_>> {
        match self.at {
            Place::Nothing => None,
            Place::Table => self.in_tables.as_ref()?.item(),
            Place::Memory(version) => Some((version.key, version.value()?)),
        }
    }

    /// Moves to the next record, however far that is.
    pub fn next(&mut self) -> Result<Option<KeyAndValue<'_>>, StoreError> {
        while let Step::Skipping(_) = self.step()? {}
        Ok(self.record())
    }

    /// Moves to the first record from `key` on, unless the cursor is there already. It never goes back.
    pub fn skip_to(&mut self, key: &[u8]) -> Result<Option<KeyAndValue<'_>>, StoreError> {
        for steps in 0.. {
            if self.record().is_some_and(|(found, _)| found >= key) {
                break;
            }
            if steps == STEPS_MAX {
                return self.seek(key);
            }
            if self.next()?.is_none() {
                break;
            }
        }
        Ok(self.record())
    }

    /// Moves to the first record from `key` on.
    pub fn seek(&mut self, key: &[u8]) -> Result<Option<KeyAndValue<'_>>, StoreError> {
        key.clone_into(&mut self.unvisited);
        self.table_move = Move::Seek;
        self.in_memory = merge_from(&self.view.memtables, key);
        self.next()
    }

    pub fn step(&mut self) -> Result<Step, StoreError> {
        self.at = Place::Nothing;
        for _ in 0..FREE_SKIPS_MAX {
            if let Some(skips) = self.move_in_tables()? {
                return Ok(Step::Skipping(skips));
            }
            let in_tables = self.in_tables.as_ref().and_then(DBRawIterator::key);
            let in_memory = self.in_memory.peek().filter(|key| **key < *self.end);
            if in_tables.is_some_and(|key| in_memory.is_none_or(|other| key <= other)) {
                self.table_move = Move::Next;
                if in_tables != in_memory {
                    self.at = Place::Table;
                    return Ok(Step::Record);
                }
            }
            let Some(version) = in_memory.and_then(|_| self.in_memory.next()) else {
                return Ok(self.begin_next_part());
            };
            if version.value().is_some() {
                self.at = Place::Memory(version);
                return Ok(Step::Record);
            }
            mutant!(ScanShowsDeletedRow => if in_tables == in_memory {
                self.at = Place::Table;
                return Ok(Step::Record);
            });
        }
        Ok(Step::Skipping(FREE_SKIPS_MAX))
    }

    /// RocksDB steps over any number of deletions in one call. It can be told to give up after some, but does not
    /// say where it was. So a long run is tried again from its start with a higher limit, which this returns.
    fn move_in_tables(&mut self) -> Result<Option<usize>, StoreError> {
        let mut table_move = std::mem::replace(&mut self.table_move, Move::Stay);
        if let (Move::Next, Some(records)) = (table_move, &mut self.in_tables) {
            if self.skips_max > 0 {
                self.unvisited.clear();
                self.unvisited.extend_from_slice(records.key().unwrap_or_default());
                self.unvisited.push(0);
            }
            if self.skips_max > FREE_SKIPS_MAX {
                // The higher limit was paid for one run only.
                self.limit_skips(FREE_SKIPS_MAX);
                table_move = std::mem::replace(&mut self.table_move, Move::Stay);
            } else {
                records.next();
            }
        }
        let records = self.in_tables.get_or_insert_with(|| {
            let mut options = ReadOptions::default();
            options.set_iterate_upper_bound(self.end.clone());
            options.set_max_skippable_internal_keys(self.skips_max as u64);
            options.fill_cache(self.purpose != Purpose::Background);
            if keeps_to_block_cache() {
                options.set_read_tier(ReadTier::BlockCache);
            }
            self.view.tables.pinned.borrow_dependent().raw_iterator_opt(options)
        });
        match table_move {
            Move::Stay => return Ok(None),
            Move::Next => {}
            Move::Seek => records.seek(&self.unvisited),
        }
        // A damaged block ends the iteration just as the last key does.
        let status = if records.valid() { Ok(()) } else { records.status() };
        mutant!(EndScanAtBadBlock => if status.as_ref().is_err_and(|it| it.kind() == ErrorKind::Corruption) {
            return Ok(None);
        });
        // A block that is not in the cache gives the same kind of error.
        let is_long_run = |error: &rust_rocksdb::Error| {
            error.kind() == ErrorKind::Incomplete && error.as_ref().contains("keys skipped")
        };
        if status.as_ref().is_err_and(is_long_run) {
            self.limit_skips(self.skips_max.saturating_mul(4));
            return Ok(Some(self.skips_max));
        }
        status.map(|()| None).at(self.view.tables.path())
    }

    fn limit_skips(&mut self, skips_max: usize) {
        self.skips_max = skips_max;
        self.in_tables = None;
        self.table_move = Move::Seek;
    }
}
