//! File operations that are durable when they return. All of them go through the [`Disk`] seam.
//!
//! The functions that sync track their caller, so that a crash test can leave out one sync at a time.

use std::io;
use std::path::{Path, PathBuf};

use tidemark_disk::{Disk, File, OpenMode};

use crate::error::{At, StoreError};

/// The paths of everything in `directory`.
pub(crate) fn list(disk: &dyn Disk, directory: &Path) -> Result<Vec<PathBuf>, StoreError> {
    Ok(disk.list(directory).at(directory)?.into_iter().map(|name| directory.join(name)).collect())
}

/// Whether `path` names anything. An I/O error does not show that it is absent.
pub(crate) fn exists(disk: &dyn Disk, path: &Path) -> Result<bool, StoreError> {
    use io::ErrorKind::{NotADirectory, NotFound};
    match disk.stat(path) {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory) => Ok(false),
        found => found.map(|_| true).at(path),
    }
}

/// Makes the names in `directory` durable.
#[track_caller]
pub(crate) fn sync_dir(disk: &dyn Disk, directory: &Path) -> Result<(), StoreError> {
    disk.sync_dir(directory).at(directory)
}

/// Renames durably: after a power cut the new name is there, and the old one is not.
#[track_caller]
pub(crate) fn rename(disk: &dyn Disk, from: &Path, to: &Path) -> Result<(), StoreError> {
    disk.rename(from, to).at(from)?;
    let mut parents: Vec<_> = [to, from].into_iter().filter_map(Path::parent).collect();
    parents.dedup();
    for parent in parents {
        sync_dir(disk, parent)?;
    }
    Ok(())
}

/// Creates or overwrites a file, and syncs it. Its name is durable once its directory is synced.
#[track_caller]
pub(crate) fn write(disk: &dyn Disk, path: &Path, bytes: &[u8]) -> Result<(), StoreError> {
    let file = disk.open(path, OpenMode::Create).at(path)?;
    if file.stat().at(path)?.len > 0 {
        file.set_len(0).at(path)?;
    }
    file.write_at(0, bytes).at(path)?;
    file.sync_all().at(path)
}

/// Gives the durable file `from` the new name `to`, or copies it if that is on another file system.
/// The name is durable once its directory is synced.
pub(crate) fn link_or_copy(disk: &dyn Disk, from: &Path, to: &Path) -> Result<(), StoreError> {
    use io::ErrorKind::{CrossesDevices, PermissionDenied, TooManyLinks, Unsupported};
    match disk.hard_link(from, to) {
        Err(error)
            if matches!(
                error.kind(),
                CrossesDevices | PermissionDenied | TooManyLinks | Unsupported
            ) =>
        {
            write(disk, to, &disk.read(from).at(from)?)
        }
        linked => linked.at(from),
    }
}

/// Fills all of `buffer` from `offset`. It is an error if the file ends first.
pub(crate) fn read_exact(file: &dyn File, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
    if file.read_at(offset, buffer)? < buffer.len() {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    Ok(())
}
