//! What the blobs need from the rest of the store.

use std::ops::ControlFlow;
use std::sync::{Arc, OnceLock, Weak};

use tidemark_disk::Disk;
use tidemark_log::Reader;

use super::peers::{Answered, Peers, ValueReply, ValueRequest, Waiter};
use crate::config::StoreConfig;
use crate::deleter::FileDeleter;
use crate::directory::StateDirectory;
use crate::space::FreeSpace;

/// What the blobs of all of a store's databases share.
pub(crate) struct BlobContext {
    pub config: StoreConfig,
    pub directory: StateDirectory,
    pub free_space: Arc<FreeSpace>,
    /// This is weak because the deleter owns replaced databases, which own this context.
    pub deleter: Weak<FileDeleter>,
    /// The log whose segments may serve as blob files. Until it is set, blobs are copied.
    pub log: OnceLock<Reader>,
    /// The members from which bad values are fetched. Until they are set, nobody answers.
    pub peers: OnceLock<Arc<dyn Peers>>,
}

impl BlobContext {
    pub fn disk(&self) -> &Arc<dyn Disk> {
        self.directory.disk()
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
