//! What the blobs need from the rest of the store.

use std::ops::ControlFlow;
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock, Weak};

use tidemark_disk::Disk;
use tidemark_log::{Index, Reader};

use super::peers::{Answered, Peers, ValueReply, ValueRequest, Waiter};
use crate::config::StoreConfig;
use crate::files::deleter::FileDeleter;
use crate::files::directory::StateDirectory;
use crate::files::space::FreeSpace;

/// What the blobs of all of a store's databases share.
pub(crate) struct BlobContext {
    pub config: StoreConfig,
    pub directory: StateDirectory,
    pub free_space: Arc<FreeSpace>,
    /// This is weak because the deleter owns replaced databases, which own this context.
    pub deleter: Weak<FileDeleter>,
    /// The log whose segments may serve as blob files. Until it is set, blobs are copied.
    pub log: OnceLock<Reader>,
    /// The log's entries up to this index are known to be committed.
    pub committed: AtomicU64,
    /// The members from which bad values are fetched. Until they are set, nobody answers.
    pub peers: OnceLock<Arc<dyn Peers>>,
}

impl BlobContext {
    /// The context for reading the database in `path`, which no store has open.
    pub fn of_stopped(disk: Arc<dyn Disk>, path: &Path) -> Self {
        Self {
            config: StoreConfig::default(),
            directory: StateDirectory::on(disk, path),
            free_space: Arc::default(),
            deleter: Weak::new(),
            log: OnceLock::new(),
            committed: 0.into(),
            peers: OnceLock::new(),
        }
    }

    pub fn disk(&self) -> &Arc<dyn Disk> {
        self.directory.disk()
    }

    /// Whether a fetch into this store makes a backup. A node's store has peers.
    pub fn is_of_backup(&self) -> bool {
        self.peers.get().is_none()
    }

    /// About how large the log's entries after `index` are, if it still has them all.
    pub fn log_bytes_after(&self, index: Index) -> Option<u64> {
        let log = self.log.get().filter(|log| log.term(index).is_some())?;
        let after = |index: Index| log.sealed_segment(Index(index.0.saturating_add(1)));
        let segments = std::iter::successors(after(index), |segment| after(segment.last()));
        Some(segments.map(|segment| segment.bytes()).sum())
    }

    /// See [`Peers::ask`].
    pub fn ask_peers(
        &self,
        request: &ValueRequest,
        waiter: Waiter,
        take: &mut dyn FnMut(ValueReply) -> ControlFlow<()>,
    ) -> Answered {
        self.peers.get().map_or(Answered::NotByAll, |peers| peers.ask(request, waiter, take))
    }
}
