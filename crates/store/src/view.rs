//! Reads the state as it was at one applied position.

use std::sync::Arc;

use bytes::Bytes;
use rust_rocksdb::{DBPinnableSlice, ErrorKind, ReadOptions, Snapshot};
use tidemark_kv::{
    Cost, History, Keys, Membership, Meta, Meter, Opening, Progress, Refusal, Row, Span, Table,
    UndoCursor, View, Visitor,
};
use tidemark_log::{Index, Position};
use tidemark_mutant::mutant;

use crate::StoreError;
use crate::blobs::{BlobRead, is_blob};
use crate::database::Database;
use crate::error::At;
use crate::renumbering::Renumbering;
use crate::rocks::Record;
use crate::rocks::layout::{self, row_key, table_end};
use crate::rocks::undo::Cursor;

/// A scan may step over this many tombstones and old versions between two rows without charge.
const FREE_SKIPS_MAX: usize = 64;
/// Stepping over this many of them costs about as much as visiting one row.
const SKIPS_PER_ROW: usize = 4;
/// A page ends once it is this large.
const PAGE_BYTES: usize = if cfg!(test) { 2 << 10 } else { 256 << 10 };

/// Records that follow each other in a state, with none left out.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page {
    /// What that state had applied.
    pub(crate) progress: Progress,
    pub(crate) records: Vec<Record>,
    /// Whether the state has no later records. Otherwise the page is full, or has met a bad block.
    pub(crate) is_last: bool,
}

impl Page {
    /// Whether it says anything about the records that were asked for.
    pub(crate) fn makes_progress(&self) -> bool {
        self.is_last || !self.records.is_empty()
    }

    /// Whether it can be the answer to a request for the records from `key` on.
    pub(crate) fn begins_at(&self, key: &[u8]) -> bool {
        self.records.first().is_none_or(|(first, _)| **first >= *key)
            && self.records.is_sorted_by(|one, next| one.0 < next.0)
    }
}

self_cell::self_cell!(
    struct Pinned {
        owner: Arc<Database>,
        #[covariant]
        dependent: Snapshot,
    }
);

/// The state at one applied position. It stays readable after the store has moved on or been
/// replaced, and keeps old versions alive meanwhile, so hold it for a request and no longer.
///
/// A read that fails is refused as [`Refusal::StateUnreadable`], and the cause comes out of
/// [`Store::poll`](crate::Store::poll). A read that meets a bad value waits for a peer's copy, and
/// is refused only if there is none.
#[derive(Clone)]
pub struct StoreView(Arc<Inner>);

struct Inner {
    options: ReadOptions,
    pinned: Pinned,
    progress: Progress,
    /// The oldest revision that it can read.
    floor: Index,
    renumbering: Arc<Renumbering>,
}

/// A view holds the horizon at its floor, and not at what it has applied.
///
/// Entry 10 cancels a booking. If its value were collected then, a read at revision 9 would not find it.
fn pinned_index(floor: Index, progress: Progress) -> Index {
    mutant!(CollectAboveFloor => return progress.position.index);
    floor.min(progress.position.index)
}

impl Drop for Inner {
    fn drop(&mut self) {
        self.pinned.borrow_owner().blobs.horizon().unpin(pinned_index(self.floor, self.progress));
    }
}

impl StoreView {
    /// Takes a view of the rows as they are now. The caller is the only writer, and the other arguments are what it wrote last.
    pub(crate) fn new(
        database: Arc<Database>,
        progress: Progress,
        renumbering: Arc<Renumbering>,
    ) -> Self {
        let floor = database.retention.lock().floor(progress.position.index);
        database.blobs.horizon().pin(pinned_index(floor, progress));
        let pinned = Pinned::new(database, |database| database.rocks.db().snapshot());
        let mut options = ReadOptions::default();
        options.set_snapshot(pinned.borrow_dependent());
        Self(Arc::new(Inner { options, pinned, progress, floor, renumbering }))
    }

    /// Takes the first view of a database that has just been opened.
    pub(crate) fn first(database: Arc<Database>, progress: Progress) -> Result<Self, StoreError> {
        let view = Self::new(database.clone(), progress, Arc::default());
        let record = view.get(layout::RENUMBERING_KEY)?;
        let renumbering = Renumbering::decode(record.as_deref().unwrap_or_default());
        Ok(Self::new(database, progress, renumbering.ok_or_else(|| view.corrupt_record())?.into()))
    }

    pub(crate) fn renumbering(&self) -> &Arc<Renumbering> {
        &self.0.renumbering
    }

    /// The last entry applied and the running hash.
    pub fn progress(&self) -> Progress {
        self.0.progress
    }

    /// The latest membership entry applied.
    pub fn membership(&self) -> Result<Option<Membership>, StoreError> {
        let bytes = self.get(layout::MEMBERSHIP_KEY)?;
        let decode =
            |bytes: &[u8]| layout::decode_membership(bytes).ok_or_else(|| self.corrupt_record());
        bytes.as_deref().map(decode).transpose()
    }

    pub(crate) fn opening(&self) -> Result<Option<Opening>, StoreError> {
        Ok(self.get(layout::OPENING_KEY)?.as_deref().and_then(layout::decode_opening))
    }

    /// The records from the key `from` on, as far as they can be read. An error fails nothing.
    pub(crate) fn page(&self, from: &[u8]) -> Page {
        let mut options = ReadOptions::default();
        options.fill_cache(false);
        let mut cursor = self.0.pinned.borrow_dependent().raw_iterator_opt(options);
        let (mut records, mut bytes) = (Vec::new(), 0);
        cursor.seek(from);
        while let Some((key, value)) = cursor.item().filter(|_| bytes < PAGE_BYTES) {
            bytes += key.len() + value.len();
            records.push((key.into(), value.into()));
            cursor.next();
        }
        let is_last = !cursor.valid() && cursor.status().is_ok();
        Page { progress: self.progress(), records, is_last }
    }

    pub(crate) fn first_lost(&self) -> Result<Option<Index>, StoreError> {
        Ok(self.get(layout::FIRST_LOST_KEY)?.as_deref().and_then(layout::decode_index))
    }

    pub(crate) fn database(&self) -> &Arc<Database> {
        self.0.pinned.borrow_owner()
    }

    fn get(&self, key: &[u8]) -> Result<Option<DBPinnableSlice<'_>>, StoreError> {
        let database = self.database();
        let found = database.rocks.db().get_pinned_opt(key, &self.0.options);
        found.at(database.path()).map_err(|error| database.rocks.fail_read(error))
    }

    fn row<'a>(&self, record_key: &'a [u8], bytes: &'a [u8]) -> Result<Row<'a>, StoreError> {
        let (row, _) =
            layout::decode_row_and_check(record_key, bytes).ok_or_else(|| self.corrupt_record())?;
        Ok(Row { meta: self.0.renumbering.show(row.meta), ..row })
    }

    fn corrupt_record(&self) -> StoreError {
        let database = self.database();
        database
            .rocks
            .fail(StoreError::damaged(database.path(), "a record is corrupt or incomplete"))
    }
}

impl From<StoreError> for Refusal {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::ValueLost { .. } => Self::ValueLost,
            _ => Self::StateUnreadable,
        }
    }
}

impl Keys for StoreView {
    fn scan(&self, table: Table, span: Span<'_>, visit: &mut Visitor<'_>) -> Result<(), Refusal> {
        self.scan_charging_skips(table, span, &Meter::new(Cost::UNLIMITED), visit)
    }

    /// RocksDB steps over any number of tombstones in one call. It can be told to give up after
    /// some, but does not say where it was. So a long run is tried again from its start with a
    /// higher limit each time, and the meter is charged before each attempt.
    fn scan_charging_skips(
        &self,
        table: Table,
        span: Span<'_>,
        meter: &Meter<'_>,
        visit: &mut Visitor<'_>,
    ) -> Result<(), Refusal> {
        let end = match span {
            Span::Key(key) => {
                let key = row_key(table, key);
                let Some(bytes) = self.get(&key)? else { return Ok(()) };
                return visit(self.row(&key, &bytes)?);
            }
            Span::Between(_, end) => row_key(table, end),
            Span::From(_) => table_end(table),
        };
        let mut unvisited = row_key(table, span.start());
        let mut skips_max = FREE_SKIPS_MAX;
        'attempts: loop {
            let mut options = ReadOptions::default();
            options.set_iterate_upper_bound(end.clone());
            options.set_max_skippable_internal_keys(skips_max as u64);
            let mut rows = self.0.pinned.borrow_dependent().raw_iterator_opt(options);
            rows.seek(&unvisited);
            while let Some((key, bytes)) = rows.item() {
                visit(self.row(key, bytes)?)?;
                unvisited.clear();
                unvisited.extend_from_slice(key);
                unvisited.push(0);
                // The higher limit was paid for one run only.
                if skips_max > FREE_SKIPS_MAX {
                    skips_max = FREE_SKIPS_MAX;
                    continue 'attempts;
                }
                rows.next();
            }
            // A damaged block ends the iteration just as the last key does.
            mutant!(EndScanAtBadBlock => if rows.status().is_err_and(|it| it.kind() == ErrorKind::Corruption) {
                return Ok(());
            });
            let (database, status) = (self.database(), rows.status());
            if !status.as_ref().is_err_and(|error| error.kind() == ErrorKind::Incomplete) {
                return Ok(status
                    .at(database.path())
                    .map_err(|error| database.rocks.fail_read(error))?);
            }
            skips_max = skips_max.saturating_mul(4);
            meter.charge(skips_max / SKIPS_PER_ROW, 0)?;
        }
    }

    fn value(&self, key: &[u8], meta: Meta) -> Result<Bytes, Refusal> {
        if is_blob(meta.value_len) {
            return Ok(self.values(&[(key, meta)])?.remove(0));
        }
        let key = row_key(Table::Keys, key);
        let bytes = self.get(&key)?.ok_or(Refusal::KeyNotFound)?;
        Ok(Bytes::copy_from_slice(
            self.row(&key, &bytes)?.value.ok_or_else(|| self.corrupt_record())?,
        ))
    }

    fn values(&self, rows: &[(&[u8], Meta)]) -> Result<Vec<Bytes>, Refusal> {
        let (mut values, mut wanted) = (vec![Bytes::new(); rows.len()], Vec::new());
        for (&(key, meta), value) in rows.iter().zip(&mut values) {
            if is_blob(meta.value_len) {
                wanted.push(BlobRead { id: meta.value_id(), len: meta.value_len, value });
            } else {
                *value = self.value(key, meta)?;
            }
        }
        let database = self.database();
        database.blobs.read(&mut wanted).map_err(|error| database.rocks.fail_read(error))?;
        Ok(values)
    }
}

impl View for StoreView {
    fn applied(&self) -> Position {
        self.0.progress.position
    }

    fn history(&self) -> Option<&dyn History> {
        Some(self)
    }
}

impl History for StoreView {
    fn floor(&self) -> Index {
        self.0.floor
    }

    fn undo_records(&self, span: Span<'_>) -> Box<dyn UndoCursor + '_> {
        Box::new(Cursor::new(&self.database().rocks, self.0.pinned.borrow_dependent(), span))
    }

    fn long_values(&self, rows: &[Meta]) -> Result<Vec<Bytes>, Refusal> {
        // A blob is found by its id alone.
        self.values(&rows.iter().map(|meta| (&[][..], *meta)).collect::<Vec<_>>())
    }
}
