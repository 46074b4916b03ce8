//! Remembers in the runtime directory that a member has run in a directory, until the machine reboots.
//!
//! A and B commit entry 10. B's volume is emptied, and B starts as new under its old id. It would then
//! help C to lead without that entry.

use std::fmt::Display;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::PathBuf;
use std::sync::Arc;

use tidemark_log::{Config, Disk};

use crate::{Error, Result};

/// An empty directory, whose name is a hash of the log's path and the member's id.
pub(crate) struct HasRun {
    disk: Arc<dyn Disk>,
    path: PathBuf,
}

impl HasRun {
    pub fn new(disk: Arc<dyn Disk>, config: &Config, id: impl Display) -> Self {
        let mut hasher = DefaultHasher::new();
        (&config.dir, id.to_string()).hash(&mut hasher);
        let path = config.runtime_dir.join(format!("tidemark-{:016x}.member", hasher.finish()));
        Self { disk, path }
    }

    pub fn refuse_as_new(&self) -> Result<()> {
        self.disk
            .stat(&self.path)
            .map_or(Ok(()), |_| Err(Error::HasRun { sign: self.path.clone() }))
    }

    /// A member that cannot leave this sign is no worse off than after a reboot, so it starts anyway.
    pub fn note(&self) {
        _ = self.disk.create_dir(&self.path);
    }
}
