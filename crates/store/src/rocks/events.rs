//! Receives what RocksDB's background threads report, and holds back their flushes.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rust_rocksdb::DB;
use rust_rocksdb::event_listener::{
    BackgroundErrorStatus, CompactionJobInfo, DBBackgroundErrorReason, EventListener, FlushJobInfo,
    MutableStatus,
};
use tidemark_log::Index;

use super::label::Label;
use crate::error::StoreError;

/// Is called on one of RocksDB's threads before it flushes rows, with an index that none of those
/// rows is later than. It may block. If it fails, no flush of this database ever commits again.
pub(crate) type BeforeFlush = Box<dyn Fn(Index) -> Result<(), StoreError> + Send + Sync>;

/// What a database shares with its [`Listener`].
#[derive(Default)]
pub(super) struct Signals {
    /// No memtable holds a later entry than this. It is raised before each write.
    pub applying: AtomicU64,
    /// It is set after each flush, and cleared when the new snapshot's position is read.
    pub has_new_snapshot: AtomicBool,
    pub compacted_bytes: AtomicU64,
    pub flush_timer: Mutex<FlushTimer>,
    /// The first failure. The database takes no writes after it.
    pub fault: OnceLock<StoreError>,
    pub db: OnceLock<Weak<DB>>,
}

#[derive(Default)]
pub(super) struct FlushTimer {
    began: Option<Instant>,
    /// How long the last finished flush took.
    pub last: Duration,
}

pub(super) struct Listener {
    pub path: PathBuf,
    pub signals: Arc<Signals>,
    pub before_flush: BeforeFlush,
    pub label: Arc<Label>,
}

impl EventListener for Listener {
    fn on_flush_begin(&self, _: &FlushJobInfo) {
        self.signals.flush_timer.lock().began = Some(Instant::now());
        let db = self.signals.db.get().expect("nothing is written while opening");
        if let Some(db) = db.upgrade() {
            self.label.update_from(&db);
        }
        // The memtables of this flush are sealed, so they hold nothing above this.
        let applying = Index(self.signals.applying.load(Ordering::Acquire));
        let Err(error) = (self.before_flush)(applying) else { return };
        self.signals.fault.get_or_init(|| error);
        // A listener cannot fail a flush, but a database that is shutting down commits none.
        if let Some(db) = db.upgrade() {
            db.cancel_all_background_work(false);
        }
    }

    fn on_flush_completed(&self, _: &FlushJobInfo) {
        let mut timer = self.signals.flush_timer.lock();
        timer.last = timer.began.map_or(Duration::ZERO, |began| began.elapsed());
        self.signals.has_new_snapshot.store(true, Ordering::Release);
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
