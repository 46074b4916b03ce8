//! A file that holds disk space for the day when something else takes all the rest.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::Errno;

/// A ballast of this size or less is released whole.
const PIECE_BYTES_MIN: u64 = 1 << 20;

/// `DIR/ballast`. It has no contents, and may be deleted at any time.
pub(crate) struct Ballast {
    path: PathBuf,
    /// Whether the file system can allocate space without writing it. If not, there is no ballast.
    is_supported: bool,
}

impl Ballast {
    pub fn in_dir(data_dir: &Path) -> Self {
        Self { path: data_dir.join("ballast"), is_supported: true }
    }

    /// The space that it holds. A sparse copy of the file holds less than its length.
    pub fn bytes(&self) -> u64 {
        fs::metadata(&self.path).map_or(0, |file| file.len().min(file.blocks() * 512))
    }

    /// Returns how many bytes it is short of `wanted_bytes`.
    pub fn missing_bytes(&self, wanted_bytes: u64) -> u64 {
        if self.is_supported { wanted_bytes.saturating_sub(self.bytes()) } else { 0 }
    }

    /// Grows it to `wanted_bytes`, if the disk allows.
    pub fn fill(&mut self, wanted_bytes: u64) {
        let Ok(file) = self.open() else { return };
        if fallocate(&file, FallocateFlags::empty(), 0, wanted_bytes) == Err(Errno::OPNOTSUPP) {
            tracing::warn!("this file system cannot preallocate, so the node keeps no ballast");
            self.is_supported = false;
            let _ = fs::remove_file(&self.path);
        }
    }

    /// Gives half of it to the file system, and says whether there was any to give.
    pub fn release_half(&self) -> bool {
        self.release((self.bytes() / 2).max(PIECE_BYTES_MIN))
    }

    /// Gives this much of it to the file system, and says whether there was any to give.
    pub fn release(&self, released_bytes: u64) -> bool {
        let bytes = self.bytes();
        let mut kept_bytes = bytes.saturating_sub(released_bytes) / 4096 * 4096;
        let released = bytes > 0
            && match self.open().and_then(|file| file.set_len(kept_bytes)) {
                // At its quota, Btrfs shortens no file, but still deletes one.
                Err(error) if error.kind() == std::io::ErrorKind::QuotaExceeded => {
                    kept_bytes = 0;
                    fs::remove_file(&self.path).is_ok()
                }
                shortened => shortened.is_ok(),
            };
        if released {
            tracing::warn!(kept_bytes, "the disk is full; released part of the ballast");
        }
        released
    }

    fn open(&self) -> std::io::Result<File> {
        File::options().write(true).create(true).truncate(false).open(&self.path)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_released_by_halves_and_can_be_filled_again() {
        let dir = tempfile::tempdir().unwrap();
        let mut ballast = Ballast::in_dir(dir.path());
        assert!(!ballast.release_half());
        ballast.fill(4 << 20);
        for left in [2 << 20, 1 << 20, 0] {
            assert!(ballast.release_half());
            assert_eq!(ballast.bytes(), left);
        }
        assert_eq!(ballast.missing_bytes(4 << 20), 4 << 20);
        ballast.fill(4 << 20);
        assert_eq!(ballast.missing_bytes(4 << 20), 0);
    }
}
