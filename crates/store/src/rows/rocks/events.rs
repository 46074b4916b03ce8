//! Receives what RocksDB's background threads report.

use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use rust_rocksdb::event_listener::{
    BackgroundErrorStatus, CompactionJobInfo, DBBackgroundErrorReason, EventListener, FlushJobInfo,
    MutableStatus,
};

use super::handover;
use crate::error::StoreError;

/// What a database shares with its [`Listener`].
#[derive(Default)]
pub(super) struct Signals {
    pub compacted_bytes: AtomicU64,
    /// The first failure. The database takes no writes after it.
    pub fault: OnceLock<StoreError>,
}

pub(super) struct Listener {
    pub path: PathBuf,
    pub signals: Arc<Signals>,
}

impl EventListener for Listener {
    fn on_flush_begin(&self, _: &FlushJobInfo) {
        handover::note_flush_begins();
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
