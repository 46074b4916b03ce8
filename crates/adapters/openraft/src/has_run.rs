//! Remembers in the runtime directory that a member has run in a directory, until the machine reboots.
//!
//! A and B commit entry 10. B's volume is emptied, and B starts as new under its old id. It would then
//! help C to lead without that entry.

use std::fmt::Display;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::PathBuf;

use tidemark_log::{Config, Disk};

use crate::{Error, Result};

/// An empty directory, whose name is a hash of the log's path and the member's id.
pub(crate) struct HasRun(PathBuf);

impl HasRun {
    pub fn new(config: &Config, id: impl Display) -> Self {
        let mut hasher = DefaultHasher::new();
        (&config.dir, id.to_string()).hash(&mut hasher);
        Self(config.runtime_dir.join(format!("tidemark-{:016x}.member", hasher.finish())))
    }

    pub fn refuse_as_new(&self, disk: &dyn Disk) -> Result<()> {
        disk.stat(&self.0).map_or(Ok(()), |_| Err(Error::HasRun { sign: self.0.clone() }))
    }

    /// A member that cannot leave this sign is no worse off than after a reboot, so it starts anyway.
    pub fn note(&self, disk: &dyn Disk) {
        _ = disk.create_dir(&self.0);
    }
}
