//! How the state behaves on a disk that is nearly full.
//!
//! The host measures the disk and tells the store. The store then starts no rewrite that would not
//! fit, and while it is *short* of room it gives back all the space that it can, whatever the cost
//! in I/O.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use rust_rocksdb::{BottommostLevelCompaction, CompactOptions};

use crate::database::Database;
use crate::error::At;
use crate::{Store, StoreError};

/// What a rewrite needs beyond its data, for lists, manifests and partly used blocks.
const SLACK_BYTES: u64 = 256 << 10;
/// The tables are compacted once this share of their rows are tombstones.
const TOMBSTONE_SHARE_MIN: f64 = 0.02;
/// A transfer that is under way uses its checkpoint, or asks for it again, sooner than this.
const CHECKPOINT_IDLE_MAX: Duration = Duration::from_secs(10);

/// What the host last said about the disk.
#[derive(Debug)]
pub(crate) struct FreeSpace {
    free_bytes: AtomicU64,
    is_short: AtomicBool,
}

impl Default for FreeSpace {
    fn default() -> Self {
        Self { free_bytes: u64::MAX.into(), is_short: false.into() }
    }
}

impl FreeSpace {
    pub fn fits(&self, bytes: u64) -> bool {
        bytes.saturating_add(SLACK_BYTES) <= self.free_bytes.load(Relaxed)
    }

    pub fn is_short(&self) -> bool {
        self.is_short.load(Relaxed)
    }
}

impl Store {
    /// Says how much of the disk is free, and whether that is so little that space must be given
    /// back. This never waits for the disk.
    pub fn set_free_space(&self, free_bytes: u64, is_short: bool) {
        self.setting.room.free_bytes.store(free_bytes, Relaxed);
        self.setting.room.is_short.store(is_short, Relaxed);
    }

    /// Whether the host has said that space must be given back.
    pub fn is_short_of_space(&self) -> bool {
        self.setting.room.is_short()
    }

    /// Whether this many bytes could be written, by the host's last measurement.
    pub fn has_space_for(&self, bytes: u64) -> bool {
        self.setting.room.fits(bytes)
    }

    /// Holds compactions back while they would not fit. If room is short, also deletes leftovers
    /// and starts to give back the space of deleted keys. Call it about once a second.
    pub fn manage_space(&self) -> Result<(), StoreError> {
        let database = self.database();
        database.pause_compactions(!self.has_space_for(self.stats().compaction_space_bytes));
        if !self.is_short_of_space() {
            return Ok(());
        }
        self.collector.ask(&database);
        self.compactor.ask(&database);
        self.janitor.hold(&database);
        self.expire_checkpoints(CHECKPOINT_IDLE_MAX, usize::MAX).map(drop)
    }
}

/// Compacts the tables if enough keys have been deleted, and the rows that are left would fit.
///
/// RocksDB compacts in answer to writes. While puts are refused there are too few of those, so the
/// rows of deleted keys would keep their space for good.
pub(crate) fn compact_tombstones(database: &Database) -> Result<(), StoreError> {
    let tables = database.db.live_files().at(&database.path)?;
    let rows: u64 = tables.iter().map(|table| table.num_entries).sum();
    let tombstones: u64 = tables.iter().map(|table| table.num_deletions).sum();
    let bytes: usize = tables.iter().map(|table| table.size).sum();
    if tombstones == 0 || (tombstones as f64) < TOMBSTONE_SHARE_MIN * rows as f64 {
        return Ok(());
    }
    // Each tombstone takes one older row with it.
    let surviving_share =
        rows.saturating_sub(2 * tombstones) as f64 / (rows - tombstones).max(1) as f64;
    let setting = database.values.setting();
    let needed_bytes =
        setting.config.compaction_space_bytes((bytes as f64 * surviving_share) as u64);
    if !setting.room.fits(needed_bytes) {
        return Ok(());
    }
    // Tombstones that an open view still needs would otherwise be compacted over and over.
    let horizon = database.values.horizon().0;
    if database.signals.compacted_through.fetch_max(horizon, Relaxed) >= horizon {
        return Ok(());
    }
    tracing::info!(rows, tombstones, "compacting the state to give back the space of deleted keys");
    let mut options = CompactOptions::default();
    options.set_bottommost_level_compaction(BottommostLevelCompaction::ForceOptimized);
    database.db.compact_range_opt(None::<&[u8]>, None::<&[u8]>, &options);
    database.signals.compacted_bytes.fetch_add(1, Relaxed);
    Ok(())
}
