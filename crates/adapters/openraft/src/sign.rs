//! Remembers facts about a member in the runtime directory, until the machine reboots.

use std::fmt::Display;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidemark_log::Disk;
use tidemark_log_member::Place;

/// An empty directory.
pub(crate) struct Sign {
    disk: Arc<dyn Disk>,
    pub path: PathBuf,
}

impl Sign {
    /// The member `id` has run in this directory.
    ///
    /// A and B commit entry 10. B's volume is emptied, and B starts as new under its old id. It would then
    /// help C to lead without that entry.
    pub fn has_run(place: &Place, id: impl Display) -> Self {
        let mut hasher = DefaultHasher::new();
        (place.name(), id.to_string()).hash(&mut hasher);
        Self::new(place.disk(), place.runtime_dir(), hasher.finish(), "member")
    }

    /// The log was opened while nothing vouched for it, and its [gate](crate::Gate) has not confirmed it since.
    ///
    /// It is named after the log, as the file that vouches is. Under another path, that would be found without this.
    pub fn unconfirmed(disk: Arc<dyn Disk>, runtime_dir: &Path, log_id: u64) -> Self {
        Self::new(disk, runtime_dir, log_id, "unconfirmed")
    }

    fn new(disk: Arc<dyn Disk>, runtime_dir: &Path, name: u64, kind: &str) -> Self {
        let path = runtime_dir.join(format!("tidemark-{name:016x}.{kind}"));
        Self { disk, path }
    }

    pub fn is_there(&self) -> bool {
        self.disk.stat(&self.path).is_ok()
    }

    pub fn leave(&self) -> tidemark_log::Result<()> {
        self.disk.create_dir_all(&self.path).map_err(|cause| tidemark_log::Error::Io {
            action: "create",
            path: self.path.clone(),
            cause: Arc::new(cause),
        })
    }

    /// A sign that stays only makes the next start more careful.
    pub fn remove(&self) {
        _ = self.disk.remove_dir(&self.path);
    }
}
