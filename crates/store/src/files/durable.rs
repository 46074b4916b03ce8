//! File operations that are durable when they return. All of them go through the [`Disk`] seam.
//!
//! The functions that sync track their caller, so that a crash test can leave out one sync at a time.

use std::io;
use std::path::{Path, PathBuf};

use tidemark_disk::{Disk, File, OpenMode};

use crate::error::{At, StoreError};

/// Background work has no more than this on its way to the disk, so that an fsync of the log never waits behind much.
pub(crate) const WRITE_PIECE_BYTES: usize = 128 << 10;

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
    write_in_pieces(disk, path, bytes, usize::MAX)
}

/// The same, with one piece on its way to the disk at a time.
#[track_caller]
pub(crate) fn write_in_pieces(
    disk: &dyn Disk,
    path: &Path,
    mut bytes: &[u8],
    piece_bytes: usize,
) -> Result<(), StoreError> {
    let file = disk.open(path, OpenMode::Create).at(path)?;
    if file.stat().at(path)?.len > 0 {
        file.set_len(0).at(path)?;
    }
    let mut offset = 0;
    while bytes.len() > piece_bytes {
        let piece;
        (piece, bytes) = bytes.split_at(piece_bytes);
        file.write_at(offset, piece).at(path)?;
        file.start_writeback(offset);
        file.await_writeback().at(path)?;
        offset += piece_bytes as u64;
    }
    file.write_at(offset, bytes).at(path)?;
    file.sync_all().at(path)
}

/// Gives the durable file `from` the new name `to`, or copies it if it cannot be linked there.
/// The name is durable once its directory is synced.
pub(crate) fn link_or_copy(disk: &dyn Disk, from: &Path, to: &Path) -> Result<(), StoreError> {
    tidemark_disk::link_or_copy(disk, from, to).or_else(|(path, error)| Err(error).at(path))
}

/// Fills all of `buffer` from `offset`. It is an error if the file ends first.
pub(crate) fn read_exact(file: &dyn File, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
    if file.read_at(offset, buffer)? < buffer.len() {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    Ok(())
}

#[test]
fn a_file_that_is_written_in_pieces_replaces_a_longer_one_exactly() {
    let (disk, directory) = (tidemark_disk::RealDisk, tempfile::tempdir().unwrap());
    let path = directory.path().join("file");
    for len in [12_289, 12_288, 4097, 4096, 1, 0] {
        let bytes: Vec<_> = (0..len).map(|at: u32| (at % 251) as u8).collect();
        write_in_pieces(&disk, &path, &bytes, 4096).unwrap();
        assert_eq!(disk.read(&path).unwrap(), bytes);
    }
}
