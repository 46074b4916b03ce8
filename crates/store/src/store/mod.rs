//! The public interface of the state. It knows which database is live, and can replace that.

mod answer;
mod apply;
mod backup;
mod compare;
mod fork;
mod open;
mod reconcile;
mod replace;
mod replay;
mod swept;
mod trim;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::{Mutex, RwLock};
use tidemark_kv::auth::Policy;
use tidemark_kv::{Membership, Opening, Progress, View};
use tidemark_log::{Index, Position};

pub use self::replay::Run;
use crate::blobs::{DamageReport, Peers};
use crate::database::job::DatabaseJob;
use crate::database::stats::StoreStats;
use crate::database::view::StoreView;
use crate::database::{Database, DatabaseFactory};
use crate::error::StoreError;
use crate::files::deleter::FileDeleter;
use crate::files::directory::StateDirectory;
use crate::repair::scrub::Scrub;
use crate::rows::block_cache::BlockCache;
use crate::rows::rocks::layout::Batch;
use crate::transfer::{Checkpoints, StateReceiver};

/// A node's state. One thread applies, installs and polls. Any thread may read.
///
/// Dropping it takes no snapshot. To the state, that is the same as a crash.
pub struct Store {
    // Fields are dropped in order. The jobs come first, so that they end before the database closes.
    blob_flusher: DatabaseJob,
    table_flusher: DatabaseJob,
    collector: DatabaseJob,
    compactor: DatabaseJob,
    counter: DatabaseJob,
    warmer: DatabaseJob,
    resident_keeper: DatabaseJob,
    rechecker: DatabaseJob,
    /// The newest view, which also owns the live database.
    view: RwLock<StoreView>,
    stats: Mutex<StoreStats>,
    swept: Mutex<swept::SweptEntries>,
    /// Whoever changes the state or replaces it holds this lock. The batch is reused by each write.
    writer: Mutex<Batch>,
    checkpoints: Checkpoints,
    receiver: StateReceiver,
    directory: StateDirectory,
    deleter: Arc<FileDeleter>,
    factory: DatabaseFactory,
    block_cache: BlockCache,
    /// The [source](Self::source) of the database that was here at the open, unless that was empty.
    found_at_open: Option<u64>,
    is_own_membership: std::sync::OnceLock<reconcile::MembershipTest>,
    /// Why a log that has every entry [is not trimmed](Self::keep_log_whole).
    keeps_log_whole: std::sync::OnceLock<String>,
    /// The file in `damaged/` that kept that database from opening, if the disk would not read it.
    unread_at_open: Option<PathBuf>,
    /// What can be read of that database, once a mend has looked at it.
    unopened: std::sync::OnceLock<Option<crate::transfer::Unopened>>,
}

impl Drop for Store {
    fn drop(&mut self) {
        self.database().close();
    }
}

/// Reading.
impl Store {
    /// The state as of the last [`Self::apply`]. This only clones a reference.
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

    /// The first entry of the latest term applied.
    pub fn opening(&self) -> Result<Option<Opening>, StoreError> {
        self.view().opening()
    }

    /// The revision of the last `Compact` applied, or zero. This never waits for the disk.
    pub fn compacted(&self) -> Index {
        self.view.read().database().retention.lock().compacted
    }

    /// The users and roles that have been applied. This never waits for the disk.
    pub fn policy(&self) -> Policy {
        self.view.read().policy().clone()
    }

    /// The last entry that would survive a crash, as of the last [`Self::poll`].
    pub fn snapshot_position(&self) -> Position {
        self.stats().snapshot
    }

    /// The measurements of the last [`Self::poll`]. This never waits for the disk.
    pub fn stats(&self) -> StoreStats {
        *self.stats.lock()
    }

    /// The means to resize the cache of blocks.
    pub fn block_cache(&self) -> BlockCache {
        self.block_cache.clone()
    }

    fn database(&self) -> Arc<Database> {
        self.view.read().database().clone()
    }
}

/// Repairing values.
impl Store {
    /// Lets the state fetch the values that it cannot read from `peers`.
    pub fn repair_from(&self, peers: Arc<dyn Peers>) {
        self.factory.context.peers.get_or_init(|| peers);
    }

    #[cfg(test)]
    pub(crate) fn receiver(&self) -> &StateReceiver {
        &self.receiver
    }

    #[cfg(test)]
    pub(crate) fn collect_garbage_now(&self) -> Result<(), StoreError> {
        self.database().collect_garbage()
    }

    /// Says how far the log is committed. Peers may then be given its values before they are applied.
    pub fn note_committed(&self, index: Index) {
        self.factory.context.committed.fetch_max(index.0, std::sync::atomic::Ordering::Release);
    }

    /// The known damage to the values. This never waits for the disk.
    pub fn damage(&self) -> DamageReport {
        let view = self.view.read();
        let mut report = view.database().blobs.damage_report();
        for revision in &mut report.revisions {
            *revision = view.renumbering().revision_of(*revision);
        }
        report
    }
}

/// Scrubbing, and free disk space.
impl Store {
    /// Checks the MANIFEST and the lists, and begins a pass over the other files.
    pub fn scrub(&self) -> Result<Scrub, StoreError> {
        self.database().rocks.request_recount();
        Scrub::of_all_files(&self.database())
    }

    /// Tells the store how much of the disk is free, and whether that is so little that the store
    /// must free all that it can. This never waits for the disk.
    pub fn set_free_space(&self, free_bytes: u64, is_short: bool) {
        self.factory.context.free_space.set(free_bytes, is_short);
    }

    /// Whether the last call of [`Self::set_free_space`] said that space is short.
    pub fn is_short_of_space(&self) -> bool {
        self.factory.context.free_space.is_short()
    }

    /// Whether this many bytes could be written, by the last call of [`Self::set_free_space`].
    pub fn has_space_for(&self, bytes: u64) -> bool {
        self.factory.context.free_space.fits(bytes)
    }

    /// Pauses compactions while they would not fit. Deletes idle or costly checkpoints. If space
    /// is short, also starts to free the space of deleted keys. Call it about once a second.
    pub fn manage_space(&self) -> Result<(), StoreError> {
        let database = self.database();
        let config = &self.factory.context.config;
        database
            .rocks
            .set_table_file_bytes(config.grown_table_file_bytes(self.stats().table_bytes));
        database.rocks.pause_compactions(!self.has_space_for(self.stats().compaction_space_bytes));
        self.checkpoints.expire(Instant::now(), self.factory.context.free_space.room_bytes())?;
        database.deletion_room.measure(&database.rocks, config)?;
        if !self.is_short_of_space() {
            return Ok(());
        }
        self.collector.request(&database);
        self.compactor.request(&database);
        self.deleter.link_tables(database.path(), database.table_names()?);
        Ok(())
    }
}
