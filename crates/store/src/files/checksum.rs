//! Reads a file in pieces, and checks it against the checksum that was taken when it was written.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crc_fast::{CrcAlgorithm, Digest};
use tidemark_disk::{AlignedBuf, Disk, File, OpenMode, RealDisk};

use crate::error::{At, StoreError};
use crate::files::durable::read_exact;

/// The most that is read or written in one call. An fsync of the log may have to wait for one piece.
pub const PIECE_BYTES: usize = 256 << 10;

/// Starts a CRC-32C that is computed piece by piece.
pub(crate) fn digest() -> Digest {
    Digest::new(CrcAlgorithm::Crc32Iscsi)
}

pub(crate) fn crc32c(bytes: &[u8]) -> u32 {
    crc_fast::checksum(CrcAlgorithm::Crc32Iscsi, bytes) as u32
}

/// A file of a database.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct FileInfo {
    /// Its name in the database's directory.
    pub name: String,
    /// Its length. A segment that is shared with the log may be longer. The rest does not count.
    pub size: u64,
    /// The CRC-32C of all of it.
    pub crc: u32,
}

impl FileInfo {
    /// Reads all of it in `directory`, and fails unless it matches its checksum.
    pub(crate) fn read_through(&self, directory: &Path) -> Result<(), StoreError> {
        let mut file = CheckedFile::open(Arc::new(RealDisk), directory, self)?;
        while file.next_piece()?.is_some() {}
        Ok(())
    }

    /// Compares what was read or received with what this file should be.
    pub(crate) fn verify(&self, path: &Path, size: u64, digest: &Digest) -> Result<(), StoreError> {
        let (crc, expected) = (digest.finalize() as u32, self.crc);
        if size != self.size {
            Err(StoreError::damaged(path, format!("{size} of {} bytes", self.size)))
        } else if crc != expected {
            Err(StoreError::damaged(path, format!("checksum {crc:08x}, not {expected:08x}")))
        } else {
            Ok(())
        }
    }
}

/// Reads a file from start to end.
///
/// Reads bypass the page cache where the file system allows it. That evicts nothing that is hot,
/// and it checks the disk rather than a good copy in memory.
pub struct CheckedFile {
    disk: Arc<dyn Disk>,
    file: Arc<dyn File>,
    path: PathBuf,
    info: FileInfo,
    offset: u64,
    /// The checksum of what has been read, unless only a part of the file is read.
    digest: Option<Digest>,
    buffer: AlignedBuf,
}

impl CheckedFile {
    pub(crate) fn open(
        disk: Arc<dyn Disk>,
        directory: &Path,
        info: &FileInfo,
    ) -> Result<Self, StoreError> {
        let path = directory.join(&info.name);
        let file = disk
            .open(&path, OpenMode::ReadDirect)
            .or_else(|_| disk.open(&path, OpenMode::Read))
            .at(&path)?;
        let buffer = AlignedBuf::zeroed(PIECE_BYTES);
        Ok(Self { disk, file, path, info: info.clone(), offset: 0, digest: Some(digest()), buffer })
    }

    /// Skips to `offset`. Only whoever gets the whole file can then check it.
    pub(crate) fn starting_at(self, offset: u64) -> Self {
        Self { offset: offset.min(self.info.size), digest: None, ..self }
    }

    /// The next piece, or `None` after the last. If the file fails its checksum, an error takes the
    /// place of the last piece.
    pub fn next_piece(&mut self) -> Result<Option<&[u8]>, StoreError> {
        let wanted = (self.info.size - self.offset).min(PIECE_BYTES as u64) as usize;
        if wanted == 0 {
            return Ok(None);
        }
        // A direct read must ask for whole blocks, so this asks for the whole buffer.
        let buffer = &mut self.buffer[..];
        let is_read = match self.file.read_at(self.offset, buffer) {
            Err(error) if error.kind() == ErrorKind::InvalidInput => false,
            read => read.map_err(|error| StoreError::unread(&self.path, &error))? >= wanted,
        };
        if !is_read {
            // A direct read cannot go on from an unaligned offset. Only an ordinary read can say
            // whether the file is short or the disk has failed.
            self.file = self.disk.open(&self.path, OpenMode::Read).at(&self.path)?;
            read_exact(&*self.file, self.offset, &mut buffer[..wanted])
                .map_err(|error| StoreError::unread(&self.path, &error))?;
        }
        self.offset += wanted as u64;
        if let Some(digest) = &mut self.digest {
            digest.update(&buffer[..wanted]);
            if self.offset == self.info.size {
                self.info.verify(&self.path, self.offset, digest)?;
            }
        }
        Ok(Some(&buffer[..wanted]))
    }

    pub(crate) fn info(&self) -> &FileInfo {
        &self.info
    }
}
