//! The state on disk: rows in RocksDB without its own write-ahead log, and [`values`] beside it.
//!
//! Invariants:
//! - The progress is in the same atomic write as the effects, and flushes keep the order of
//!   writes. So whatever survives a crash is the state at some index, and says which.
//! - Nothing is flushed before the [`SnapshotGuard`] has passed an index at least that high, and
//!   the values that it names are durable.
//! - A state that is unreadable or incomplete is reported, never taken for a smaller one.
//! - After the first failure a database takes no more writes. Installing or discarding replaces it.

mod blobs;
mod checksum;
mod config;
mod database;
mod deleter;
mod directory;
mod error;
mod format;
mod job;
mod rocks;
mod scrub;
mod snapshot;
mod space;
#[cfg(test)]
mod tests;
mod view;

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use rust_rocksdb::{Cache, DB, WriteOptions};
use tidemark_kv::{Effects, Membership, Progress, View, kind};
use tidemark_log::{Entry, Position, Reader};

use crate::blobs::{BlobBuffer, BlobContext};
pub use crate::checksum::{CheckedFile, FileInfo, PIECE_BYTES};
use crate::config::Backlog;
pub use crate::config::StoreConfig;
pub use crate::database::SnapshotGuard;
use crate::database::{Database, flushed_progress};
use crate::deleter::FileDeleter;
use crate::directory::{Generation, StateDirectory};
use crate::error::At;
pub use crate::error::StoreError;
pub use crate::format::{FormatFileStatus, check_state_format};
use crate::job::DatabaseJob;
use crate::rocks::layout::Batch;
pub use crate::scrub::{Scrub, verify_state};
pub use crate::snapshot::checkpoint::Checkpoint;
pub use crate::snapshot::incoming::{Incoming, IncomingFile, StagedCheckpoint};
pub use crate::snapshot::listing::Listing;
use crate::space::FreeSpace;
pub use crate::view::StoreView;

/// How the state is doing, as of the last [`Store::poll`].
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct StoreStats {
    /// What would survive a crash. The log is needed from the next entry on.
    pub snapshot: Position,
    /// How long the last flush took, its wait for the log included.
    pub snapshot_time: std::time::Duration,
    /// 0 while flushes and compaction keep up, rising evenly to 1 shortly before RocksDB would
    /// stall the apply thread. Slow the clients by this much.
    pub pressure: f32,
    /// The size of the live files.
    pub disk_bytes: u64,
    /// What memtables, the newest values and the cache hold.
    pub memory_bytes: u64,
    /// What compaction has yet to rewrite, by RocksDB's estimate.
    pub compaction_debt_bytes: u64,
    /// What compaction and the collection of garbage have written since this database was opened.
    pub compacted_bytes: u64,
    /// Values that a flush would have to copy now. It is least just after a segment is sealed.
    pub buffered_blob_bytes: u64,
    /// Values that were replaced since the last flush, and stay on disk until the next.
    pub replaced_bytes: u64,
    /// The free space that a flush would need now.
    pub snapshot_space_bytes: u64,
    /// The free space that the largest compaction would need.
    pub compaction_space_bytes: u64,
    /// Whether RocksDB will soon flush by itself, at a moment that may cost more.
    pub memtable_filling: bool,
}

/// A node's state. One thread applies, installs and polls; any thread reads.
///
/// Dropping it does not flush: to the state, that is a crash.
pub struct Store {
    /// These come first, to let go of the database before it is closed.
    shelver: DatabaseJob,
    collector: DatabaseJob,
    compactor: DatabaseJob,
    view: RwLock<StoreView>,
    stats: Mutex<StoreStats>,
    /// Held by whoever changes the state or replaces it.
    writer: Mutex<Batch>,
    /// The checkpoints that are in use. It is held while one is made, so none is taken for rubbish.
    outgoing: Mutex<Vec<Weak<Path>>>,
    receiving: Arc<AtomicBool>,
    directory: StateDirectory,
    config: StoreConfig,
    cache: Cache,
    gate: SnapshotGuard,
    janitor: Arc<FileDeleter>,
    setting: Arc<BlobContext>,
}

impl Drop for Store {
    fn drop(&mut self) {
        let database = self.database();
        database.values.close();
        database.db.disable_manual_compaction();
    }
}

impl Store {
    /// Opens the state in `path`, a node's `DIR/state`. If there is none, it is empty at index 0.
    pub fn open(path: &Path, config: StoreConfig, gate: SnapshotGuard) -> Result<Self, StoreError> {
        let marker = check_state_format(path)?;
        let (directory, cache) = (StateDirectory::create(path)?, config.cache());
        if marker != FormatFileStatus::Intact {
            format::write_marker(path)?;
        }
        let mut generations = directory.generations()?;
        let live =
            generations.pop().map_or_else(|| create_empty(&directory, &config, &cache), Ok)?;
        let setting = Arc::new(BlobContext {
            config: config.clone(),
            directory: directory.clone(),
            janitor: OnceLock::new(),
            log: OnceLock::new(),
            room: Arc::new(FreeSpace::default()),
        });
        let view = open_generation(live, &setting, &cache, &gate)?;
        generations.iter().try_for_each(|replaced| directory.throw_away(&replaced.path))?;

        let shelver = DatabaseJob::start("state-shelver", |it| it.values.shelve()).at(path)?;
        let collector = DatabaseJob::start("state-collector", blobs::collect).at(path)?;
        let compactor =
            DatabaseJob::start("state-compactor", space::compact_tombstones).at(path)?;
        let janitor = Arc::new(FileDeleter::start(directory.clone(), setting.room.clone())?);
        setting.janitor.get_or_init(|| Arc::downgrade(&janitor));
        janitor.hold(view.database());
        let store = Self {
            shelver,
            collector,
            compactor,
            stats: Mutex::new(StoreStats { snapshot: view.applied(), ..StoreStats::default() }),
            view: RwLock::new(view),
            writer: Mutex::default(),
            outgoing: Mutex::default(),
            receiving: Arc::default(),
            directory,
            config,
            cache,
            gate,
            janitor,
            setting,
        };
        Ok(store)
    }

    /// Where the state in `path` leaves files for the log to use again.
    pub fn spent_dir(path: &Path) -> PathBuf {
        StateDirectory(path.to_owned()).spent()
    }

    /// Lets the state keep segments of the log that it applies, where it would copy their values.
    pub fn share_segments_of(&self, log: Reader) {
        self.setting.log.get_or_init(|| log);
    }

    /// Like [`Self::open`], but replaces a damaged state by an empty one and says what was wrong.
    ///
    /// The damaged files stay in `damaged/` until the log or a peer starts to rebuild the state:
    /// if neither can, they are all that an operator has left.
    pub fn open_or_discard(
        path: &Path,
        config: StoreConfig,
        gate: SnapshotGuard,
    ) -> Result<(Self, Option<StoreError>), StoreError> {
        let damage = match Self::open(path, config.clone(), gate.clone()) {
            Err(error) if error.is_damage() => error,
            opened => return Ok((opened?, None)),
        };
        let directory = StateDirectory::create(path)?;
        let damaged = directory.generations()?.pop();
        create_empty(&directory, &config, &config.cache())?;
        // If damaged files are there already, no rebuilding has got anywhere since. So they hold
        // more than this database, which the open below throws away.
        if let Some(damaged) = damaged.filter(|_| !directory.damaged().exists()) {
            directory::rename(&damaged.path, &directory.damaged())?;
        }
        Ok((Self::open(path, config, gate)?, Some(damage)))
    }

    /// The state as of the last [`Self::apply`]. This only counts a reference.
    pub fn view(&self) -> StoreView {
        self.view.read().clone()
    }

    /// The last entry applied and the running hash.
    pub fn progress(&self) -> Progress {
        self.view.read().progress()
    }

    /// The latest membership entry applied.
    pub fn membership(&self) -> Result<Option<Membership>, StoreError> {
        self.view().membership()
    }

    /// What would survive a crash, as of the last [`Self::poll`].
    pub fn snapshot_position(&self) -> Position {
        self.stats().snapshot
    }

    /// The figures of the last [`Self::poll`]. This never waits for the disk.
    pub fn stats(&self) -> StoreStats {
        *self.stats.lock()
    }

    /// Applies the entries that follow the last one applied, all or none, reading nothing.
    /// Returns the milestones among them.
    pub fn apply(&self, entries: &[Entry]) -> Result<Vec<Progress>, StoreError> {
        let mut batch = self.writer.lock();
        self.write(&mut batch, self.progress(), entries)
    }

    /// Jumps ahead to a membership entry at `position`, as if nothing lay between, and flushes.
    /// A cluster restored from a backup starts this way, so that it never reuses a revision.
    pub fn skip_to(&self, position: Position, membership: Bytes) -> Result<(), StoreError> {
        let (Position { term, index }, mut before) = (position, self.progress());
        assert!(index > before.position.index, "the state never goes backwards");
        before.position.index = index - 1;
        let entry = Entry { index, term, kind: kind::MEMBERSHIP, payload: membership };
        self.write(&mut self.writer.lock(), before, &[entry])?;
        self.snapshot_and_wait().map(drop)
    }

    fn write(
        &self,
        batch: &mut Batch,
        mut progress: Progress,
        entries: &[Entry],
    ) -> Result<Vec<Progress>, StoreError> {
        let (database, mut milestones) = (self.database(), Vec::new());
        database.check()?;
        batch.rocks.clear();
        let mut held = BlobBuffer::default();
        for entry in entries {
            for effect in Effects::of(entry) {
                let effect = effect?;
                batch.effect(entry.index, &effect);
                held.effect(entry, effect);
            }
            held.entry(entry);
            if entry.kind == kind::MEMBERSHIP {
                batch.membership(entry.index, &entry.payload);
            }
            progress.advance(entry);
            if progress.is_milestone() {
                milestones.push(progress);
            }
        }
        batch.progress(progress);

        if database.values.hold(held).map_err(|error| database.fail(error))? {
            self.shelver.ask(&database);
        }
        let mut options = WriteOptions::new();
        options.disable_wal(true);
        database.signals.applying.store(progress.position.index.0, Ordering::Release);
        let written = database.db.write_opt(&batch.rocks, &options).at(&database.path);
        written.map_err(|error| database.fail(error))?;
        self.publish(StoreView::new(database, progress));
        Ok(milestones)
    }

    /// Starts a flush of everything applied. [`Self::poll`] shows when it is done.
    pub fn start_snapshot(&self) -> Result<(), StoreError> {
        self.database().flush(false)
    }

    /// Flushes everything applied, and returns its position once it is durable.
    pub fn snapshot_and_wait(&self) -> Result<Position, StoreError> {
        let database = self.database();
        database.flush(true)?;
        // RocksDB may wake us before it tells the listener.
        database.signals.flushed.store(true, Ordering::Release);
        Ok(self.poll()?.snapshot)
    }

    /// Refreshes the figures, or returns the first failure that any thread has met.
    pub fn poll(&self) -> Result<StoreStats, StoreError> {
        let _not_replaced_meanwhile = self.writer.lock();
        let database = self.database();
        database.check()?;
        let mut flushed = self.snapshot_position();
        if database.signals.flushed.swap(false, Ordering::Acquire) {
            let progress = flushed_progress(&database.db, &database.path);
            flushed = progress.map_err(|error| database.fail(error))?.position;
            database.values.note_flushed(flushed.index);
            if flushed.index.0 > 0 {
                self.throw_away(&self.directory.damaged())?;
            }
        }
        if database.values.has_horizon_moved() {
            self.collector.ask(&database);
        }

        let number = |name: &str| database.db.property_int_value(name).ok().flatten().unwrap_or(0);
        let (held_bytes, replaced_bytes) = database.values.unflushed_bytes();
        let backlog = Backlog {
            memtable_bytes: number("rocksdb.cur-size-all-mem-tables"),
            held_bytes,
            level_0_files: number("rocksdb.num-files-at-level0"),
            debt_bytes: number("rocksdb.estimate-pending-compaction-bytes"),
        };
        let active_bytes = number("rocksdb.cur-size-active-mem-table");
        let mut stats = StoreStats {
            snapshot: flushed,
            snapshot_time: database.signals.flush_times.lock().1,
            pressure: self.config.pressure(backlog),
            memory_bytes: backlog.memtable_bytes + held_bytes + self.cache.get_usage() as u64,
            compaction_debt_bytes: backlog.debt_bytes,
            compacted_bytes: database.signals.compacted_bytes.load(Ordering::Relaxed),
            buffered_blob_bytes: held_bytes,
            replaced_bytes,
            snapshot_space_bytes: held_bytes + backlog.memtable_bytes,
            memtable_filling: active_bytes > self.config.memtable_bytes() as u64 / 2,
            ..self.stats()
        };
        // Adding up the files takes time in proportion to the state, so it is not done every time.
        let before = self.stats();
        let changed = (before.snapshot, before.compacted_bytes) != (flushed, stats.compacted_bytes);
        if changed || before.disk_bytes == 0 {
            let table_bytes = number("rocksdb.live-sst-files-size");
            stats.disk_bytes = table_bytes + database.values.disk_bytes();
            stats.compaction_space_bytes = self.config.compaction_space_bytes(table_bytes);
        }
        if changed {
            self.janitor.hold(&database);
        }
        *self.stats.lock() = stats;
        Ok(stats)
    }

    /// Makes `staged` the state, unless that would go backwards. Says whether it did.
    ///
    /// A checkpoint at the same index replaces only a database that has failed.
    pub fn install(&self, staged: StagedCheckpoint) -> Result<bool, StoreError> {
        let _writer = self.writer.lock();
        let (offered, applied) = (staged.progress().position.index, self.progress().position.index);
        let wanted = offered > applied || (offered == applied && self.database().check().is_err());
        if wanted {
            self.replace(self.directory.commit(&staged.files))?;
        }
        self.throw_away(&self.directory.incoming())?;
        drop(staged);
        Ok(wanted)
    }

    /// Replaces the state by an empty one at index 0. A crash leaves the one or the other.
    pub fn discard(&self) -> Result<(), StoreError> {
        let _writer = self.writer.lock();
        self.replace(create_empty(&self.directory, &self.config, &self.cache))
    }

    /// Closes the state and moves it, as of its last flush, into a new directory under its own.
    /// Returns that directory. The next open finds an empty state. A crash leaves the state in the
    /// one place or the other.
    pub fn set_aside(self) -> Result<Option<PathBuf>, StoreError> {
        let directory = self.directory.clone();
        drop(self);
        directory.set_aside()
    }

    /// If this fails, a restart may find either database, so the old one is not written again.
    fn replace(&self, committed: Result<Generation, StoreError>) -> Result<(), StoreError> {
        let old = self.database();
        let opened = committed
            .and_then(|live| open_generation(live, &self.setting, &self.cache, &self.gate));
        let view = opened.inspect_err(|error| drop(old.fail(error.clone())))?;
        *self.stats.lock() = StoreStats { snapshot: view.applied(), ..StoreStats::default() };
        self.janitor.hold(view.database());
        self.publish(view);
        self.janitor.retire(old);
        Ok(())
    }

    fn publish(&self, view: StoreView) {
        // Releasing a snapshot takes RocksDB's mutex, which readers must not wait for.
        let previous = std::mem::replace(&mut *self.view.write(), view);
        drop(previous);
    }

    fn database(&self) -> Arc<Database> {
        self.view.read().database().clone()
    }

    fn throw_away(&self, path: &Path) -> Result<(), StoreError> {
        if path.exists() {
            self.directory.throw_away(path)?;
            self.janitor.empty_trash();
        }
        Ok(())
    }
}

fn create_empty(
    directory: &StateDirectory,
    config: &StoreConfig,
    cache: &Cache,
) -> Result<Generation, StoreError> {
    let path = directory.new_database();
    directory.throw_away(&path)?;
    let mut options = config.write_options(cache).at(&path)?;
    options.create_if_missing(true);
    drop(DB::open(&options, &path).at(&path)?);
    blobs::BlobList::default().save(&path)?;
    directory.commit(&path)
}

fn open_generation(
    Generation { path, source, .. }: Generation,
    setting: &Arc<BlobContext>,
    cache: &Cache,
    gate: &SnapshotGuard,
) -> Result<StoreView, StoreError> {
    let options = setting.config.write_options(cache).at(&path)?;
    let database = Database::open(path, source, options, gate.clone(), setting.clone())?;
    let progress = flushed_progress(&database.db, &database.path)?;
    let view = StoreView::new(Arc::new(database), progress);
    view.membership()?;
    Ok(view)
}
