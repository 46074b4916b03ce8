//! One open RocksDB database, and what its background threads report.

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rust_rocksdb::event_listener::{
    BackgroundErrorStatus, CompactionJobInfo, DBBackgroundErrorReason, EventListener, FlushJobInfo,
    MutableStatus,
};
use rust_rocksdb::{
    DB, FileType, FlushOptions, LiveFilesStorageInfo, LiveFilesStorageInfoOptions, Options,
    ReadOptions, ReadTier,
};
use tidemark_kv::Progress;
use tidemark_log::Index;

use crate::StoreError;
use crate::blobs::{BlobContext, BlobStore};
use crate::error::At;
use crate::rocks::layout;
use crate::rocks::repair::ManifestRepair;

/// Is called before a flush makes entries up to the given index durable in the state, on one of
/// RocksDB's threads. It may block until the log is durable that far; applying goes on meanwhile,
/// as long as there are memtables. If it returns `false`, nothing is flushed again.
pub type SnapshotGuard = Arc<dyn Fn(Index) -> bool + Send + Sync>;

pub(crate) struct Database {
    pub db: Arc<DB>,
    pub path: PathBuf,
    /// Tells this database's files from files of the same names anywhere else.
    pub source: u64,
    pub signals: Arc<Signals>,
    pub values: Arc<BlobStore>,
    _lock: Lock,
}

/// RocksDB has a lock of its own, but mending comes before that is taken.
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

#[derive(Default)]
pub(crate) struct Signals {
    /// No memtable holds a later entry. It is raised before each write.
    pub applying: AtomicU64,
    /// Set after each flush.
    pub flushed: AtomicBool,
    pub compacted_bytes: AtomicU64,
    /// The horizon at which tombstones were last compacted to make room.
    pub compacted_through: AtomicU64,
    compactions_paused: AtomicBool,
    /// When the latest flush began, and how long the last one to finish took.
    pub flush_times: Mutex<(Option<Instant>, Duration)>,
    /// The first failure. The database takes no writes after it.
    pub fault: OnceLock<StoreError>,
    opened: OnceLock<(Weak<DB>, Arc<BlobStore>)>,
}

impl Database {
    /// Opens an existing database, and makes sure that all of its files are there.
    pub fn open(
        path: PathBuf,
        source: u64,
        mut options: Options,
        gate: SnapshotGuard,
        setting: Arc<BlobContext>,
    ) -> Result<Self, StoreError> {
        let signals = Arc::new(Signals::default());
        options.add_event_listener(Listener { path: path.clone(), signals: signals.clone(), gate });
        let lock = Lock::take(&path)?;
        if let Some(mend) = ManifestRepair::needed(&path)? {
            mend.carry_out(&path)?;
        }
        let db = Arc::new(DB::open(&options, &path).at(&path)?);
        let flushed = flushed_progress(&db, &path)?.position.index;
        let values = Arc::new(BlobStore::open(&path, flushed, setting)?);
        signals.opened.get_or_init(|| (Arc::downgrade(&db), values.clone()));
        let database = Self { db, path, source, signals, values, _lock: lock };
        // A compaction may have started, and must not delete what is being looked for.
        database.db.disable_file_deletions().at(&database.path)?;
        check_files(&database.db, &database.path)?;
        database.db.enable_file_deletions().at(&database.path)?;
        Ok(database)
    }

    pub fn flush(&self, wait: bool) -> Result<(), StoreError> {
        let mut options = FlushOptions::new();
        options.set_wait(wait);
        // Otherwise even a flush that does not wait waits, for compaction to catch up.
        options.set_allow_write_stall(true);
        self.check()?;
        self.db.flush_opt(&options).at(&self.path).map_err(|error| self.fail(error))
    }

    /// Stops RocksDB from starting compactions by itself, or lets it again.
    pub fn pause_compactions(&self, paused: bool) {
        if self.signals.compactions_paused.swap(paused, Ordering::Relaxed) != paused {
            // The option takes effect even if there is no room for the file that records it.
            let _ = self.db.set_options(&[("disable_auto_compactions", &paused.to_string())]);
        }
    }

    pub fn check(&self) -> Result<(), StoreError> {
        self.signals.fault.get().map_or(Ok(()), |fault| Err(fault.clone()))
    }

    /// Like [`Self::fail`], except that a read which found no free descriptor may be tried again.
    /// Otherwise a flood of connections could stop the node.
    pub fn fail_read(&self, error: StoreError) -> StoreError {
        match &error {
            StoreError::Io { detail, .. } if detail.contains("Too many open files") => error,
            _ => self.fail(error),
        }
    }

    /// Records a failure, and returns the first one.
    pub fn fail(&self, error: StoreError) -> StoreError {
        self.signals.fault.get_or_init(|| error).clone()
    }
}

impl Drop for Database {
    fn drop(&mut self) {
        self.values.close();
        // The listener borrows the database for a moment. It must never be the one to close it.
        self.db.cancel_all_background_work(true);
    }
}

/// The files of the state as last flushed.
pub(crate) fn live_files(db: &DB, path: &Path) -> Result<LiveFilesStorageInfo, StoreError> {
    let mut options = LiveFilesStorageInfoOptions::new();
    options.set_wal_size_for_flush(u64::MAX);
    db.get_livefiles_storage_info(&options).at(path)
}

/// With a bound on open files, RocksDB would notice a missing one only when it is read.
pub(crate) fn check_files(db: &DB, path: &Path) -> Result<(), StoreError> {
    for file in &live_files(db, path)? {
        if file.file_type() == FileType::TableFile {
            let path = path.join(&*file.relative_filename_lossy());
            let (found, expected) = (fs::metadata(&path).at(&path)?.len(), file.size());
            if found != expected {
                return Err(StoreError::damaged(&path, format!("{found} of {expected} bytes")));
            }
        }
    }
    Ok(())
}

/// The progress that would survive a crash now.
pub(crate) fn flushed_progress(db: &DB, path: &Path) -> Result<Progress, StoreError> {
    let mut options = ReadOptions::default();
    options.set_read_tier(ReadTier::Persisted);
    match db.get_pinned_opt(layout::PROGRESS_KEY, &options).at(path)? {
        Some(bytes) => layout::decode_progress(&bytes)
            .ok_or_else(|| StoreError::damaged(path, "the applied position is unreadable")),
        None if db.live_files().at(path)?.is_empty() => Ok(Progress::default()),
        None => Err(StoreError::damaged(path, "there are keys but no applied position")),
    }
}

struct Listener {
    path: PathBuf,
    signals: Arc<Signals>,
    gate: SnapshotGuard,
}

impl EventListener for Listener {
    fn on_flush_begin(&self, _: &FlushJobInfo) {
        self.signals.flush_times.lock().0 = Some(Instant::now());
        let (db, values) = self.signals.opened.get().expect("nothing is written while opening");
        // The memtables of this flush are sealed, so they hold nothing above this.
        let applying = Index(self.signals.applying.load(Ordering::Acquire));
        let passed = if (self.gate)(applying) {
            values.persist()
        } else {
            let detail = "the log beneath it cannot be made durable".to_owned();
            Err(StoreError::Io { path: self.path.clone(), detail })
        };
        let Err(error) = passed else { return };
        self.signals.fault.get_or_init(|| error);
        // A listener cannot fail a flush, but a database that is shutting down commits none.
        if let Some(db) = db.upgrade() {
            db.cancel_all_background_work(false);
        }
    }

    fn on_flush_completed(&self, _: &FlushJobInfo) {
        let mut times = self.signals.flush_times.lock();
        times.1 = times.0.map_or(Duration::ZERO, |began| began.elapsed());
        self.signals.flushed.store(true, Ordering::Release);
    }

    fn on_compaction_completed(&self, info: &CompactionJobInfo) {
        self.signals.compacted_bytes.fetch_add(info.total_output_bytes(), Ordering::Relaxed);
    }

    fn on_background_error(&self, reason: DBBackgroundErrorReason, status: MutableStatus) {
        let Err(error) = status.result() else { return };
        let error = StoreError::rocks(&self.path, error);
        if matches!(reason, DBBackgroundErrorReason::KCompaction) && error.is_shortage() {
            // No manifest names its output, which RocksDB deletes before it tries again.
            tracing::warn!(%error, "a compaction failed, and will be tried again");
            return status.reset();
        }
        self.signals.fault.get_or_init(|| error);
    }

    /// After a failed flush nobody knows what is on the disk, so it is never retried.
    fn on_error_recovery_begin(
        &self,
        _: DBBackgroundErrorReason,
        _: &BackgroundErrorStatus,
        recover: &mut bool,
    ) {
        *recover = false;
    }
}
