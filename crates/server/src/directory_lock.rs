//! Gives one process at a time a directory that it writes: a data directory, or a backup in the making.
//!
//! The log and the state have locks of their own, but only while they are open. A command opens and closes
//! them several times, and renames what it has checked. So it holds this lock from its first look to its end.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use tidemark_log::Error;

/// A lock on the directory itself, so there is no file to leave behind. It ends with its process.
#[derive(Debug)]
#[must_use = "the lock ends when this is dropped"]
pub struct DirectoryLock(File);

impl DirectoryLock {
    /// Creates `dir` if it is missing, and locks it. It fails at once if another process has it.
    pub fn take(dir: &Path) -> Result<Self, Error> {
        let failed = |action, cause: io::Error| Error::Io {
            action,
            path: dir.to_owned(),
            cause: Arc::new(cause),
        };
        fs::create_dir_all(dir).map_err(|cause| failed("create", cause))?;
        let lock = Self(File::open(dir).map_err(|cause| failed("open", cause))?);
        match lock.0.try_lock() {
            Ok(()) if lock.is_at(dir) => Ok(lock),
            Ok(()) | Err(TryLockError::WouldBlock) => Err(Error::Locked { dir: dir.to_owned() }),
            Err(TryLockError::Error(cause)) => Err(failed("lock", cause)),
        }
    }

    /// The last holder may have deleted the directory after we opened it. Our lock would then guard nothing.
    fn is_at(&self, dir: &Path) -> bool {
        let id = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
        matches!((self.0.metadata().map(id), fs::metadata(dir).map(id)), (Ok(a), Ok(b)) if a == b)
    }
}

impl Drop for DirectoryLock {
    fn drop(&mut self) {
        // Closing is not enough: a child between fork and exec shares the descriptor.
        let _ = self.0.unlock();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_directory_has_one_holder_at_a_time() {
        let root = tempfile::tempdir().unwrap();
        let dir = root.path().join("new/dir");
        let first = DirectoryLock::take(&dir).unwrap();
        assert!(matches!(DirectoryLock::take(&dir), Err(Error::Locked { .. })));
        drop(first);
        assert!(DirectoryLock::take(&dir).is_ok());
    }

    #[test]
    fn a_deleted_directory_is_told_from_a_new_one_of_its_name() {
        let root = tempfile::tempdir().unwrap();
        let dir = root.path().join("dir");
        let lock = DirectoryLock::take(&dir).unwrap();
        fs::remove_dir(&dir).unwrap();
        fs::create_dir(&dir).unwrap();
        assert!(!lock.is_at(&dir));
    }
}
