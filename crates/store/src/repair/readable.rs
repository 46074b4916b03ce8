//! Reads every byte of a stopped state or of a backup, says what is wrong, and rescues the rest.
//!
//! There is one rule: *all that can be read is kept, all else is named, and the original is not deleted.*
//! [`crate::repair::loss`] has the forms that a loss can take.
//!
//! The rows that can be read in a span are kept. Most are right, and without them every slot that was sold
//! in the span would look free.

mod relations;
mod rewrite;
mod values;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rust_rocksdb::DB;
use tempfile::TempDir;
use tidemark_disk::{Disk, RealDisk};
use tidemark_kv::auth::{Policy, locked_row};
use tidemark_kv::lease::Age;
use tidemark_kv::{
    Effect, Effects, Membership, Progress, Quarantine, RangeTombstones, Table, Write, writes_of,
};
use tidemark_log::{Index, Position, Reader};

pub use self::rewrite::Tail;
use crate::blobs::{BlobContext, BlobList, NO_CHECK, ReadBack, ReadableBlobs};
use crate::config::StoreConfig;
use crate::database::renumbering::Renumbering;
use crate::database::{create_empty, open_rows};
use crate::error::{StoreError, twice};
use crate::files::directory::StateDirectory;
use crate::files::durable;
use crate::format::{format_like, raise_format_file};
use crate::parallel::{THREADS_MAX, fold_in_parallel};
use crate::repair::loss::{KeySpan, LostValue, quarantine_of, recorded_gaps, unreleased_spans};
use crate::rows::rocks::layout;
use crate::rows::rocks::layout::{BLOB_TOMBSTONE, Gap, OTHER_ROW, ROW, may_hold_rows_of};
use crate::rows::rocks::{
    ManifestRepair, Records, SalvagedRecords, TableFiles, options, snapshot_progress,
};

/// How much of the log is read at a time.
const LOG_BYTES_MAX: usize = 8 << 20;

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
    context: Arc<BlobContext>,
    progress: Progress,
    faults: Vec<StoreError>,
    lost_values: Vec<LostValue>,
    /// See [`Self::note_first_lost`].
    noted_first_lost: Option<Index>,
    /// What it has on record as a seed, with what [`Self::note_ended_leases`] has added.
    ended_leases: Quarantine,
    /// See [`Self::note_later_change_of_users`].
    are_users_changed_later: bool,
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
        Self::read_beyond(&ReadBack::default(), (Arc::new(RealDisk), path), logs, on_bytes)
    }

    /// The same, but the values that have just been `read_back` are not read again.
    pub(crate) fn read_beyond(
        read_back: &ReadBack,
        (disk, path): (Arc<dyn Disk>, &Path),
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
        let own_log = logs.iter().position(|log| log.term(index) == Some(term));
        let gaps = records.gaps();
        let mut may_lack_rows = gaps.iter().any(may_hide_rows);
        if let (Source::Salvaged(records), Some(log)) = (&mut records, own_log.map(|at| &logs[at]))
        {
            may_lack_rows &= !fill_gaps_from(log, index, records)?;
        }

        let context = Arc::new(BlobContext::of_stopped(disk, path));
        let place = (path, context.clone());
        let blobs =
            ReadableBlobs::read(place, read_back, (&records.get(), index), &mut faults, on_bytes)?;
        let earlier_gaps = recorded_gaps(records.get())?;
        let renumbering = records.get().find(layout::RENUMBERING_KEY)?;
        let renumbering = renumbering.as_deref().and_then(Renumbering::decode).unwrap_or_default();
        let ended_leases =
            Quarantine::of_row(records.get().find(layout::ENDED_LEASES_KEY)?.as_deref());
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
            noted_first_lost: None,
            ended_leases,
            are_users_changed_later: false,
        };
        let checks = state.checks_in_rows()?;
        state.search_logs(&checks, logs, own_log);
        state.search_own_files(checks)?;
        state.find_lost_values().map(|()| state)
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

    /// Whether a row names one of these `entries` of `log`, which did not put its key and its value. One row is tried.
    pub fn is_contradicted_by(
        &self,
        log: &Reader,
        entries: RangeInclusive<Index>,
    ) -> Result<bool, StoreError> {
        let records = self.records();
        for record in records.with_prefix(ROW) {
            let record = record?;
            let (row, check) = records.row_and_check(&record)?;
            let id = row.meta.value_id();
            if entries.contains(&id.index) {
                let Ok(read) = log.entries(id.index, id.index, 0) else { return Ok(false) };
                let is_its_value = |value: &[u8]| match row.value {
                    Some(own) => own == value,
                    None => check == NO_CHECK || check == id.check_of(value),
                };
                let puts_it = |effect: Effect| {
                    effect.key == row.key && effect.content.is_some_and(|it| is_its_value(&it.1))
                };
                let lacks_it = |entry| Effects::of(entry).all(|it| it.is_ok_and(|it| !puts_it(it)));
                return Ok(read.first().is_some_and(lacks_it));
            }
        }
        Ok(false)
    }

    /// Whether it lacks the last change that `log` has among the entries which it has applied.
    pub fn lacks_last_change_of(&self, log: &Reader) -> Result<bool, StoreError> {
        let shared = (log.terms().base().index.0 + 1..=self.progress.position.index.0).rev();
        let mut entries = shared.map_while(|it| log.entries(Index(it), Index(it), 0).ok()?.pop());
        let Some(Ok(effect)) = entries.find_map(|it| Effects::of(&it).last()) else {
            return Ok(false);
        };
        let key = layout::row_key(effect.table, &effect.key).into_boxed_slice();
        // A rescue has changed a seed's rows, and a later change may be in a gap.
        if self.first_lost()?.is_some() {
            return Ok(false);
        }
        let record = self.records().find(&key)?.map(|bytes| (key, bytes));
        let row = record.as_ref().map(|it| self.records().row(it)).transpose()?;
        Ok(match (row, effect.content) {
            (Some(row), Some((meta, value))) => {
                row.meta.value_id() != meta.value_id() || row.value.is_some_and(|it| it != value)
            }
            (row, content) => row.is_some() != content.is_some(),
        })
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
        let recorded = bytes.as_deref().and_then(layout::decode_index);
        Ok(recorded.into_iter().chain(self.noted_first_lost).min())
    }

    /// Like [`Store::note_first_lost`](crate::Store::note_first_lost), for the state that is rescued from it.
    pub fn note_first_lost(&mut self, index: Index, contested: Index) {
        self.noted_first_lost = Some(index);
        self.renumbering.plan(contested);
    }

    /// Like [`Store::note_ended_leases`](crate::Store::note_ended_leases), for the state that is rescued from it.
    pub fn note_ended_leases(&mut self, ended: &Quarantine) {
        self.ended_leases = self.ended_leases.union(ended);
    }

    /// Tells it that an entry of its [`Tail`] changes users or roles.
    pub fn note_later_change_of_users(&mut self) {
        self.are_users_changed_later = true;
    }

    /// Tells it that it may be a seed which a rescue has made. If the record of that rescue's gaps may be lost, all
    /// keys are then in doubt.
    pub fn note_may_be_rescued_seed(&mut self) -> Result<(), StoreError> {
        if self.earlier_gaps.is_empty()
            && self.may_lack(layout::GAPS_KEY)
            && (self.may_lack(layout::FIRST_LOST_KEY)
                || self.records().find(layout::FIRST_LOST_KEY)?.is_some())
        {
            self.earlier_gaps
                .push((layout::range_tombstone_keys().start, layout::range_tombstone_keys().end));
        }
        Ok(())
    }

    fn may_lack(&self, key: &[u8]) -> bool {
        matches!(&self.records, Source::Salvaged(it) if it.may_lack(key))
    }

    /// Tells it the `losses` before its cluster began, in order. Call it before [`Self::note_seed`]. That matters
    /// if it has lost the record of the revisions which earlier recoveries moved.
    pub fn note_earlier_losses(&mut self, losses: &[RangeInclusive<Index>]) {
        if self.may_lack(layout::RENUMBERING_KEY) {
            self.renumbering.plan_beyond_known(losses);
        }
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
        self.blobs.has_supplied_values()
    }

    /// The spans in which rows could not be read, now or by an earlier rescue.
    pub fn missing_spans(&self) -> Vec<KeySpan> {
        KeySpan::all_of(&self.all_gaps())
    }

    /// The spans that its cluster refused already. If their list is lost, [`Self::missing_spans`] has all keys.
    pub fn unreleased_spans(&self) -> Vec<KeySpan> {
        unreleased_spans(self.records()).unwrap_or_default()
    }

    /// The keys and the leases that a seed which is made of it adds to the quarantine of its [policy](Self::policy).
    pub fn added_quarantine(&self) -> Quarantine {
        quarantine_of(&self.all_gaps(), &self.ended_leases)
    }

    /// The policy of the rows that can be read.
    pub fn policy(&self) -> Result<Policy, StoreError> {
        let (records, mut policy) = (self.records(), Policy::default());
        for record in records.with_prefix(OTHER_ROW) {
            let record = record?;
            if let Some((Table::Auth, key)) = layout::split_row_key(&record.0) {
                policy.apply(key, records.row(&record)?.value);
            }
        }
        Ok(policy)
    }

    /// Whether a rescue drops all users and roles, and refuses everybody but the operator.
    ///
    /// The row that turned users on may be in a gap, and a revoked permission may be back. A state stays open only if the
    /// first key of each table is known, and none is the sign of users. One whose log has given back every row keeps them.
    pub fn loses_users(&self) -> Result<bool, StoreError> {
        Ok(self.may_lack_rows_of(Table::Auth) && self.may_have_had_users()?)
    }

    /// Whether a rescue may lengthen some leases, or drop one that has left no trace.
    pub fn may_lack_leases(&self) -> bool {
        self.may_lack_rows_of(Table::Leases)
    }

    fn may_lack_rows_of(&self, table: Table) -> bool {
        self.may_lack_rows && self.gaps.iter().any(|gap| may_hold_rows_of(table, gap))
    }

    fn may_have_had_users(&self) -> Result<bool, StoreError> {
        let has = |key| self.records().find(key).map(|it| it.is_some());
        let settings = layout::row_key(Table::Auth, locked_row().0);
        let has_unknown_table =
            matches!(&self.records, Source::Salvaged(it) if it.lacks_a_first_key());
        Ok(self.are_users_changed_later
            || has_unknown_table
            || self.gaps.iter().any(|(first, _)| **first == *layout::HAD_USERS_KEY)
            || has(layout::HAD_USERS_KEY)?
            || has(&settings)?)
    }

    fn age_of(&self, key: &[u8]) -> Age {
        let Source::Salvaged(records) = &self.records else { return Age::Latest };
        let is_from_log = !records.may_know_older && records.known.contains_key(key);
        if is_in_a_gap(key, &self.gaps) && !is_from_log { Age::Unknown } else { Age::Latest }
    }

    /// The gaps of this rescue and of earlier ones, in order. They leave out the range tombstones if the log has given those back.
    fn all_gaps(&self) -> Vec<Gap> {
        let mut gaps = BTreeSet::from_iter(self.earlier_gaps.clone());
        if self.may_lack_rows {
            gaps.extend(self.gaps.clone());
        } else {
            gaps.extend(self.gaps.iter().flat_map(layout::parts_around_range_tombstones));
        }
        gaps.into_iter().collect()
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
    replace(path, readable, &mut std::iter::empty())
}

/// Like [`replace_state`], but the new state has also applied `tail`. No entries that were written for the
/// undamaged state may be applied to it afterwards.
pub fn rescue_state(
    path: &Path,
    readable: &ReadableState,
    tail: Tail<'_>,
) -> Result<(), StoreError> {
    replace(path, Some(readable), tail)
}

fn replace(
    path: &Path,
    readable: Option<&ReadableState>,
    tail: Tail<'_>,
) -> Result<(), StoreError> {
    let directory = StateDirectory::new(path);
    directory.create()?;
    for database in ReadableState::databases_in(path)?.iter().flatten() {
        directory.link_aside(database, format_like(path))?;
    }
    format_like(path)(path)?;
    if let Some(readable) = readable {
        directory.throw_away(&directory.new_database())?;
        let version = rewrite::rewrite(readable, tail, &directory.new_database())?;
        raise_format_file(path, version)?;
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

/// The large deletes that hide some of the rows among `records`.
fn range_tombstones_in(records: &dyn Records) -> Result<RangeTombstones, StoreError> {
    let (keys, mut range_tombstones) = (layout::range_tombstone_keys(), RangeTombstones::default());
    for record in records.with_prefix(OTHER_ROW) {
        let record = record?;
        if keys.contains(&record.0) {
            let row = records.row(&record)?;
            let malformed = || StoreError::damaged(records.path(), "a large delete is malformed");
            range_tombstones
                .write(row.meta.value_id().index, row.key, row.value)
                .ok_or_else(malformed)?;
        }
    }
    Ok(range_tombstones)
}

/// Whether a gap may hold rows of any table.
fn may_hide_rows(gap: &Gap) -> bool {
    Table::ALL.into_iter().any(|table| may_hold_rows_of(table, gap))
}

fn is_in_a_gap(key: &[u8], gaps: &[Gap]) -> bool {
    gaps.iter().any(|gap| layout::may_hold(gap, key))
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
    // A range tombstone from beyond the state's last entry would hide the new cluster's first writes.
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
