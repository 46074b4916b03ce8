//! The parts of the node from which `Snapshot` is served.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use tidemark_store::StoreConfig;
use tokio::sync::Semaphore;

use crate::archiving::{ArchiveSources, Member};
use crate::config::Config;

/// What a node needs for its one snapshot at a time.
pub(crate) struct Snapshots {
    pub member: Arc<Member>,
    pub work: PathBuf,
    pub config: StoreConfig,
    pub turn: Arc<Semaphore>,
}

impl Snapshots {
    pub fn new(config: &Config, sources: ArchiveSources) -> Self {
        let own_backup = config.for_own_backup(&sources.scheduler);
        let (member, work) = (Arc::new(Member::new(config, sources)), config.snapshot_work_dir());
        // One that a crash has interrupted may hold tables which the state has replaced since.
        let _ = fs::remove_dir_all(&work);
        Self { member, work, config: own_backup, turn: Arc::new(Semaphore::new(1)) }
    }
}
