//! Reads every byte of a stopped state or of a backup, says what is wrong, and rescues the rest.
//!
//! There is one rule: *all that can be read is kept, all else is named, and the original is not deleted.*
//! [`crate::loss`] has the forms that a loss can take.
//!
//! The rows that can be read in a span are kept. Most are right, and without them every slot that was sold
//! in the span would look free.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use rust_rocksdb::DB;
use tempfile::TempDir;
use tidemark_disk::RealDisk;
use tidemark_kv::auth::locked_row;
use tidemark_kv::lease::Age;
use tidemark_kv::{Content, Membership, Meta, Progress, Table, ValueId, Write, lease, writes_of};
use tidemark_log::{Index, Position, Reader};

use crate::blobs::{BlobContext, BlobList, Copies, ReadBack, ReadableBlobs, Slot};
use crate::config::StoreConfig;
use crate::database::{ReadOnlyDatabase, create_empty, create_rows, open_rows};
use crate::directory::StateDirectory;
use crate::durable;
use crate::error::{At, StoreError, twice};
use crate::format::format_like;
use crate::loss::{KeySpan, LostValue, recorded_gaps};
use crate::parallel::{THREADS_MAX, fold_in_parallel};
use crate::renumbering::Renumbering;
use crate::rocks::layout::{self, BLOB_TOMBSTONE, Batch, Gap, OTHER_ROW, ROW, may_hold_rows_of};
use crate::rocks::{
    ManifestRepair, Records, Rocks, SalvagedRecords, TableFiles, options, snapshot_progress,
};

/// How much of the log is read at a time, and how many records are written.
const LOG_BYTES_MAX: usize = 8 << 20;
const RECORDS_PER_WRITE: usize = 4096;

/// What can be read of one database.
pub struct ReadableState {
    records: Source,
    /// The gaps in `records` that the rest of this describes.
    gaps: Vec<Gap>,
    /// Whether those may hide rows that the log has not given back.
    may_lack_rows: bool,
    /// Those of the state that it was rescued from, if it is a seed's.
    earlier_gaps: Vec<Gap>,
    renumbering: Renumbering,
    blobs: ReadableBlobs,
    /// It has the log, if that holds the entry which was applied last.
    context: Arc<BlobContext>,
    progress: Progress,
    faults: Vec<StoreError>,
    lost_values: Vec<LostValue>,
}

enum Source {
    /// Every table matches its checksum. The directory is there if the database needs a [`ManifestRepair`].
    Sound(DB, Option<TempDir>),
    Salvaged(SalvagedRecords),
}

impl ReadableState {
    /// The live database of the state in `path`, and the one that is kept because it failed to open.
    pub fn databases_in(path: &Path) -> Result<[Option<PathBuf>; 2], StoreError> {
        let directory = StateDirectory::new(path);
        let live =
            if durable::exists(&RealDisk, path)? { directory.generations()?.pop() } else { None };
        Ok([live.map(|live| live.path), directory.has_damaged()?.then(|| directory.damaged())])
    }

    /// Reads all of the database or the backup in `path`, and changes nothing. Of the node's `logs`, the
    /// first that continues it makes up for damage where it can. `on_bytes` is called with the length of each piece that is read.
    pub fn read(
        path: &Path,
        logs: &[Reader],
        on_bytes: &mut dyn FnMut(usize),
    ) -> Result<Self, StoreError> {
        Self::read_beyond(&ReadBack::default(), path, logs, on_bytes)
    }

    /// The same, but the values that have just been `read_back` are not read again.
    pub(crate) fn read_beyond(
        read_back: &ReadBack,
        path: &Path,
        logs: &[Reader],
        on_bytes: &mut dyn FnMut(usize),
    ) -> Result<Self, StoreError> {
        let mut faults = Vec::new();
        let (mut records, progress) = read_sound_rows(path, on_bytes).or_else(|error| {
            faults.push(error.into_fault()?);
            let records = SalvagedRecords::read(path)?;
            let progress = salvaged_progress(&records, logs)?;
            Ok::<_, StoreError>((Source::Salvaged(records), progress))
        })?;
        let Position { term, index } = progress.position;
        let log = logs.iter().find(|log| log.term(index) == Some(term)).cloned();
        let gaps = records.gaps();
        let mut may_lack_rows = gaps.iter().any(may_hide_rows);
        if let (Source::Salvaged(records), Some(log)) = (&mut records, &log) {
            may_lack_rows &= !fill_gaps_from(log, index, records)?;
        }

        let context = Arc::new(BlobContext::of_stopped(path));
        let place = (path, context.clone());
        let blobs =
            ReadableBlobs::read(place, read_back, (&records.get(), index), &mut faults, on_bytes)?;
        if let Some(log) = log {
            context.log.get_or_init(|| log);
        }
        let earlier_gaps = recorded_gaps(records.get())?;
        let renumbering = records.get().find(layout::RENUMBERING_KEY)?;
        let renumbering = renumbering.as_deref().and_then(Renumbering::decode).unwrap_or_default();
        let lost_values = Vec::new();
        let mut state = Self {
            records,
            gaps,
            may_lack_rows,
            earlier_gaps,
            renumbering,
            blobs,
            context,
            progress,
            faults,
            lost_values,
        };
        let checks = state.checks_in_rows()?;
        state.blobs.search_own_files(&state.records.get(), checks)?;
        Ok(Self { lost_values: state.find_lost_values()?, ..state })
    }

    /// Takes lost values, by their hashes, from the blob files in these `directories`. Returns whether it has
    /// found any.
    pub fn supply_from(&mut self, directories: &[PathBuf]) -> Result<bool, StoreError> {
        let copies = Copies::in_directories(self.context.disk(), directories);
        let checks = self.blobs.checks(&self.checks_in_rows()?, &copies);
        self.blobs.supply_from(copies, checks);
        let lost_before = self.lost_values.len();
        self.lost_values = self.find_lost_values()?;
        Ok(self.lost_values.len() < lost_before)
    }

    /// The checks that the rows have of the lacking values.
    fn checks_in_rows(&self) -> Result<Vec<Slot>, StoreError> {
        let (records, lacking, mut checks) = (self.records(), self.blobs.lacking(), Vec::new());
        for record in records.with_prefix(ROW).take_while(|_| !lacking.is_empty()) {
            let record = record?;
            let (row, check) = records.row_and_check(&record)?;
            let id = row.meta.value_id();
            checks.extend(lacking.get(&id).map(|len| Slot::with_check(id, 0, *len, check)));
        }
        Ok(checks)
    }

    fn find_lost_values(&self) -> Result<Vec<LostValue>, StoreError> {
        let (records, lacking, mut lost) = (self.records(), self.blobs.lacking(), Vec::new());
        for record in records.with_prefix(ROW).take_while(|_| !lacking.is_empty()) {
            let record = record?;
            let id = records.row(&record)?.meta.value_id();
            if lacking.get(&id).is_some_and(|len| self.value_elsewhere(id, *len).is_none()) {
                let key = Bytes::copy_from_slice(&record.0[1..]);
                lost.push(LostValue { key, revision: self.renumbering.revision_of(id.index) });
            }
        }
        Ok(lost)
    }

    fn value_elsewhere(&self, id: ValueId, len: u32) -> Option<Bytes> {
        let in_log = self.context.read_from_log(id).filter(|value| value.len() == len as usize);
        in_log.or_else(|| self.blobs.copy_of(id))
    }

    fn records(&self) -> &dyn Records {
        self.records.get()
    }

    /// What it has applied. If that record is in a gap, it has applied at least this much.
    pub fn progress(&self) -> Progress {
        self.progress
    }

    /// The latest membership entry that can be read.
    pub fn membership(&self) -> Result<Option<Membership>, StoreError> {
        let bytes = self.records().find(layout::MEMBERSHIP_KEY)?;
        Ok(bytes.as_deref().and_then(layout::decode_membership))
    }

    /// The latest membership entry that can be read and, if tables are damaged, those that they are labelled with.
    pub fn all_memberships(&self) -> Result<Vec<Membership>, StoreError> {
        let mut memberships = Vec::from_iter(self.membership()?);
        if let Source::Salvaged(records) = &self.records {
            memberships.extend(records.labels().filter_map(layout::decode_membership));
        }
        Ok(memberships)
    }

    /// The key of some row that one of these entries has put, and the index of that entry.
    pub fn any_row_put_by(
        &self,
        entries: RangeInclusive<Index>,
    ) -> Result<Option<(Bytes, Index)>, StoreError> {
        let records = self.records();
        for record in records.with_prefix(ROW) {
            let record = record?;
            let index = records.row(&record)?.meta.value_id().index;
            if entries.contains(&index) {
                return Ok(Some((Bytes::copy_from_slice(&record.0[1..]), index)));
            }
        }
        Ok(None)
    }

    /// Whether a later membership may have been in a block that could not be read, now or by an earlier rescue.
    pub fn may_have_lost_membership(&self) -> bool {
        [&self.gaps, &self.earlier_gaps]
            .iter()
            .any(|gaps| is_in_a_gap(layout::MEMBERSHIP_KEY, gaps))
    }

    /// The first revision that a cluster which is made from it must report as possibly lost, if that is
    /// among those that it has applied. A row that cannot be read may be of any revision.
    pub fn first_lost(&self) -> Result<Option<Index>, StoreError> {
        let may_hold_rows = |(first, last): &Gap| {
            last.first() > Some(&BLOB_TOMBSTONE) && first.first() < Some(&layout::LIST)
        };
        if self.gaps.iter().any(may_hold_rows) {
            return Ok(Some(Index(1)));
        }
        let bytes = self.records().find(layout::FIRST_LOST_KEY)?;
        Ok(bytes.as_deref().and_then(layout::decode_index))
    }

    /// Tells it that its cluster began at `next`, from a seed that ended at `last` and reported a loss from
    /// `first_lost`. That matters if the record of the revisions which then moved is in a bad block.
    ///
    /// An older table may have the seed's mere plan in its place. Taking that would move those revisions back.
    pub fn note_seed(&mut self, first_lost: Index, last: Index, next: Index) {
        if last < next && is_in_a_gap(layout::RENUMBERING_KEY, &self.gaps) {
            self.renumbering.catch_up(first_lost, last, next);
        }
    }

    /// All that is wrong with its files. A value that is on record as lost is no fault.
    pub fn faults(&self) -> &[StoreError] {
        &self.faults
    }

    /// Whether its `CURRENT` names no file. A power cut can leave that, and opening the state repairs it.
    pub fn needs_repair(&self) -> bool {
        matches!(self.records, Source::Sound(_, Some(_)))
    }

    /// The values that are neither in its files nor in the log, in the order of their keys.
    pub fn lost_values(&self) -> &[LostValue] {
        &self.lost_values
    }

    /// Whether the log, or what was [supplied](Self::supply_from), has values that its own files lack. Only
    /// [`replace_state`] keeps those.
    pub fn has_values_elsewhere(&self) -> bool {
        self.lost_values.len() < self.blobs.lacking().len()
    }

    /// The spans in which rows could not be read, now or by an earlier rescue.
    pub fn missing_spans(&self) -> Vec<KeySpan> {
        KeySpan::all_of(&self.all_gaps())
    }

    /// Whether a rescue drops all users and roles, and refuses everybody but the operator.
    ///
    /// The row that turned users on may be in a gap, and a revoked permission may be back. A state that shows no
    /// sign of ever having had users stays open, and one whose log has given back every row keeps them.
    pub fn loses_users(&self) -> Result<bool, StoreError> {
        Ok(self.may_lack_rows_of(Table::Auth) && self.may_have_had_users()?)
    }

    fn may_lack_rows_of(&self, table: Table) -> bool {
        self.may_lack_rows && self.gaps.iter().any(|gap| may_hold_rows_of(table, gap))
    }

    fn may_have_had_users(&self) -> Result<bool, StoreError> {
        let has = |key| self.records().find(key).map(|it| it.is_some());
        let settings = layout::row_key(Table::Auth, locked_row().0);
        Ok(self.gaps.iter().any(|(first, _)| **first == *layout::HAD_USERS_KEY)
            || has(layout::HAD_USERS_KEY)?
            || has(&settings)?)
    }

    fn age_of(&self, key: &[u8]) -> Age {
        let Source::Salvaged(records) = &self.records else { return Age::Latest };
        let is_from_log = !records.may_know_older && records.known.contains_key(key);
        if is_in_a_gap(key, &self.gaps) && !is_from_log { Age::Unknown } else { Age::Latest }
    }

    /// The gaps of this rescue and of earlier ones, in order. They leave out the clears if the log has given those back.
    fn all_gaps(&self) -> Vec<Gap> {
        let mut gaps = BTreeSet::from_iter(self.earlier_gaps.clone());
        if self.may_lack_rows {
            gaps.extend(self.gaps.clone());
        } else {
            gaps.extend(self.gaps.iter().flat_map(layout::parts_around_clears));
        }
        gaps.into_iter().collect()
    }

    /// Writes a sound database with all that can be read into the new directory `target`.
    fn write(&self, target: &Path) -> Result<(), StoreError> {
        let config = StoreConfig::default();
        let cache = options::block_cache(&config);
        create_rows(target, &config, &cache)?;
        let elsewhere = |id, len| self.value_elsewhere(id, len);
        self.blobs.write(target, &self.records(), &elsewhere)?;

        let options = options::write_options(&config, &cache).at(target)?;
        self.write_records(&Rocks::open(target, options, Box::new(|_| Ok(())))?)?;
        // A failing disk may give less at each pass. What is lost must be what has been named.
        if self.records.gaps() != self.gaps {
            return Err(StoreError::damaged(
                self.records().path(),
                "it does not read the same twice",
            ));
        }
        ReadOnlyDatabase::open(target, &config, &cache)?.check_rows_have_values()
    }

    /// Copies every record that there is no reason to drop, whatever its kind.
    fn write_records(&self, rocks: &Rocks) -> Result<(), StoreError> {
        // The backfill starts again, since a gap may have brought back rows that it had passed.
        const WRITTEN_ANEW: [&[u8]; 5] = [
            layout::BACKFILL_KEY,
            layout::FIRST_LOST_KEY,
            layout::GAPS_KEY,
            layout::RENUMBERING_KEY,
            layout::PROGRESS_KEY,
        ];
        let (records, index) = (self.records(), self.progress.position.index);
        let dropped = self.loses_users()?.then(|| layout::row_key(Table::Auth, &[]));
        let is_needed = |key: &[u8], bytes: &[u8]| {
            let replaced = layout::decode_blob_tombstone(key, bytes);
            // The counts may be of rows that are lost.
            !WRITTEN_ANEW.contains(&key)
                && key.first() < Some(&layout::LIST)
                && dropped.as_ref().is_none_or(|prefix| !key.starts_with(prefix))
                && replaced.is_none_or(|(id, _)| !self.blobs.lacking().contains_key(&id))
        };
        let set_row = |batch: &mut Batch, (table, key, value): (_, _, Bytes)| {
            let meta = Meta::of_value(ValueId { index, ordinal: 0 }, value.len());
            let content = Content { meta, value, blob_check: None };
            batch.write(index, &Write::Row(table, key, Some(content)));
        };
        let (mut batch, mut leases) = (Batch::default(), lease::Repair::default());
        for (count, record) in (1..).zip(records.all()) {
            let (key, bytes) = record?;
            if is_needed(&key, &bytes) {
                batch.record(&key, &bytes);
            }
            if let Some((table, _)) = layout::split_row_key(&key).filter(|_| self.may_lack_rows)
                && let age = self.age_of(&key)
                && let Some(row) = leases.note(table, records.row(&(key, bytes))?, age)
            {
                set_row(&mut batch, row);
            }
            if count % RECORDS_PER_WRITE == 0 {
                rocks.write(&batch, index)?;
                batch.clear();
            }
        }
        if dropped.is_some() {
            let (key, value) = locked_row();
            set_row(&mut batch, (Table::Auth, key.into(), value));
            batch.record(layout::HAD_USERS_KEY, &[]);
        }
        let may_lack_deadlines = self.may_lack_rows_of(Table::Deadlines);
        for row in leases.finish(if may_lack_deadlines { Age::Unknown } else { Age::Latest }) {
            set_row(&mut batch, row);
        }
        for id in self.blobs.orphans() {
            batch.blob_tombstone(*id, index);
        }
        if let Some(first_lost) = self.first_lost()? {
            batch.first_lost(first_lost);
            batch.gaps(&self.all_gaps());
        }
        if !self.renumbering.is_empty() {
            batch.record(layout::RENUMBERING_KEY, &self.renumbering.encode());
        }
        batch.progress(self.progress);
        rocks.write(&batch, index)?;
        rocks.flush_and_wait()
    }
}

impl Source {
    fn get(&self) -> &dyn Records {
        match self {
            Self::Sound(db, _) => db,
            Self::Salvaged(records) => records,
        }
    }

    fn gaps(&self) -> Vec<Gap> {
        match self {
            Self::Sound(..) => Vec::new(),
            Self::Salvaged(records) => records.gaps(),
        }
    }
}

/// Replaces the stopped state in `path` by a sound one with all of `readable`, or by an empty one.
///
/// What was there is set aside first, as hard links. So a crash leaves the old state in place or the new
/// one, and nothing is deleted that has no other name.
pub fn replace_state(path: &Path, readable: Option<&ReadableState>) -> Result<(), StoreError> {
    let directory = StateDirectory::new(path);
    directory.create()?;
    for database in ReadableState::databases_in(path)?.iter().flatten() {
        directory.link_aside(database, format_like(path))?;
    }
    format_like(path)(path)?;
    if let Some(readable) = readable {
        directory.throw_away(&directory.new_database())?;
        readable.write(&directory.new_database())?;
        directory.commit(&directory.new_database())?;
    } else {
        let config = StoreConfig::small();
        create_empty(&directory, &config, &options::block_cache(&config))?;
    }
    directory.throw_away(&directory.damaged())
}

/// Sets aside the database that the stopped state in `path` keeps because it failed to open, if there is
/// one. The state's next snapshot would delete it.
pub fn set_damaged_state_aside(path: &Path) -> Result<(), StoreError> {
    let directory = StateDirectory::new(path);
    if directory.has_damaged()? {
        directory.link_aside(&directory.damaged(), format_like(path))?;
        directory.throw_away(&directory.damaged())?;
    }
    Ok(())
}

/// Verifies every byte of a stopped node's state in `path`, at full speed, and changes nothing.
///
/// `on_bytes` is called with the length of each piece that is read. A missing state counts as an
/// intact, empty one.
pub fn verify_state(path: &Path, mut on_bytes: impl FnMut(usize)) -> Result<Progress, StoreError> {
    let [Some(live), _] = ReadableState::databases_in(path)? else {
        return Ok(Progress::default());
    };
    let state = ReadableState::read(&live, &[], &mut on_bytes)?;
    state.faults.first().cloned().map_or(Ok(state.progress), Err)
}

/// Whether a gap may hold rows of any table.
fn may_hide_rows(gap: &Gap) -> bool {
    Table::ALL.into_iter().any(|table| may_hold_rows_of(table, gap))
}

fn is_in_a_gap(key: &[u8], gaps: &[Gap]) -> bool {
    gaps.iter().any(|(first, last)| (&**first..=&**last).contains(&key))
}

/// Opens the rows with RocksDB, if every table matches its checksum.
fn read_sound_rows(
    path: &Path,
    on_bytes: &mut dyn FnMut(usize),
) -> Result<(Source, Progress), StoreError> {
    let repaired = ManifestRepair::needed(path)?.map(|repair| repair.preview(path)).transpose()?;
    let (opened, config) = (repaired.as_ref().map_or(path, TempDir::path), StoreConfig::small());
    let db = open_rows(opened, &config, &options::block_cache(&config))?;
    for tables in TableFiles::read(&db, opened)?.tables.chunks(THREADS_MAX) {
        fold_in_parallel(tables, || (), |(), table| table.read_through(path))?;
        on_bytes(tables.iter().map(|table| table.size as usize).sum());
    }
    let progress = snapshot_progress(&db, path)?;
    Ok((Source::Sound(db, repaired), progress))
}

/// How far damaged rows have applied. If the latest record of that may be in a gap, the rows show a
/// lower bound. Applying an entry twice does no harm, since effects read nothing.
fn salvaged_progress(records: &SalvagedRecords, logs: &[Reader]) -> Result<Progress, StoreError> {
    let recorded = records.find(layout::PROGRESS_KEY)?;
    let recorded = recorded.as_deref().and_then(layout::decode_progress).unwrap_or_default();
    if !is_in_a_gap(layout::PROGRESS_KEY, &records.gaps()) {
        return Ok(recorded);
    }
    let mut index = recorded.position.index;
    // A clear from beyond the state's last entry would hide the new cluster's first writes.
    for record in records.with_prefix(ROW).chain(records.with_prefix(OTHER_ROW)) {
        index = index.max(records.row(&record?)?.meta.value_id().index);
    }
    // A log is trimmed only as far as a snapshot. It begins later only while a state is being fetched.
    let flushed = BlobList::read(&RealDisk, records.path()).map_or(index, |list| list.through());
    let log = logs.iter().find(|log| log.terms().base().index <= flushed.max(index));
    index = index.max(log.map(|log| log.terms().base().index).unwrap_or_default());
    if index == recorded.position.index {
        return Ok(recorded);
    }
    let term = log.and_then(|log| log.term(index)).unwrap_or(recorded.position.term);
    Ok(Progress { position: Position { term, index }, ..recorded })
}

/// Gives each row in a gap the last change that the log has for it, up to the entry `applied`. So a recent
/// sale is kept even if its row is unreadable. Returns whether the log has had every entry from the first.
fn fill_gaps_from(
    log: &Reader,
    applied: Index,
    records: &mut SalvagedRecords,
) -> Result<bool, StoreError> {
    let mut gaps = records.gaps();
    gaps.retain(may_hide_rows);
    let (mut next, mut changes, mut has_skipped) =
        (log.terms().base().index + 1, BTreeMap::new(), false);
    while next <= applied && !gaps.is_empty() {
        let entries = match twice(|| log.entries(next, applied, LOG_BYTES_MAX)) {
            Ok(entries) => entries,
            Err(tidemark_log::Error::Damaged { through, .. }) => {
                (next, has_skipped) = (through + 1, true);
                continue;
            }
            Err(error) => {
                return Err(StoreError::io(records.path(), &std::io::Error::other(error)));
            }
        };
        next = next + entries.len() as u64;
        for entry in &entries {
            for write in writes_of(entry) {
                let (key, content) = match write? {
                    Write::Row(table, key, content) => (layout::row_key(table, &key), content),
                    // A blob without a row gets its tombstone as an orphan. The last two show whose
                    // state this is, and the log may be another cluster's. A rescued state has no history.
                    Write::Garbage(..)
                    | Write::Undo(_)
                    | Write::Membership(_)
                    | Write::Opening(_) => continue,
                };
                let before = gaps.partition_point(|(first, _)| **first <= *key);
                if gaps[..before].last().is_some_and(|(_, last)| *key <= **last) {
                    let row = content.map(|content| {
                        let mut row = Vec::new();
                        layout::encode_row(&content, &mut row);
                        row.into_boxed_slice()
                    });
                    changes.insert(key.into_boxed_slice(), (entry.index, row));
                }
            }
        }
    }
    // A readable row may be from an entry that the log does not give.
    let rows = records.with_prefix(ROW).chain(records.with_prefix(OTHER_ROW));
    for record in rows.take_while(|_| has_skipped) {
        let record = record?;
        let revision = records.row(&record)?.meta.value_id().index;
        if changes.get(&record.0).is_some_and(|(index, _)| *index < revision) {
            changes.remove(&record.0);
        }
    }
    records.known = changes.into_iter().map(|(key, (_, row))| (key, row)).collect();
    records.may_know_older = has_skipped;
    Ok(log.terms().base().index == Index(0) && !has_skipped)
}
