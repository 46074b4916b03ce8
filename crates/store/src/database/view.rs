//! Reads the state as it was at one applied position.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use tidemark_kv::auth::Policy;
use tidemark_kv::{
    Cost, History, Keys, Membership, Meta, Meter, OnMiss, Opening, Progress, Quarantine,
    RangeTombstones, Refusal, Row, Span, Table, Undo, UndoCursor, ValueId, View, Visitor,
};
use tidemark_log::{Index, Position};
use tidemark_mutant::mutant;

use crate::StoreError;
use crate::blobs::{BlobRead, NO_CHECK, is_blob};
use crate::database::Database;
use crate::database::renumbering::Renumbering;
use crate::rows::holes::Holes;
use crate::rows::rocks::layout;
use crate::rows::rocks::layout::{row_key, table_end};
use crate::rows::rocks::undo::Cursor;
use crate::rows::rocks::{CountedView, Purpose, RecordView, Step, Value};

/// Stepping over this many deletions and old versions costs about as much as visiting one row.
const SKIPS_PER_ROW: usize = 4;

/// The state at one applied position. It stays readable after the store has moved on or been
/// replaced, and keeps old versions alive meanwhile, so hold it for a request and no longer.
///
/// A read that fails is refused as [`Refusal::StateUnreadable`], and the cause comes out of
/// [`Store::poll`](crate::Store::poll). A read that meets a bad value waits for a peer's copy, and
/// is refused only if there is none.
#[derive(Clone)]
pub struct StoreView(Arc<Inner>);

struct Inner {
    /// This comes first, so that the database is the last to let go of RocksDB.
    counted: CountedView,
    database: Arc<Database>,
    progress: Progress,
    /// The oldest revision that it can read.
    floor: Index,
    retained_from: Index,
    /// It cannot read the revisions before this one either, although it has their values.
    undo_lacks_through: Index,
    renumbering: Arc<Renumbering>,
    policy: Policy,
    holes: Holes,
    /// A state whose range tombstones or users cannot be read still opens, so that it can be mended. It shows no row.
    range_tombstones: Result<RangeTombstones, StoreError>,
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
        self.database.blobs.horizon().unpin(pinned_index(self.floor, self.progress));
    }
}

impl StoreView {
    /// Takes a view of the rows as they are now. The caller is the only writer, and the other arguments are what it wrote last.
    pub(crate) fn new(
        database: Arc<Database>,
        progress: Progress,
        renumbering: Arc<Renumbering>,
        policy: Policy,
        range_tombstones: Result<RangeTombstones, StoreError>,
    ) -> Self {
        let retention = database.retention.lock();
        let (floor, undo_lacks_through) =
            (retention.floor(progress.position.index), retention.undo_lacks_through);
        let retained_from = retention.retained_from(progress.position.index);
        drop(retention);
        database.blobs.horizon().pin(pinned_index(floor, progress));
        let counted = database.rocks.counted_view();
        let holes = database.holes.lock().clone();
        Self(Arc::new(Inner {
            counted,
            database,
            progress,
            floor,
            retained_from,
            undo_lacks_through,
            renumbering,
            policy,
            holes,
            range_tombstones,
        }))
    }

    /// Takes the first view of a database that has just been opened.
    pub(crate) fn first(database: Arc<Database>, progress: Progress) -> Result<Self, StoreError> {
        let view = Self::new(
            database.clone(),
            progress,
            Arc::default(),
            Policy::default(),
            Ok(RangeTombstones::default()),
        );
        let record = view.get(layout::RENUMBERING_KEY)?;
        let renumbering = Renumbering::decode(record.as_deref().unwrap_or_default());
        let renumbering = renumbering.ok_or_else(|| view.corrupt_record())?;
        let (policy, range_tombstones) = match view.read_policy() {
            Ok(policy) => (policy, view.read_range_tombstones()),
            Err(error) if error.is_damage() => (Policy::unreadable(), Err(error)),
            Err(error) => return Err(error),
        };
        Ok(Self::new(database, progress, renumbering.into(), policy, range_tombstones))
    }

    /// In a seed: the records among which its rescue could not read.
    pub(crate) fn gaps(&self) -> Result<Vec<layout::Gap>, StoreError> {
        let record = self.get(layout::GAPS_KEY)?;
        layout::decode_gaps(record.as_deref().unwrap_or_default())
            .ok_or_else(|| self.corrupt_record())
    }

    /// A seed's record of the leases whose ends may not have committed.
    pub(crate) fn ended_leases(&self) -> Result<Quarantine, StoreError> {
        Ok(Quarantine::of_row(self.get(layout::ENDED_LEASES_KEY)?.as_deref()))
    }

    fn read_policy(&self) -> Result<Policy, StoreError> {
        let (first, end) = (row_key(Table::Auth, &[]), table_end(Table::Auth));
        let mut rows = self.0.counted.records.cursor(&first, &end, Purpose::Background);
        let mut policy = Policy::default();
        while let Some((key, bytes)) = rows.next()? {
            let row = self.row(key, bytes)?;
            policy.apply(row.key, row.value);
        }
        Ok(policy)
    }

    fn read_range_tombstones(&self) -> Result<RangeTombstones, StoreError> {
        let (first, end) =
            (row_key(Table::RangeTombstones, &[]), table_end(Table::RangeTombstones));
        let mut records = self.0.counted.records.cursor(&first, &end, Purpose::Background);
        let mut range_tombstones = RangeTombstones::default();
        while let Some((key, bytes)) = records.next()? {
            let Row { key, meta, value } = self.row(key, bytes)?;
            range_tombstones
                .write(meta.value_id().index, key, value)
                .ok_or_else(|| self.corrupt_record())?;
        }
        Ok(range_tombstones)
    }

    /// Fails the database if its range tombstones or its users could not be read when it was opened.
    pub(crate) fn check_opened_whole(&self) -> Result<(), StoreError> {
        self.0
            .range_tombstones
            .as_ref()
            .map(drop)
            .map_err(|error| self.database().rocks.fail(error.clone()))
    }

    /// Its range tombstones, from which those of the next view are made.
    pub(crate) fn known_range_tombstones(&self) -> Result<RangeTombstones, StoreError> {
        self.0.range_tombstones.clone()
    }

    /// Whether a flush has replaced some of its memtables, or there are better counts.
    pub(crate) fn is_outdated(&self) -> bool {
        self.0.counted.differs_in_tables_from(&self.database().rocks.counted_view())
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

    pub(crate) fn first_lost(&self) -> Result<Option<Index>, StoreError> {
        Ok(self.get(layout::FIRST_LOST_KEY)?.as_deref().and_then(layout::decode_index))
    }

    pub(crate) fn database(&self) -> &Arc<Database> {
        &self.0.database
    }

    pub(crate) fn records(&self) -> &RecordView {
        &self.0.counted.records
    }

    /// Whether one of these keys is known to differ from another member's. This reads nothing.
    pub fn differs_in(&self, span: Span<'_>) -> bool {
        self.first_difference(Table::Keys, span).is_some()
    }

    /// The key of the first record in `span` that is known to differ from another member's.
    fn first_difference(&self, table: Table, span: Span<'_>) -> Option<Vec<u8>> {
        let differences = Some(&self.database().differences).filter(|it| it.count() > 0)?;
        let first = differences.first_from(&row_key(table, span.start()))?;
        let key = first.strip_prefix(&row_key(table, &[])[..])?;
        span.contains(key).then_some(first)
    }

    fn get(&self, key: &[u8]) -> Result<Option<Value<'_>>, StoreError> {
        self.0.counted.records.get(key).map_err(|error| self.database().rocks.fail_read(error))
    }

    fn row<'a>(&self, record_key: &'a [u8], bytes: &'a [u8]) -> Result<Row<'a>, StoreError> {
        let (row, _) =
            layout::decode_row_and_check(record_key, bytes).ok_or_else(|| self.corrupt_record())?;
        Ok(Row { meta: self.0.renumbering.show(row.meta), ..row })
    }

    /// The hash in the row of `key`, if that still has the blob `id`.
    fn check_in_row(&self, key: &[u8], id: ValueId) -> Result<u64, StoreError> {
        let key = row_key(Table::Keys, key);
        let Some(bytes) = self.get(&key)? else { return Ok(NO_CHECK) };
        let (row, check) =
            layout::decode_row_and_check(&key, &bytes).ok_or_else(|| self.corrupt_record())?;
        Ok(if row.meta.value_id() == id { check } else { NO_CHECK })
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

    fn scan_charging_skips(
        &self,
        table: Table,
        span: Span<'_>,
        meter: &Meter<'_>,
        visit: &mut Visitor<'_>,
    ) -> Result<(), Refusal> {
        self.check_opened_whole()?;
        let difference = self.first_difference(table, span);
        let end = match span {
            Span::Key(_) if difference.is_some() => return Err(Refusal::RowsDiffer),
            Span::Key(key) => {
                let key = row_key(table, key);
                let Some(bytes) = self.get(&key)? else { return Ok(()) };
                return visit(self.row(&key, &bytes)?);
            }
            // A backup asks for the revision with such a span, and should itself meet any damage and name it.
            Span::Between(start, end) if start >= end => return Ok(()),
            Span::Between(_, end) => row_key(table, end),
            Span::From(_) => table_end(table),
        };
        let (end, outcome) = difference.map_or((end, Ok(())), |it| (it, Err(Refusal::RowsDiffer)));
        let first = row_key(table, span.start());
        let holes = self.0.holes.swept(self.database().holes_compacted_through(), Index(u64::MAX));
        let holes = holes.filter(|it| span.overlap(Span::Between(&it.start, &it.end)).is_some());
        let rows = self.0.counted.records.cursor(&first, &end, Purpose::MeteredRequest);
        let mut rows = rows.around(holes.map(layout::row_keys));
        loop {
            match rows.step().map_err(|error| self.database().rocks.fail_read(error))? {
                Step::Record => {
                    let (key, bytes) = rows.record().expect("the cursor is at a record");
                    visit(self.row(key, bytes)?)?;
                }
                Step::Skipping(skips) => meter.charge(skips / SKIPS_PER_ROW, 0)?,
                Step::End => return outcome,
            }
        }
    }

    fn range_tombstones(&self) -> &RangeTombstones {
        self.0.range_tombstones.as_ref().unwrap_or(RangeTombstones::NONE)
    }

    fn count_charging(&self, span: Span<'_>, meter: &Meter<'_>) -> Result<Option<u64>, Refusal> {
        self.count_at(span, self.applied().index, meter)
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
        let keys: LazyCell<BTreeMap<_, _>, _> =
            LazyCell::new(|| rows.iter().map(|&(key, meta)| (meta.value_id(), key)).collect());
        let read = database.blobs.read(&mut wanted, &|id| self.check_in_row(keys[&id], id));
        read.map_err(|error| database.rocks.fail_read(error))?;
        Ok(values)
    }
}

impl View for StoreView {
    fn policy(&self) -> &Policy {
        &self.0.policy
    }

    fn applied(&self) -> Position {
        self.0.progress.position
    }

    fn history(&self) -> Option<&dyn History> {
        Some(self)
    }

    /// It may still wait for RocksDB's mutex, which is held for some tens of milliseconds after a checkpoint of 2 TB.
    fn without_waiting<T>(&self, on_miss: OnMiss, reads: impl FnOnce() -> T) -> Option<T> {
        tidemark_disk::without_waiting(on_miss, reads)
    }
}

/// A cursor that jumps over each hole whose undo records are all too old to be wanted.
struct AroundHoles<'a>(Cursor<'a>, &'a Holes);

impl UndoCursor for AroundHoles<'_> {
    fn seek(&mut self, key: &[u8], index: Index) -> Result<Option<Undo>, Refusal> {
        let hole = self.1.with(key).filter(|hole| hole.hidden_at <= index);
        self.0.seek(hole.map_or(key, |hole| &hole.keys.end), index)
    }
}

impl History for StoreView {
    fn floor(&self) -> Index {
        self.0.floor
    }

    fn retained_from(&self) -> Index {
        self.0.retained_from
    }

    fn undo_records(&self, span: Span<'_>) -> Box<dyn UndoCursor + '_> {
        let Inner { database, counted, undo_lacks_through, .. } = &*self.0;
        let records = Cursor::new(&database.rocks, &counted.records, span, *undo_lacks_through);
        Box::new(AroundHoles(records, &self.0.holes))
    }

    fn count_at(
        &self,
        span: Span<'_>,
        at: Index,
        meter: &Meter<'_>,
    ) -> Result<Option<u64>, Refusal> {
        if self.first_difference(Table::Keys, span).is_some() {
            return Err(Refusal::RowsDiffer);
        }
        let holes = (&self.0.holes, self.database().holes_compacted_through());
        self.0
            .counted
            .count((span, at), holes, meter, &|error| self.database().rocks.fail_read(error).into())
    }

    fn note_count(&self, span: Span<'_>, at: Index, count: u64) {
        if !self.0.counted.has_all_counts(at) {
            self.database().scanned_counts.note(span, at, count);
        }
    }

    /// A scan would be refused at a row that has since been found to differ.
    fn scanned_count(&self, span: Span<'_>, at: Index) -> Option<(Bytes, u64)> {
        let nearest = self.database().scanned_counts.nearest(span, at);
        nearest.filter(|_| self.first_difference(Table::Keys, span).is_none())
    }

    fn long_values(&self, rows: &[(&[u8], Meta)]) -> Result<Vec<Bytes>, Refusal> {
        // A blob is found by its id, even if its key now has another.
        self.values(rows)
    }
}
