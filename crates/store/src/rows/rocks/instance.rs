//! One open RocksDB database.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use rust_rocksdb::{BottommostLevelCompaction, CompactOptions, DB, Options};
use tidemark_kv::{Progress, ValueId};
use tidemark_log::Index;
use tidemark_mutant::mutant;

use super::counted::CountedView;
use super::counts::{Counts, Tally, recount, split_step};
use super::events::{Listener, Signals};
use super::files::{check_tables, snapshot_progress};
use super::handover::Handover;
use super::label::{Label, copy_far_reaching_records};
use super::layers::Layers;
use super::layout::{Batch, COUNTS_KEY, PROGRESS_KEY, blob_tombstone_key, decode_blob_tombstone};
use super::repair::ManifestRepair;
use super::resident::Resident;
use super::sealed::SealedRecords;
use super::view::{Purpose, RecordView, Tables};
use crate::config::{COMPACTION_FILES_MAX, MEMTABLES_MAX};
use crate::error::{At, StoreError};
use crate::rows::memtable::{Changes, Memtable};

const DELETIONS_PER_WRITE: usize = 1024;

/// Is called before rows are flushed, with an index that none of those rows is later than. It may block. If it
/// fails, no flush of this database ever commits again.
pub(crate) type BeforeFlush = Box<dyn Fn(Index) -> Result<(), StoreError> + Send + Sync>;

/// An open RocksDB database with its memtables, which remembers its first failure.
///
/// It starts no thread. Its owner calls [`Self::flush_due`] in the background, or else leaves flushing to the writes.
pub(crate) struct Rocks {
    db: Arc<DB>,
    path: PathBuf,
    signals: Arc<Signals>,
    are_compactions_paused: AtomicBool,
    table_file_bytes: AtomicU64,
    /// Is held by whoever writes rows, and never across a call to RocksDB that takes RocksDB's mutex.
    layers: Mutex<Layers>,
    /// Is held by whoever flushes, and is taken before `layers`.
    flushing: Mutex<Handover>,
    /// Says whether a flush is to write the list that past counts need.
    is_list_wanted: Box<dyn Fn() -> bool + Send + Sync>,
    is_split_due: AtomicBool,
    /// The key at which a recount of all buckets goes on.
    recount_from: Mutex<Option<Arc<[u8]>>>,
    before_flush: BeforeFlush,
    label: Label,
    pub resident: Arc<Resident>,
    /// It is set after each flush, and cleared when the new snapshot's position is read.
    has_new_snapshot: AtomicBool,
    last_flush_time: Mutex<Duration>,
}

impl Rocks {
    /// Opens an existing database, after repairing its MANIFEST if need be. The caller has made
    /// sure that no other process has it open.
    pub fn open(
        path: &Path,
        mut options: Options,
        before_flush: BeforeFlush,
    ) -> Result<Self, StoreError> {
        let signals = Arc::new(Signals::default());
        let label = Label::add_to(&mut options);
        copy_far_reaching_records(&mut options);
        let handover = Handover::add_to(&mut options);
        options.add_event_listener(Listener { path: path.to_owned(), signals: signals.clone() });
        if let Some(repair) = ManifestRepair::needed(path)? {
            repair.carry_out(path)?;
        }
        let db = Arc::new(super::options::open_guarded(path, || DB::open(&options, path))?);
        let resident = Arc::default();
        let layers = Layers::new(Tables::of(&db, &resident), options.get_write_buffer_size());
        label.update_from(&layers.view());
        Ok(Self {
            db,
            path: path.to_owned(),
            signals,
            are_compactions_paused: false.into(),
            table_file_bytes: options.get_target_file_size_base().into(),
            layers: layers.into(),
            flushing: handover.into(),
            is_list_wanted: Box::new(|| false),
            is_split_due: false.into(),
            before_flush,
            label,
            resident,
            recount_from: Mutex::default(),
            has_new_snapshot: false.into(),
            last_flush_time: Mutex::default(),
        })
    }

    /// Keeps [counts](super::counts) from now on. Call it before any write. The tables have `applied` this entry.
    pub fn keep_counts(
        &mut self,
        applied: Index,
        is_list_wanted: impl Fn() -> bool + Send + Sync + 'static,
    ) {
        let view = self.view();
        // If these cannot be read, the keys are counted again. The scrub finds the damage.
        let [record, progress] = [COUNTS_KEY, PROGRESS_KEY].map(|key| view.get(key).ok().flatten());
        let counts =
            Counts::new(record.as_deref(), progress.as_deref().unwrap_or_default(), applied);
        self.is_list_wanted = Box::new(is_list_wanted);
        self.layers.get_mut().counts = Some(self.noting_splits(counts));
    }

    #[cfg(feature = "computed")]
    pub fn set_counts(&mut self, buckets: Vec<(Vec<u8>, u64)>) {
        let counts = self.layers.get_mut().counts.as_mut().expect("counts are kept");
        Arc::make_mut(counts).set_buckets(buckets);
    }

    /// Keeps no counts from now on. The record of them in the tables is of no later snapshot, and so is not believed again.
    pub fn forget_counts(&self) {
        let _no_flush = self.flushing.lock();
        self.layers.lock().counts = None;
    }

    /// Keeps counts again, which owe nothing to the entries that have been written so far.
    pub fn count_afresh(&self) -> Result<(), StoreError> {
        self.flush_and_wait()?;
        let _no_flush = self.flushing.lock();
        let progress = self.db.get(PROGRESS_KEY).at(&self.path)?.unwrap_or_default();
        let applied = self.snapshot_progress()?.position.index;
        let counts = self.noting_splits(Counts::new(None, &progress, applied));
        self.layers.lock().counts = Some(counts);
        Ok(())
    }

    fn noting_splits(&self, counts: Counts) -> Arc<Counts> {
        let is_due = counts.next_to_split().is_some() || self.recount_from.lock().is_some();
        self.is_split_due.store(is_due, Ordering::Relaxed);
        Arc::new(counts)
    }

    /// Whether [`Self::split_buckets`] has work to do.
    pub fn is_split_due(&self) -> bool {
        self.is_split_due.load(Ordering::Relaxed)
    }

    /// Whether its next step would count a bucket again, for which nothing waits.
    pub fn is_only_recount_due(&self) -> bool {
        let counts = self.layers.lock().counts.clone();
        counts.is_none_or(|counts| counts.next_to_split().is_none())
    }

    /// Has [`Self::split_buckets`] count every bucket again, unless it is doing so.
    pub fn request_recount(&self) {
        self.recount_from.lock().get_or_insert_default();
        self.is_split_due.store(true, Ordering::Relaxed);
    }

    /// Takes one step towards buckets of a known, right and small size. Returns how many bytes it has read.
    pub fn split_buckets(&self) -> Result<usize, StoreError> {
        // The step would be lost if a flush replaced the counts meanwhile.
        let no_flush = self.flushing.lock();
        let CountedView { records, counts } = self.counted_view();
        // A bucket that cannot be read is tried again only after the next flush.
        self.is_split_due.store(false, Ordering::Relaxed);
        let Some(counts) = counts else { return Ok(0) };
        let Some(place) = counts.next_to_split() else {
            drop(no_flush);
            return self.recount_bucket(&records, &counts);
        };
        let (counts, bytes) = split_step(&records.tables_alone(), &counts, place)?;
        let counts = self.noting_splits(counts);
        self.layers.lock().counts = Some(counts);
        Ok(bytes)
    }

    /// It reads all tables in time, and so holds up no flush. A correction that one overtakes is made again.
    fn recount_bucket(
        &self,
        records: &RecordView,
        counts: &Arc<Counts>,
    ) -> Result<usize, StoreError> {
        let Some(key) = self.recount_from.lock().clone() else { return Ok(0) };
        let mut found = recount(&records.tables_alone(), counts, &key)?;
        if let Some(corrected) = found.corrected {
            let (_no_flush, mut layers) = (self.flushing.lock(), self.layers.lock());
            if layers.counts.as_ref().is_some_and(|now| Arc::ptr_eq(now, counts)) {
                layers.counts = Some(Arc::new(corrected));
            } else {
                found.next = Some(key);
            }
        }
        *self.recount_from.lock() = found.next;
        self.is_split_due.store(true, Ordering::Relaxed);
        Ok(found.read_bytes)
    }

    pub fn counted_view(&self) -> CountedView {
        let layers = self.layers.lock();
        CountedView { records: layers.view(), counts: layers.counts.clone() }
    }

    /// The tables, which have the records of the last snapshot and no later ones.
    pub fn db(&self) -> &DB {
        &self.db
    }

    /// All the records, as they are now.
    pub fn view(&self) -> RecordView {
        self.layers.lock().view()
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Checks that every table exists and has its full size.
    pub fn check_tables(&self) -> Result<(), StoreError> {
        check_tables(&self.db, &self.path)
    }

    /// Runs `task` while no compaction may delete a file.
    ///
    /// RocksDB then lists its directory, blob files and all, under the mutex that applying needs.
    /// That takes over 30 ms at 2 TB, so use this only if the files must stay.
    pub fn without_deletions<T>(&self, task: impl FnOnce() -> T) -> Result<T, StoreError> {
        self.db.disable_file_deletions().at(&self.path)?;
        let result = task();
        self.db.enable_file_deletions().at(&self.path)?;
        Ok(result)
    }

    /// Writes the rows of the entries up to `last`, all or none. If every memtable is full, it flushes one first.
    pub fn write(&self, batch: &Batch, last: Index) -> Result<(), StoreError> {
        self.write_changes(batch.changes(), last)
    }

    fn write_changes(&self, changes: &Changes, last: Index) -> Result<(), StoreError> {
        if !changes.is_empty() {
            self.layers_with_room_for(changes)?.write(changes, last);
        }
        Ok(())
    }

    fn layers_with_room_for(
        &self,
        changes: &Changes,
    ) -> Result<MutexGuard<'_, Layers>, StoreError> {
        loop {
            self.check()?;
            let layers = self.layers.lock();
            if layers.has_room_for(changes) {
                return Ok(layers);
            }
            drop(layers);
            let mut handover = self.flushing.lock();
            if !self.layers.lock().has_room_for(changes) {
                self.flush_oldest(&mut handover)?;
            }
        }
    }

    /// Gives a record a `new` value, unless it no longer has the `old` one.
    ///
    /// The backfill reads Alice's booking, and an entry then replaces it by Bob's. Writing hers back would undo his.
    pub fn replace_if_unchanged(
        &self,
        key: &[u8],
        old: Option<&[u8]>,
        new: &[u8],
    ) -> Result<(), StoreError> {
        let mut changes = Changes::default();
        changes.put(key, new);
        mutant!(BackfillReplacedRow => return self.write_changes(&changes, Index(0)));
        let mut layers = self.layers_with_room_for(&changes)?;
        if layers.view().get(key)?.as_deref() == old {
            layers.write(&changes, Index(0));
        }
        Ok(())
    }

    /// Has [`Self::flush_due`] flush all that has been written. It waits only if writes have to wait too.
    pub fn start_flush(&self) -> Result<(), StoreError> {
        self.check()?;
        let mut layers = self.layers.lock();
        if layers.sealed().len() >= MEMTABLES_MAX.into() {
            drop(layers);
            return self.flush_and_wait();
        }
        layers.seal();
        Ok(())
    }

    /// Whether [`Self::flush_due`] has work to do.
    pub fn is_flush_due(&self) -> bool {
        !self.layers.lock().sealed().is_empty()
    }

    /// Flushes sealed memtables until there are none.
    pub fn flush_due(&self) -> Result<(), StoreError> {
        while self.is_flush_due() {
            self.flush_oldest(&mut self.flushing.lock())?;
        }
        Ok(())
    }

    /// Flushes the memtables, and returns once they are durable.
    pub fn flush_and_wait(&self) -> Result<(), StoreError> {
        let mut handover = self.flushing.lock();
        self.check()?;
        let mut layers = self.layers.lock();
        layers.seal();
        let count = layers.sealed().len();
        drop(layers);
        (0..count).try_for_each(|_| self.flush_oldest(&mut handover))
    }

    /// Turns the oldest sealed memtable, if there is one, into a table. That is durable once it has been added, so it is a snapshot.
    fn flush_oldest(&self, handover: &mut Handover) -> Result<(), StoreError> {
        self.check()?;
        let Some((memtable, last)) = self.layers.lock().sealed().front().cloned() else {
            return Ok(());
        };
        let began = Instant::now();
        (self.before_flush)(last).map_err(|error| self.fail(error))?;
        self.label.update_from(&self.view());
        let old_counts = self.layers.lock().counts.clone();
        let tally = old_counts
            .as_deref()
            .map(|it| Tally::new(it.clone(), (last, memtable.bytes()), (self.is_list_wanted)()));
        let (records, counts) = SealedRecords::of(memtable, tally);
        handover.flush(&self.db, Box::new(records)).map_err(|error| self.fail(error))?;

        let counts = counts.get().map(|counts| self.noting_splits(counts.clone()));
        let (tables, mut layers) = (Tables::of(&self.db, &self.resident), self.layers.lock());
        layers.counts = counts;
        let replaced = layers.note_flushed(tables);
        drop(layers);
        drop(replaced);
        *self.last_flush_time.lock() = began.elapsed();
        self.has_new_snapshot.store(true, Ordering::Release);
        self.make_spare_memtable();
        Ok(())
    }

    fn make_spare_memtable(&self) {
        let layers = self.layers.lock();
        let wanted = layers.spare.is_none().then_some(layers.memtable_bytes);
        drop(layers);
        if let Some(spare) = wanted.map(Memtable::new) {
            self.layers.lock().spare = Some(spare);
        }
    }

    /// Makes flushes and compactions end soon, and starts no more. The records stay readable.
    pub fn close(&self) {
        self.db.disable_manual_compaction();
        self.db.cancel_all_background_work(false);
    }

    /// The memory of all memtables that are not flushed, and of the one that takes the writes.
    pub fn memtable_bytes(&self) -> (u64, u64) {
        self.layers.lock().bytes()
    }

    /// About how much a flush of all memtables would write.
    pub fn unflushed_bytes(&self) -> u64 {
        self.layers.lock().unflushed_bytes()
    }

    /// The progress that would survive a crash now.
    pub fn snapshot_progress(&self) -> Result<Progress, StoreError> {
        snapshot_progress(&self.db, &self.path)
    }

    /// The progress of the last snapshot, if a flush has finished since the last call.
    pub fn take_new_snapshot(&self) -> Result<Option<Progress>, StoreError> {
        if !self.has_new_snapshot.swap(false, Ordering::Acquire) {
            return Ok(None);
        }
        self.snapshot_progress().map(Some).map_err(|error| self.fail(error))
    }

    /// How long the last flush took, including its wait for the log and the blobs.
    pub fn last_flush_time(&self) -> Duration {
        *self.last_flush_time.lock()
    }

    /// One of RocksDB's numeric properties, or 0 if it is not available.
    pub fn property(&self, name: &str) -> u64 {
        self.db.property_int_value(name).ok().flatten().unwrap_or(0)
    }

    /// The tombstones of the blobs that the entries from `first` to `last` put, sorted by blob.
    pub fn blob_tombstones(
        &self,
        first: Index,
        last: Index,
    ) -> Result<Vec<(ValueId, Index)>, StoreError> {
        self.blob_tombstones_in(&self.view(), first, last)
    }

    /// The same, as of an earlier `view`.
    pub fn blob_tombstones_in(
        &self,
        view: &RecordView,
        first: Index,
        last: Index,
    ) -> Result<Vec<(ValueId, Index)>, StoreError> {
        let [first, end] =
            [first, last + 1].map(|index| blob_tombstone_key(ValueId { index, ordinal: 0 }));
        let mut tombstones = Vec::new();
        let mut records = view.cursor(&first, &end, Purpose::Background);
        while let Some((key, bytes)) = records.next()? {
            let corrupt = || StoreError::damaged(&self.path, "a blob tombstone is corrupt");
            tombstones.push(decode_blob_tombstone(key, bytes).ok_or_else(corrupt)?);
        }
        Ok(tombstones)
    }

    pub fn delete_blob_tombstones(&self, ids: &[ValueId]) -> Result<(), StoreError> {
        // Applying waits for each write, so they are kept short.
        ids.chunks(DELETIONS_PER_WRITE).try_for_each(|ids| {
            let mut changes = Changes::default();
            for id in ids {
                changes.delete(&blob_tombstone_key(*id));
            }
            self.write_changes(&changes, Index(0))
        })
    }

    /// Stops RocksDB from starting compactions by itself, or lets it again.
    pub fn pause_compactions(&self, paused: bool) {
        if self.are_compactions_paused.swap(paused, Ordering::Relaxed) != paused {
            // The option takes effect even if there is no space for the file that records it.
            let _ = self.db.set_options(&[("disable_auto_compactions", &paused.to_string())]);
        }
    }

    /// Sets the size of the tables that compactions write from now on.
    pub fn set_table_file_bytes(&self, bytes: u64) {
        if self.table_file_bytes.swap(bytes, Ordering::Relaxed) != bytes {
            let [one, all] = [bytes, COMPACTION_FILES_MAX * bytes].map(|it| it.to_string());
            let _ = self
                .db
                .set_options(&[("target_file_size_base", &one), ("max_compaction_bytes", &all)]);
        }
    }

    /// Flushes, compacts all tables, and returns when that is done or has been cancelled.
    pub fn compact_all(&self) {
        // A failure is recorded.
        let _ = self.flush_and_wait();
        let mut options = CompactOptions::default();
        options.set_bottommost_level_compaction(BottommostLevelCompaction::ForceOptimized);
        self.db.compact_range_opt(None::<&[u8]>, None::<&[u8]>, &options);
        self.note_compacted(0);
    }

    /// What compactions have written since the database was opened.
    pub fn compacted_bytes(&self) -> u64 {
        self.signals.compacted_bytes.load(Ordering::Relaxed)
    }

    /// Adds to [`Self::compacted_bytes`]. It rises by at least one, because the store watches it to
    /// learn that the set of files has changed.
    pub fn note_compacted(&self, bytes: u64) {
        self.signals.compacted_bytes.fetch_add(bytes.max(1), Ordering::Relaxed);
    }

    /// Returns the first failure, if there has been one.
    pub fn check(&self) -> Result<(), StoreError> {
        self.signals.fault.get().map_or(Ok(()), |fault| Err(fault.clone()))
    }

    /// Like [`Self::fail`], except that a read which found no free descriptor may be tried again.
    /// Otherwise a flood of connections could stop the node. A bad value is no failure either.
    ///
    /// Nor is any error of a thread that may not wait. That counts as a miss, and the read is repeated by one that may.
    pub fn fail_read(&self, error: StoreError) -> StoreError {
        match &error {
            _ if tidemark_disk::may_wait().is_err() => error,
            StoreError::Io { detail, .. } if detail.contains("Too many open files") => error,
            StoreError::Unrepaired { .. } | StoreError::ValueLost { .. } => error,
            _ => self.fail(error),
        }
    }

    /// Records a failure, and returns the first one.
    pub fn fail(&self, error: StoreError) -> StoreError {
        self.signals.fault.get_or_init(|| error).clone()
    }
}

impl Drop for Rocks {
    fn drop(&mut self) {
        self.db.cancel_all_background_work(true);
    }
}
