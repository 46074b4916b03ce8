//! One open RocksDB database.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use rust_rocksdb::{
    BottommostLevelCompaction, CompactOptions, DB, ErrorKind, FlushOptions, Options, ReadOptions,
    WriteBatch, WriteOptions,
};
use tidemark_kv::{Progress, ValueId};
use tidemark_log::Index;
use tidemark_mutant::mutant;

use super::events::{BeforeFlush, Listener, Signals};
use super::files::{check_tables, snapshot_progress};
use super::label::Label;
use super::layout::{Batch, blob_tombstone_key, decode_blob_tombstone};
use super::repair::ManifestRepair;
use crate::error::{At, StoreError};

/// An open RocksDB database that remembers its first failure.
pub(crate) struct Rocks {
    db: Arc<DB>,
    path: PathBuf,
    signals: Arc<Signals>,
    are_compactions_paused: AtomicBool,
    /// Is held by whoever writes rows.
    writing: Mutex<()>,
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
        let label = Arc::new(Label::add_to(&mut options));
        options.add_event_listener(Listener {
            path: path.to_owned(),
            signals: signals.clone(),
            before_flush,
            label: label.clone(),
        });
        if let Some(repair) = ManifestRepair::needed(path)? {
            repair.carry_out(path)?;
        }
        let db = Arc::new(super::options::open_guarded(path, || DB::open(&options, path))?);
        label.update_from(&db);
        signals.db.get_or_init(|| Arc::downgrade(&db));
        Ok(Self {
            db,
            path: path.to_owned(),
            signals,
            writing: Mutex::default(),
            are_compactions_paused: false.into(),
        })
    }

    /// The database, for reading.
    pub fn db(&self) -> &DB {
        &self.db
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

    /// Writes the rows of the entries up to `last`, all or none.
    pub fn write(&self, batch: &Batch, last: Index) -> Result<(), StoreError> {
        let _writing = self.writing.lock();
        self.signals.applying.store(last.0, Ordering::Release);
        self.write_without_wal(batch.as_write_batch()).map_err(|error| self.fail(error))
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
        let mut batch = WriteBatch::default();
        batch.put(key, new);
        let _writing = self.writing.lock();
        mutant!(BackfillReplacedRow => return self.write_without_wal(&batch));
        if self.db.get_pinned(key).at(&self.path)?.as_deref() != old {
            return Ok(());
        }
        self.write_without_wal(&batch)
    }

    /// Starts to flush the memtables. It waits for them only if writes have to wait too.
    pub fn start_flush(&self) -> Result<(), StoreError> {
        self.flush(false)
    }

    /// Flushes the memtables, and returns once they are durable.
    pub fn flush_and_wait(&self) -> Result<(), StoreError> {
        self.flush(true)?;
        // RocksDB may wake us before it tells the listener.
        self.signals.has_new_snapshot.store(true, Ordering::Release);
        Ok(())
    }

    /// The progress that would survive a crash now.
    pub fn snapshot_progress(&self) -> Result<Progress, StoreError> {
        snapshot_progress(&self.db, &self.path)
    }

    /// The progress of the last snapshot, if a flush has finished since the last call.
    pub fn take_new_snapshot(&self) -> Result<Option<Progress>, StoreError> {
        if !self.signals.has_new_snapshot.swap(false, Ordering::Acquire) {
            return Ok(None);
        }
        self.snapshot_progress().map(Some).map_err(|error| self.fail(error))
    }

    /// How long the last flush took, including its wait for the log and the blobs.
    pub fn last_flush_time(&self) -> Duration {
        self.signals.flush_timer.lock().last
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
        let mut options = ReadOptions::default();
        options
            .set_iterate_upper_bound(blob_tombstone_key(ValueId { index: last + 1, ordinal: 0 }));
        options.fill_cache(false);
        let mut rows = self.db.raw_iterator_opt(options);
        let mut tombstones = Vec::new();
        rows.seek(blob_tombstone_key(ValueId { index: first, ordinal: 0 }));
        while let Some((key, bytes)) = rows.item() {
            let corrupt = || StoreError::damaged(&self.path, "a blob tombstone is corrupt");
            tombstones.push(decode_blob_tombstone(key, bytes).ok_or_else(corrupt)?);
            rows.next();
        }
        rows.status().at(&self.path)?;
        Ok(tombstones)
    }

    pub fn delete_blob_tombstones(&self, ids: &[ValueId]) -> Result<(), StoreError> {
        let mut batch = WriteBatch::default();
        for id in ids {
            batch.delete(blob_tombstone_key(*id));
        }
        self.write_without_wal(&batch)
    }

    /// Stops RocksDB from starting compactions by itself, or lets it again.
    pub fn pause_compactions(&self, paused: bool) {
        if self.are_compactions_paused.swap(paused, Ordering::Relaxed) != paused {
            // The option takes effect even if there is no space for the file that records it.
            let _ = self.db.set_options(&[("disable_auto_compactions", &paused.to_string())]);
        }
    }

    /// Compacts all tables, and returns when that is done or has been cancelled.
    pub fn compact_all(&self) {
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
    pub fn fail_read(&self, error: StoreError) -> StoreError {
        match &error {
            StoreError::Io { detail, .. } if detail.contains("Too many open files") => error,
            StoreError::Unrepaired { .. } | StoreError::ValueLost { .. } => error,
            _ => self.fail(error),
        }
    }

    /// Records a failure, and returns the first one.
    pub fn fail(&self, error: StoreError) -> StoreError {
        self.signals.fault.get_or_init(|| error).clone()
    }

    fn flush(&self, wait: bool) -> Result<(), StoreError> {
        let mut options = FlushOptions::new();
        options.set_wait(wait);
        // Without this, even a flush that was told not to wait would wait for compaction to catch up.
        options.set_allow_write_stall(true);
        self.check()?;
        match self.db.flush_opt(&options) {
            // While writes are stopped, RocksDB refuses a flush that does not wait. That is no failure.
            Err(error) if !wait && error.kind() == ErrorKind::TryAgain => self.flush_and_wait(),
            flushed => flushed.at(&self.path).map_err(|error| self.fail(error)),
        }
    }

    pub(super) fn write_without_wal(&self, batch: &WriteBatch) -> Result<(), StoreError> {
        let mut options = WriteOptions::new();
        options.disable_wal(true);
        self.db.write_opt(batch, &options).at(&self.path)
    }
}

impl Drop for Rocks {
    fn drop(&mut self) {
        // The listener refers to the database for a moment. It must never be the one to close it.
        self.db.cancel_all_background_work(true);
    }
}
