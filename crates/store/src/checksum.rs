//! One file of a database, read in pieces and checked against the checksum that it was born with.

use std::fs::{File, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use crc_fast::{CrcAlgorithm, Digest};
use rustix::fs::OFlags;

use crate::StoreError;
use crate::error::At;

/// The most that is read or written in one go. The log's flush may have to wait behind one piece.
pub const PIECE_BYTES: usize = 256 << 10;

/// What direct reads need, of the buffer and of the offset.
const ALIGNMENT: usize = 4096;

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
    /// Its length. A file that was lent by the log may go on, with bytes that do not count.
    pub size: u64,
    /// The CRC-32C of all of it.
    pub crc: u32,
}

impl FileInfo {
    /// Whether `name` is one that a checkpoint holds. No such name leads out of its directory.
    pub(crate) fn is_valid_name(name: &str) -> bool {
        let number = (name.strip_suffix(".sst"))
            .or(name.strip_suffix(".values"))
            .or(name.strip_suffix(".slots"))
            .or(name.strip_prefix("MANIFEST-"));
        let is_number = |digits: &str| {
            (1..=20).contains(&digits.len()) && digits.bytes().all(|byte| byte.is_ascii_digit())
        };
        name == "CURRENT" || name == crate::blobs::LIST_FILE || number.is_some_and(is_number)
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
/// Reads go past the page cache where the file system allows it. That evicts nothing that is hot,
/// and it checks the disk rather than a good copy in memory.
pub struct CheckedFile {
    file: File,
    path: PathBuf,
    info: FileInfo,
    offset: u64,
    digest: Digest,
    buffer: Vec<u8>,
}

impl CheckedFile {
    pub(crate) fn open(directory: &Path, info: &FileInfo) -> Result<Self, StoreError> {
        let path = directory.join(&info.name);
        let direct = OFlags::DIRECT.bits().cast_signed();
        let file = OpenOptions::new().read(true).custom_flags(direct).open(&path);
        let file = file.or_else(|_| File::open(&path)).at(&path)?;
        let buffer = vec![0; PIECE_BYTES + ALIGNMENT];
        Ok(Self { file, path, info: info.clone(), offset: 0, digest: digest(), buffer })
    }

    /// The next piece, or `None` after the last. If the file is rotten, the last piece is an error.
    pub fn next_piece(&mut self) -> Result<Option<&[u8]>, StoreError> {
        let wanted = (self.info.size - self.offset).min(PIECE_BYTES as u64) as usize;
        if wanted == 0 {
            return Ok(None);
        }
        let start = self.buffer.as_ptr().align_offset(ALIGNMENT);
        let buffer = &mut self.buffer[start..start + PIECE_BYTES];
        match fill(&self.file, buffer, self.offset, wanted) {
            // A short read leaves the offset unaligned. Only an ordinary read can say why.
            Err(error) if error.kind() == ErrorKind::InvalidInput => {
                self.file = File::open(&self.path).at(&self.path)?;
                fill(&self.file, buffer, self.offset, wanted).at(&self.path)?;
            }
            filled => filled.at(&self.path)?,
        }
        self.digest.update(&buffer[..wanted]);
        self.offset += wanted as u64;
        if self.offset == self.info.size {
            self.info.verify(&self.path, self.offset, &self.digest)?;
        }
        Ok(Some(&buffer[..wanted]))
    }

    pub(crate) fn info(&self) -> &FileInfo {
        &self.info
    }
}

/// Reads at least `wanted` bytes, always asking for the whole aligned buffer.
fn fill(file: &File, buffer: &mut [u8], offset: u64, wanted: usize) -> io::Result<()> {
    let mut filled = 0;
    while filled < wanted {
        match file.read_at(&mut buffer[filled..], offset + filled as u64) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Ok(read) => filled += read,
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}
