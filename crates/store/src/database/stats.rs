//! Measurements of the state, for metrics and for the server's decisions.

use std::time::{Duration, Instant};

use tidemark_log::{Index, Position};
use tidemark_scheduler::Class;

use crate::config::Backlog;
use crate::database::Database;

/// How the state is doing, as of the last [`Store::poll`](crate::Store::poll).
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct StoreStats {
    /// The last entry that would survive a crash. The log is needed from the next entry on.
    pub snapshot: Position,
    /// How long the last snapshot took, including its wait for the log.
    pub snapshot_time: Duration,
    /// How much to slow the clients. It is 0 while flushes, compactions and garbage collection keep
    /// up. It rises evenly to 1 shortly before the thread that applies would have to wait, or as
    /// the collector's debt reaches its limit.
    pub pressure: f32,
    /// The size of the live files.
    pub disk_bytes: u64,
    /// About how much of that a transfer to an empty disk would send. It leaves out the garbage.
    pub copy_bytes: u64,
    /// The memory that the memtables, the buffered blobs and the block cache take.
    pub memory_bytes: u64,
    /// What compaction has yet to rewrite, by RocksDB's estimate.
    pub compaction_debt_bytes: u64,
    /// How far garbage collection has fallen behind the writes.
    pub collection_debt_bytes: u64,
    /// What compaction and garbage collection have written since this database was opened.
    pub compacted_bytes: u64,
    /// The blobs that a snapshot would have to copy now. It is lowest just after the log has sealed
    /// a segment.
    pub buffered_blob_bytes: u64,
    /// Whether even the blobs of sealed segments are copied, as where those cannot be linked.
    pub copies_values: bool,
    /// The blobs that were replaced since the last snapshot. They stay on disk until the next one.
    pub replaced_bytes: u64,
    /// The free space that a snapshot would need now.
    pub snapshot_space_bytes: u64,
    /// The free space that the largest compaction would need.
    pub compaction_space_bytes: u64,
    /// The free space that a burst of deletes would take before any compaction could give it back.
    pub deletion_space_bytes: u64,
    /// The size of all tables.
    pub table_bytes: u64,
    /// Whether a large state has just been opened, and its filters and indexes are still being read.
    pub is_cold: bool,
    /// Whether a full memtable will soon cause a snapshot, at a moment when that may cost more.
    pub memtable_filling: bool,
    /// The blobs of the entries up to this index are in files.
    pub flushed_blobs: Index,
    /// When the oldest memtable that waits for its flush was first seen to.
    pub flush_began: Option<Instant>,
}

impl StoreStats {
    /// Measures `database`, whose last snapshot is at `snapshot`. `self` is the last measurement.
    pub(crate) fn refreshed(
        self,
        database: &Database,
        snapshot: Position,
        cache_bytes: u64,
    ) -> Self {
        let Database { rocks, blobs, .. } = database;
        let config = &blobs.context().config;
        let (memtable_bytes, active_bytes) = rocks.memtable_bytes();
        let backlog = Backlog {
            memtable_bytes,
            buffered_bytes: blobs.buffered_bytes(),
            level_0_files: rocks.property("rocksdb.num-files-at-level0"),
            debt_bytes: rocks.property("rocksdb.estimate-pending-compaction-bytes"),
        };
        let same_flush = self.flush_began.filter(|_| snapshot == self.snapshot);
        let flush_began =
            (memtable_bytes > active_bytes).then(|| same_flush.unwrap_or_else(Instant::now));
        let flush_time = flush_began.map_or(Duration::ZERO, |began| began.elapsed());
        config.scheduler.set_urgency(Class::State, config.urgency(backlog, flush_time));
        let mut stats = Self {
            snapshot,
            snapshot_time: rocks.last_flush_time(),
            pressure: config.pressure(backlog).max(blobs.pressure()),
            memory_bytes: backlog.memtable_bytes + backlog.buffered_bytes + cache_bytes,
            compaction_debt_bytes: backlog.debt_bytes,
            collection_debt_bytes: blobs.collection_debt_bytes(),
            compacted_bytes: rocks.compacted_bytes(),
            buffered_blob_bytes: backlog.buffered_bytes,
            copies_values: blobs.copies_values(),
            replaced_bytes: blobs.replaced_bytes(),
            snapshot_space_bytes: backlog.buffered_bytes + rocks.unflushed_bytes(),
            memtable_filling: active_bytes > config.memtable_bytes() as u64 / 2,
            flushed_blobs: blobs.flushed_through(),
            flush_began,
            ..self
        };
        // Adding up the files takes time in proportion to the state, so it is not done every time.
        if stats.have_files_changed_since(&self)
            || stats.flushed_blobs != self.flushed_blobs
            || self.disk_bytes == 0
        {
            let table_bytes = rocks.property("rocksdb.live-sst-files-size");
            stats.disk_bytes = table_bytes + blobs.disk_bytes();
            stats.copy_bytes = table_bytes + blobs.live_bytes_after(Index(0));
            stats.table_bytes = table_bytes;
            stats.compaction_space_bytes = config.compaction_space_bytes(table_bytes);
        }
        stats.deletion_space_bytes =
            database.deletion_room.bytes(stats.table_bytes, memtable_bytes, config);
        stats
    }

    pub(crate) fn have_files_changed_since(&self, before: &Self) -> bool {
        self.snapshot != before.snapshot || self.compacted_bytes != before.compacted_bytes
    }
}
