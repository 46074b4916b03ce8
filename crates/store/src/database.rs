//! A database: rows in RocksDB and the blobs that they refer to, together in one directory.

pub(crate) mod backfill;
pub(crate) mod differences;
pub(crate) mod history;
pub(crate) mod job;
pub(crate) mod page;
pub(crate) mod recheck;
pub(crate) mod reconciliation;
pub(crate) mod renumbering;
mod scanned_counts;
pub(crate) mod stats;
pub(crate) mod trail;
pub(crate) mod view;

use std::fs::{File, TryLockError};
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rust_rocksdb::DB;
use tidemark_disk::{Disk, RealDisk};
use tidemark_formats::ClusterVersion;
use tidemark_kv::{COMPACTED_KEY, Membership, Progress, Row, Table, ValueId, compacted_in};
use tidemark_log::Index;
use tidemark_mutant::mutant;
use tidemark_scheduler::Class;

use crate::blobs::{
    BlobContext, BlobList, BlobStore, BlobTombstones, DAMAGE_FILE, LIST_FILE,
    check_rows_have_values, files_add_up_to, find_orphans,
};
use crate::config::StoreConfig;
use crate::database::backfill::Backfill;
use crate::database::differences::Differences;
use crate::database::history::{Found, Retention};
use crate::database::recheck::Recheck;
use crate::database::reconciliation::Reconciliation;
use crate::database::scanned_counts::ScannedCounts;
use crate::database::trail::Trail;
use crate::error::{At, StoreError};
use crate::files::checksum::{FileInfo, crc32c};
use crate::files::directory::{Generation, StateDirectory};
use crate::migration::settle_pruning;
use crate::parallel::both;
use crate::pass::Pass;
use crate::rows::deletion_room::DeletionRoom;
use crate::rows::holes::Holes;
use crate::rows::rocks::Cache;
use crate::rows::rocks::layout;
use crate::rows::rocks::layout::Batch;
use crate::rows::rocks::undo::Expiry;
use crate::rows::rocks::{
    Purpose, Rocks, TableFiles, check_tables, options, scan, snapshot_progress,
    versions_and_deletions_of,
};
use crate::rows::warming::Warming;

/// All tables are compacted once this share of their rows are RocksDB's tombstones.
const TOMBSTONE_SHARE_MIN: f64 = 0.02;
/// Fewer undo records than this are not worth a compaction.
const SWEPT_BYTES_MIN: u64 = 1 << 20;
/// Holes are compacted once the tables have this many.
const COMPACTED_HOLES_MIN: usize = if cfg!(test) { 2 } else { 32 };
const TOMBSTONES_PER_WRITE: usize = 4096;
/// The backfill has the collector's thread for one step, and then leaves it for at least the pause.
const BACKFILL_STEP: Duration = Duration::from_millis(100);
const BACKFILL_PAUSE: Duration = Duration::from_millis(500);

/// Is called before a snapshot makes the entries up to the given index durable in the state.
///
/// It runs on the thread that flushes, and may block until the log is durable that far. Applying
/// goes on meanwhile, as long as there are free memtables. If it returns `false`, this database
/// never takes a snapshot again.
pub type SnapshotGuard = Arc<dyn Fn(Index) -> bool + Send + Sync>;

/// Creates and opens the databases of one store.
pub(crate) struct DatabaseFactory {
    pub context: Arc<BlobContext>,
    pub cache: Cache,
    pub guard: SnapshotGuard,
    pub differences: Arc<Differences>,
}

impl DatabaseFactory {
    /// Opens an existing database, and checks that all of its files are there.
    pub fn open(&self, generation: &Generation) -> Result<Database, StoreError> {
        let path = &generation.path;
        let mut options = options::write_options(&self.context.config, &self.cache).at(path)?;
        let expiry = Expiry::add_to(&mut options);
        let lock = Lock::take(path)?;

        // The blobs can be opened only once RocksDB has said where its snapshot is.
        let opened_blobs = Arc::new(OnceLock::<Arc<BlobStore>>::new());
        let before_flush = {
            let (guard, blobs, path) = (self.guard.clone(), opened_blobs.clone(), path.clone());
            move |index| {
                let blobs = blobs.get().expect("nothing is written while opening");
                prepare_snapshot(&guard, blobs, index, &path)
            }
        };
        // The node does not vote until both are done, and at 2 TB each takes some tenths of a second.
        let disk = &**self.context.disk();
        let (incomplete, rocks) = both(
            || BlobList::read(disk, path)?.incomplete_files(disk, path),
            || Rocks::open(path, options, Box::new(before_flush)),
        );
        let (mut rocks, incomplete) = (rocks?, incomplete?);
        let applied = rocks.snapshot_progress()?.position.index;
        // A disk that is short of space gives up its history, and a list can be larger than its memtable.
        let (history, space) = (self.context.config.history, self.context.free_space.clone());
        rocks.keep_counts(applied, move || !history.is_zero() && !space.is_short());
        let list = BlobList::load(disk, path, applied)?;
        settle_pruning(disk, path, || {
            check_rows_have_values(&rocks.db(), &list, (self.context.disk(), path))
        })?;
        let blobs =
            Arc::new(BlobStore::open_checked(path, list, incomplete, self.context.clone())?);
        opened_blobs.get_or_init(|| blobs.clone());
        rocks.check_tables()?;
        blobs.upgrade()?;
        let source = generation.source;
        let backfill_at = Mutex::new(Some(Instant::now()));
        // If this cannot be read, only the history is given up. The scrub finds the damage.
        let record = rocks.db().get(layout::FLOOR_KEY).ok().flatten().unwrap_or_default();
        let collected = blobs.collected().max(Expiry::recorded_in(&rocks).unwrap_or(applied));
        let found = Found { source, record: &record, applied, collected };
        let mut retention = Retention::new(found, self.context.config.history, Instant::now());
        retention.compacted = recorded_compaction(&rocks).unwrap_or_default();
        Ok(Database {
            rocks,
            blobs,
            source,
            retention: retention.into(),
            reconciliation: Reconciliation::default(),
            scanned_counts: ScannedCounts::default(),
            expiry,
            wants_sweep: false.into(),
            sweep_at: applied.0.into(),
            backfill_at,
            warming: Warming::default(),
            cache: self.cache.clone(),
            compacted_through: 0.into(),
            holes: Mutex::default(),
            deletion_room: DeletionRoom::default(),
            trail: Mutex::default(),
            recheck: Recheck::new(applied),
            differences: self.differences.clone(),
            holes_compacted_through: 0.into(),
            _lock: lock,
        })
    }

    /// [The orphans](find_orphans) of the database in `path`, which nobody has open. Its blob files may be
    /// missing or damaged.
    pub fn orphans_of(&self, path: &Path) -> Result<Vec<ValueId>, StoreError> {
        let db = open_rows(path, &self.context.config, &self.cache)?;
        let list = BlobList::load(&RealDisk, path, snapshot_progress(&db, path)?.position.index)?;
        find_orphans(&&db, &list, (self.context.disk(), path))
    }

    /// Notes in the rows in `path`, which nobody has open, that entries up to `index` have replaced
    /// these blobs.
    pub fn add_tombstones(
        &self,
        path: &Path,
        ids: impl Iterator<Item = Result<ValueId, StoreError>>,
        index: Index,
    ) -> Result<(), StoreError> {
        let options = options::write_options(&self.context.config, &self.cache).at(path)?;
        let rocks = Rocks::open(path, options, Box::new(|_| Ok(())))?;
        let (mut ids, mut batch) = (ids.peekable(), Batch::default());
        while ids.peek().is_some() {
            batch.clear();
            for id in ids.by_ref().take(TOMBSTONES_PER_WRITE) {
                batch.blob_tombstone(id?, index);
            }
            rocks.write(&batch, index)?;
        }
        rocks.flush_and_wait()
    }
}

/// The revision of the last `Compact`, if there is one and its row can be read.
fn recorded_compaction(rocks: &Rocks) -> Option<Index> {
    let key = layout::row_key(Table::Settings, COMPACTED_KEY);
    let record = rocks.db().get(&key).ok()??;
    compacted_in(layout::decode_row_and_check(&key, &record)?.0.value?)
}

/// Opens rows that nobody is writing, and changes nothing.
pub(crate) fn open_rows(
    path: &Path,
    config: &StoreConfig,
    cache: &Cache,
) -> Result<DB, StoreError> {
    open_read_only(path, &options::read_options(config, cache))
}

/// Like [`open_rows`], for reading all of them once.
pub(crate) fn open_rows_to_scan(path: &Path, config: &StoreConfig) -> Result<DB, StoreError> {
    let mut options = options::read_options(config, &options::scan_cache(config));
    options::tune_for_scans(&mut options, path);
    open_read_only(path, &options)
}

fn open_read_only(path: &Path, options: &rust_rocksdb::Options) -> Result<DB, StoreError> {
    let db = options::open_guarded(path, || DB::open_for_read_only(options, path, false))?;
    check_tables(&db, path).map(|()| db)
}

/// Rows become durable only after the log entries and the blobs that they depend on.
///
/// If the rows got ahead of the log, a power cut would leave a state that reflects entries which
/// this node's log has lost. If they got ahead of the blobs, it would leave keys without values.
fn prepare_snapshot(
    guard: &SnapshotGuard,
    blobs: &BlobStore,
    index: Index,
    path: &Path,
) -> Result<(), StoreError> {
    mutant!(SnapshotAheadOfLog => return blobs.prepare_snapshot());
    if !guard(index) {
        let detail = "the log beneath it cannot be made durable".to_owned();
        return Err(StoreError::Io { path: path.to_owned(), detail });
    }
    mutant!(SnapshotWithoutValues => return Ok(()));
    blobs.prepare_snapshot()
}

/// Creates an empty database, and makes it the newest generation in `directory`.
pub(crate) fn create_empty(
    directory: &StateDirectory,
    config: &StoreConfig,
    cache: &Cache,
) -> Result<Generation, StoreError> {
    let path = directory.new_database();
    directory.throw_away(&path)?;
    create_rows(&path, config, cache)?;
    BlobList::default().save(&**directory.disk(), &path)?;
    directory.commit(&path)
}

/// Creates the directory `path`, with a RocksDB that has no rows.
pub(crate) fn create_rows(
    path: &Path,
    config: &StoreConfig,
    cache: &Cache,
) -> Result<(), StoreError> {
    let mut options = options::write_options(config, cache).at(path)?;
    options.create_if_missing(true);
    options::open_guarded(path, || DB::open(&options, path)).map(drop)
}

/// An open database. `rocks` also records the first failure of the blobs.
pub(crate) struct Database {
    pub rocks: Rocks,
    pub blobs: Arc<BlobStore>,
    /// See [`Generation::source`].
    pub source: u64,
    /// Only the store's writer changes this.
    pub retention: Mutex<Retention>,
    /// Likewise.
    pub holes: Mutex<Holes>,
    pub deletion_room: DeletionRoom,
    /// Likewise.
    pub trail: Mutex<Trail>,
    pub recheck: Recheck,
    pub reconciliation: Reconciliation,
    scanned_counts: ScannedCounts,
    pub differences: Arc<Differences>,
    /// The holes that were swept up to this entry have been compacted.
    holes_compacted_through: AtomicU64,
    expiry: Expiry,
    /// The horizon at which undo records are next swept.
    sweep_at: AtomicU64,
    /// The collector sets this, because finding it out may wait for the disk.
    pub wants_sweep: AtomicBool,
    /// The horizon at which the tables were last compacted to free space.
    compacted_through: AtomicU64,
    /// When the [backfill] may take its next step, unless it has finished.
    backfill_at: Mutex<Option<Instant>>,
    pub warming: Warming,
    cache: Cache,
    /// This comes last, so that it is released after RocksDB has closed.
    _lock: Lock,
}

impl Database {
    /// The latest version among the memberships that it has been given.
    pub fn cluster_version(&self) -> ClusterVersion {
        self.reconciliation.cluster_version()
    }

    pub fn note_cluster_version(&self, version: ClusterVersion) {
        self.reconciliation.note_cluster_version(version, &self.rocks);
    }

    pub fn path(&self) -> &Path {
        self.rocks.path()
    }

    /// Makes all background work end soon.
    pub fn close(&self) {
        self.blobs.close();
        self.rocks.close();
    }

    /// The names of RocksDB's present tables. It reads no directory.
    pub fn table_names(&self) -> Result<Vec<String>, StoreError> {
        let tables = self.rocks.db().live_files().at(self.path())?;
        Ok(tables.iter().map(|table| table.name.trim_start_matches('/').to_owned()).collect())
    }

    /// Whether a table or blob file of this name is part of the state now. It holds no lock that applying has to wait for.
    pub fn has_file(&self, name: &str) -> Result<bool, StoreError> {
        if Path::new(name).extension().is_some_and(|extension| extension == "sst") {
            return Ok(self.table_names()?.iter().any(|table| table == name));
        }
        Ok(self.blobs.has_file(name))
    }

    /// Records `error` as this database's failure if it shows that its files are corrupt.
    pub fn fail_if_damage(&self, error: StoreError) -> StoreError {
        if error.is_damage() { self.rocks.fail(error) } else { error }
    }

    pub fn collect_garbage(&self) -> Result<(), StoreError> {
        self.blobs.collect_garbage(&self.rocks)
    }

    /// The backfill waits while garbage collection has fallen behind, or the disk is nearly full. A store
    /// without peers belongs to a tool, which has no use for it.
    pub fn is_backfill_due(&self) -> bool {
        let context = self.blobs.context();
        self.backfill_at.try_lock().and_then(|at| *at).is_some_and(|at| at <= Instant::now())
            && !context.is_of_backup()
            && !context.free_space.is_short()
            && self.blobs.pressure() == 0.0
    }

    /// One run of the collector's thread.
    pub fn collect_and_backfill(&self) -> Result<(), StoreError> {
        self.wants_sweep.store(self.is_sweep_due(), Relaxed);
        self.collect_garbage()?;
        if !self.is_backfill_due() || self.rocks.check().is_err() {
            return Ok(());
        }
        let mut at = self.backfill_at.lock();
        *at = at.and_then(|_| {
            match backfill::take_step(&self.rocks, &self.blobs, Instant::now() + BACKFILL_STEP) {
                Ok(Backfill::Finished) => return None,
                Ok(Backfill::Unfinished) => {}
                // Nothing waits for it, so it leaves any damage to the repair and the scrub.
                Err(error) => tracing::debug!(%error, "the backfill has to wait"),
            }
            Some(Instant::now() + BACKFILL_PAUSE)
        });
        Ok(())
    }

    /// Takes one step of the backfill at once. Returns whether another can follow, which is not so once it has finished or has to wait.
    pub fn hurry_backfill(&self) -> bool {
        let at = self.backfill_at.lock();
        let may_go_on = at.is_some()
            && !self.blobs.context().free_space.is_short()
            && self.rocks.check().is_ok();
        may_go_on
            && backfill::take_step(&self.rocks, &self.blobs, Instant::now() + BACKFILL_STEP)
                == Ok(Backfill::Unfinished)
    }

    #[cfg(test)]
    pub fn stop_backfill(&self) {
        *self.backfill_at.lock() = None;
    }

    /// Whether all the undo records that the last sweep left have expired. So each is rewritten about once,
    /// and the tables hold those of two windows at most.
    fn is_sweep_due(&self) -> bool {
        self.blobs.horizon().index().0 >= self.sweep_at.load(Relaxed)
            && self.rocks.undo_bytes() >= SWEPT_BYTES_MIN
    }

    /// One run of the thread that keeps tables resident.
    pub fn keep_resident(&self) {
        let (tables, config) = ((self.rocks.db(), &self.cache), &self.blobs.context().config);
        self.rocks
            .resident
            .keep_up(tables, options::resident_limits(config), &|| !self.blobs.is_closed());
    }

    /// One run of the warmer's thread. Resident tables come first, or RocksDB would fill the memory that they need.
    pub fn warm(&self) {
        self.keep_resident();
        self.warming.run(&self.rocks, &self.blobs.context().config, &|| !self.blobs.is_closed());
    }

    /// One run of the counter's thread.
    pub fn split_buckets(&self) {
        let context = self.blobs.context();
        if self.reconciliation.is_count_due() && self.does_snapshot_fit() {
            // A failure is recorded, and comes out of the next poll.
            let _ = self.reconciliation.begin_count(&self.rocks);
        }
        while self.rocks.is_split_due() && !self.blobs.is_closed() {
            // Counts scan meanwhile, so any damage is left to them and to the scrub.
            let class =
                if self.rocks.is_only_recount_due() { Class::Recount } else { Class::Tables };
            let Ok(bytes) = self.rocks.split_buckets() else { break };
            let naps = context.config.scheduler.turn(class, bytes);
            naps.take_while(|_| !self.blobs.is_closed()).for_each(std::thread::sleep);
        }
    }

    fn does_snapshot_fit(&self) -> bool {
        let bytes = self.rocks.memtable_bytes().0 + self.blobs.buffered_bytes();
        self.blobs.context().free_space.fits(bytes)
    }

    /// One run of the compactor's thread.
    pub fn compact(&self) -> Result<(), StoreError> {
        if self.is_sweep_due() {
            self.sweep_undo_records()?;
        }
        if self.blobs.context().free_space.is_short() {
            return self.compact_deleted_rows();
        }
        if self.are_holes_due() {
            self.compact_holes();
        }
        Ok(())
    }

    pub fn holes_compacted_through(&self) -> Index {
        Index(self.holes_compacted_through.load(Relaxed))
    }

    pub fn are_holes_due(&self) -> bool {
        let (holes, snapshot) = (self.holes.lock().clone(), self.blobs.horizon().snapshot());
        holes.swept(self.holes_compacted_through(), snapshot).count() >= COMPACTED_HOLES_MIN
            && !self.blobs.context().free_space.is_short()
    }

    /// Removes the rows and tombstones of the holes. RocksDB would get to them only as later writes push them down.
    fn compact_holes(&self) {
        let (holes, snapshot) = (self.holes.lock().clone(), self.blobs.horizon().snapshot());
        let (db, context) = (self.rocks.db(), self.blobs.context());
        let size = |first: &[u8], end: &[u8]| -> u64 {
            db.get_approximate_sizes(&[rust_rocksdb::Range::new(first, end)])
                .into_iter()
                .flatten()
                .sum()
        };
        let swept = holes.swept(self.holes_compacted_through(), snapshot);
        let mut ranges: Vec<_> = swept.map(layout::row_keys).collect();
        // Each compaction rewrites whole tables, so holes that may share one go together.
        ranges.dedup_by(|next, range| {
            let is_near = size(&range.end, &next.start) < context.config.table_file_bytes();
            if is_near {
                range.end.clone_from(&next.end);
            }
            is_near
        });
        let table_bytes = self.rocks.property("rocksdb.live-sst-files-size");
        let has_room =
            || context.free_space.fits(context.config.compaction_space_bytes(table_bytes));
        for range in ranges.into_iter().take_while(|_| has_room()) {
            db.compact_range(Some(range.start), Some(range.end));
        }
        self.rocks.note_compacted(0);
        self.holes_compacted_through.store(snapshot.0, Relaxed);
    }

    /// Removes the undo records up to the horizon. RocksDB would never again compact those of keys that are
    /// no longer written.
    pub fn sweep_undo_records(&self) -> Result<(), StoreError> {
        let (context, horizon) = (self.blobs.context(), self.blobs.horizon().index());
        if !self.does_snapshot_fit() {
            return Ok(());
        }
        self.expiry.expire_through(horizon, &self.rocks)?;
        self.sweep_at.store(self.blobs.buffered_through().max(horizon + 1).0, Relaxed);
        let table_bytes = self.rocks.property("rocksdb.live-sst-files-size");
        if context.free_space.fits(context.config.compaction_space_bytes(table_bytes)) {
            self.rocks.compact_undo_records();
        }
        Ok(())
    }

    /// Compacts the tables if enough keys have been deleted, and the remaining rows would fit.
    ///
    /// RocksDB compacts in response to writes. While puts are refused for lack of space, there are
    /// too few of those, so the rows of deleted keys would never be freed.
    fn compact_deleted_rows(&self) -> Result<(), StoreError> {
        let tables = self.rocks.db().live_files().at(self.path())?;
        let (mut rows, mut tombstones) = (0, 0);
        for table in &tables {
            let path = self.path().join(table.name.trim_start_matches('/'));
            // A compaction may have replaced it. Any damage is left to the scrub.
            let Ok(Some(counts)) = versions_and_deletions_of(&path, table.size as u64) else {
                return Ok(());
            };
            rows += counts.0;
            tombstones += counts.1;
        }
        let bytes: usize = tables.iter().map(|table| table.size).sum();
        if tombstones == 0 || (tombstones as f64) < TOMBSTONE_SHARE_MIN * rows as f64 {
            return Ok(());
        }
        // Expired undo records are not written again. Each is about as large as a row.
        let have_expired = self.expiry.expired_through() >= self.blobs.horizon().snapshot();
        let expired_bytes = if have_expired { self.rocks.undo_bytes() as usize } else { 0 };
        let share = bytes.saturating_sub(expired_bytes) as f64 / bytes as f64;
        let (rows, bytes) = (((rows as f64 * share) as u64).max(tombstones), bytes as f64 * share);
        // Each tombstone takes one older row with it.
        let surviving_share =
            rows.saturating_sub(2 * tombstones) as f64 / (rows - tombstones).max(1) as f64;
        let context = self.blobs.context();
        let needed_bytes = context.config.compaction_space_bytes((bytes * surviving_share) as u64);
        if !context.free_space.fits(needed_bytes) {
            return Ok(());
        }
        // Tombstones that an open view still needs would otherwise be compacted over and over.
        let horizon = self.blobs.horizon().index().0;
        if self.compacted_through.fetch_max(horizon, Relaxed) >= horizon {
            return Ok(());
        }
        tracing::info!(
            rows,
            tombstones,
            "compacting the state to give back the space of deleted keys"
        );
        self.rocks.compact_all();
        Ok(())
    }
}

impl Drop for Database {
    fn drop(&mut self) {
        self.close();
    }
}

impl BlobTombstones for Rocks {
    fn scan(&self, first: Index, last: Index) -> Result<Vec<(ValueId, Index)>, StoreError> {
        self.blob_tombstones(first, last)
    }

    fn referenced(
        &self,
        ids: &RangeInclusive<ValueId>,
    ) -> Result<Vec<(ValueId, u32, u64)>, StoreError> {
        let (view, mut blobs) = (self.view(), Vec::new());
        let mut rows = view.cursor(&[layout::ROW], &[layout::ROW + 1], Purpose::Background);
        while let Some((key, bytes)) = rows.next()? {
            let corrupt = || StoreError::damaged(self.path(), "a record is corrupt or incomplete");
            let (Row { meta, value, .. }, check) =
                layout::decode_row_and_check(key, bytes).ok_or_else(corrupt)?;
            if value.is_none() && ids.contains(&meta.value_id()) {
                blobs.push((meta.value_id(), meta.value_len as u32, check));
            }
        }
        Ok(blobs)
    }

    fn delete(&self, ids: &[ValueId]) -> Result<(), StoreError> {
        self.delete_blob_tombstones(ids)
    }

    fn has_failed(&self) -> bool {
        self.check().is_err()
    }

    fn note_rewrite(&self, copied_bytes: u64) {
        self.note_compacted(copied_bytes);
    }

    fn request_snapshot(&self) {
        // A failure is recorded, and comes out of the next poll.
        let _ = self.start_flush();
    }
}

/// A database that nobody is writing, opened without changing it. All of its files exist and have
/// their full size, but their contents have not been verified.
pub(crate) struct ReadOnlyDatabase<'a> {
    db: DB,
    disk: Arc<dyn Disk>,
    path: &'a Path,
    blob_list: BlobList,
    pub progress: Progress,
}

impl<'a> ReadOnlyDatabase<'a> {
    pub fn open(
        (disk, path): (Arc<dyn Disk>, &'a Path),
        config: &StoreConfig,
        cache: &Cache,
    ) -> Result<Self, StoreError> {
        let db = open_rows(path, config, cache)?;
        let progress = snapshot_progress(&db, path)?;
        let blob_list = BlobList::load(&RealDisk, path, progress.position.index)?;
        if let Some((_, error)) = blob_list.incomplete_files(&*disk, path)?.pop() {
            return Err(error);
        }
        Ok(Self { db, disk, path, blob_list, progress })
    }

    /// Fails unless it has applied what its listing has `announced`.
    pub fn check_progress(&self, announced: Progress) -> Result<(), StoreError> {
        if self.progress != announced {
            return Err(StoreError::damaged(self.path, "it is not at the position announced"));
        }
        Ok(())
    }

    /// Its blob files and tables, which never change.
    pub fn data_files(&self) -> Result<Vec<FileInfo>, StoreError> {
        Ok(self.blob_list.files().chain(TableFiles::read(&self.db, self.path)?.tables).collect())
    }

    /// Fails unless the blob files have a slot for the value of every row. It reads all rows and slots.
    pub fn check_rows_have_values(&self, pass: &Pass<'_>) -> Result<(), StoreError> {
        let (Self { db, blob_list, .. }, place) = (self, (&self.disk, self.path));
        let replaced = |first, last| scan::replaced_blobs(db, first, last);
        pass.expect(scan::table_bytes(db), blob_list.slot_bytes());
        let tally_rows = |empty: &_| scan::tally_rows(db, empty, pass);
        if files_add_up_to(tally_rows, &replaced, (blob_list, place), pass)? {
            return Ok(());
        }
        // Only the slow way tells a row without a value from a value without a row, which does no harm.
        check_rows_have_values(&db, blob_list, place)
    }

    /// All the files that it consists of.
    pub fn all_files(&self) -> Result<Vec<FileInfo>, StoreError> {
        let TableFiles { tables, manifest_name } = TableFiles::read(&self.db, self.path)?;
        let mut files: Vec<_> = self.blob_list.files().chain(tables).collect();
        for name in [&manifest_name, "CURRENT", LIST_FILE, DAMAGE_FILE] {
            let path = self.path.join(name);
            if path.try_exists().at(&path)? {
                let bytes = std::fs::read(&path).at(&path)?;
                files.push(FileInfo {
                    name: name.into(),
                    size: bytes.len() as u64,
                    crc: crc32c(&bytes),
                });
            }
        }
        Ok(files)
    }

    pub fn membership(&self) -> Result<Option<Membership>, StoreError> {
        let bytes = self.db.get_pinned(layout::MEMBERSHIP_KEY).at(self.path)?;
        Ok(bytes.as_deref().and_then(layout::decode_membership))
    }
}

/// Keeps other processes out of a database's directory. RocksDB has a lock of its own, but the
/// MANIFEST is repaired before that one is taken.
struct Lock(File);

impl Lock {
    fn take(path: &Path) -> Result<Self, StoreError> {
        let directory = File::open(path).at(path)?;
        match directory.try_lock() {
            Ok(()) => Ok(Self(directory)),
            Err(TryLockError::WouldBlock) => Err(StoreError::Busy { path: path.to_owned() }),
            Err(TryLockError::Error(error)) => Err(StoreError::io(path, &error)),
        }
    }
}

impl Drop for Lock {
    fn drop(&mut self) {
        // Closing is not enough while a child process that is being spawned shares the descriptor.
        let _ = self.0.unlock();
    }
}
