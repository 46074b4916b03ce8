//! The ways in which the state can fail, grouped by what has to be done about them.

use std::fmt::Display;
use std::io;
use std::path::{Path, PathBuf};

use rust_rocksdb::ErrorKind;
use rustix::io::Errno;
use tidemark_disk::{Disk, OpenMode, RealDisk};
use tidemark_formats::UnknownFormat;
use tidemark_kv::UnreadableEffects;

/// A failure of the state on disk.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message describes its fields")]
pub enum StoreError {
    /// The bytes are wrong or gone. The disk may be fine: discard or replace the state.
    #[error(
        "the state in {path} is damaged ({detail}); it has to be rebuilt from the log or a peer"
    )]
    Damaged { path: PathBuf, detail: String },
    /// The disk answers, but does not give the bytes of this file. That counts as damage, but may pass.
    #[error(
        "the state is damaged, or its disk has a passing fault: {path} cannot be read ({detail}); \
         it is read again, or rebuilt from the log or a peer"
    )]
    Unreadable { path: PathBuf, detail: String },
    /// A blob file is damaged, and what it lacks has not been fetched yet. The rest of the state is sound.
    #[error("{path} is damaged, and has not been repaired yet")]
    Unrepaired { path: PathBuf },
    /// Every member lacks an intact copy of one value. The rest of the state is sound.
    #[error("no member has an intact copy of a value of revision {revision}")]
    ValueLost { revision: u64 },
    /// A fetch or a replay cannot go on with its donor, its objects or its entries. What has arrived is kept for the next try.
    #[error("{detail}")]
    Donor { detail: String },
    /// The rest of a fetch would fill the disk. What has arrived is kept for the next try.
    #[error("this disk has no room for the {bytes} bytes still to come: make room")]
    NoRoom { bytes: u64 },
    /// The disk is full. The last snapshot is intact.
    #[error("there is no space for the state in {path} ({detail}); free some space")]
    Full { path: PathBuf, detail: String },
    /// The disk or the system refused. Discarding the state would not help.
    #[error("the state in {path} cannot be read or written ({detail}); check the disk and restart")]
    Io { path: PathBuf, detail: String },
    /// The system refused a thread. Nothing is wrong with the state.
    #[error("{detail}")]
    NoThread { detail: String },
    /// Another process has the state open, or another transfer is filling it.
    #[error("the state in {path} is in use by something else; stop that first")]
    Busy { path: PathBuf },
    /// The files are intact, in a version that this build cannot read.
    #[error(transparent)]
    Format(#[from] UnknownFormat),
    /// A committed entry has a kind or an encoding that this build does not know.
    #[error(transparent)]
    Effects(#[from] UnreadableEffects),
}

impl StoreError {
    /// Whether the state is corrupt, incomplete or unreadable, so that a fresh copy of it would help.
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Damaged { .. } | Self::Unreadable { .. })
    }

    /// Whether the cause is a lack of disk space or of file descriptors, either of which may pass.
    pub fn is_shortage(&self) -> bool {
        match self {
            Self::Full { .. } => true,
            Self::Io { detail, .. } => detail.contains("Too many open files"),
            _ => false,
        }
    }

    /// What is wrong, without the advice for a running node.
    pub fn cause(&self) -> String {
        match self {
            Self::Damaged { path, detail }
            | Self::Unreadable { path, detail }
            | Self::Io { path, detail } => {
                format!("{} is damaged ({detail})", path.display())
            }
            _ => self.to_string(),
        }
    }

    /// Gives the error back as `Ok` if it may be the fault of the file that was read, so that reading
    /// around it is worth a try. Only a rescue may guess so, since it deletes nothing.
    pub(crate) fn into_fault(self) -> Result<Self, Self> {
        let may_be = self.is_damage() || (matches!(self, Self::Io { .. }) && !self.is_shortage());
        if may_be { Ok(self) } else { Err(self) }
    }

    /// If this is about a file that the disk would not read, the file of that name in `directory`.
    pub(crate) fn unread_file_in(&self, directory: &Path) -> Option<PathBuf> {
        let Self::Unreadable { path, .. } = self else { return None };
        Some(directory.join(path.file_name()?))
    }

    pub(crate) fn damaged(path: &Path, detail: impl Display) -> Self {
        Self::Damaged { path: path.to_owned(), detail: detail.to_string() }
    }

    pub(crate) fn donor(detail: impl Display) -> Self {
        Self::Donor { detail: detail.to_string() }
    }

    /// The error of a read of a database's file.
    pub(crate) fn unread(path: &Path, error: &io::Error) -> Self {
        if is_unreadable(error) && path.parent().is_some_and(disk_answers) {
            return Self::Unreadable { path: path.to_owned(), detail: error.to_string() };
        }
        Self::io(path, error)
    }

    pub(crate) fn io(path: &Path, error: &io::Error) -> Self {
        use io::ErrorKind::{NotADirectory, NotFound, QuotaExceeded, StorageFull, UnexpectedEof};
        let (path, detail) = (path.to_owned(), error.to_string());
        match error.kind() {
            _ if matches!(error.get_ref(), Some(inner) if inner.is::<ObjectFailure>()) => {
                Self::Donor { detail }
            }
            NotFound | NotADirectory | UnexpectedEof => Self::Damaged { path, detail },
            StorageFull | QuotaExceeded => Self::Full { path, detail },
            _ if tidemark_task::is_refusal(error) => Self::NoThread { detail },
            _ => Self::Io { path, detail },
        }
    }

    /// RocksDB's C interface reports no error numbers, so this has to match on the message.
    pub(crate) fn rocks(path: &Path, error: &rust_rocksdb::Error) -> Self {
        Self::of_rocks(path.to_owned(), &error.kind(), error.to_string())
    }

    fn of_rocks(path: PathBuf, kind: &ErrorKind, detail: String) -> Self {
        let says = |text| detail.contains(text);
        match kind {
            // RocksDB says so whenever it fails to open `CURRENT` or the MANIFEST, which we have just read.
            _ if says("Direct I/O is not supported") || says("incompatible with filesystem") => {
                Self::Io { path, detail }
            }
            // It reads its `OPTIONS` file back after writing it.
            _ if says("Unable to persist Options") && says("Input/output error") => {
                Self::Io { path, detail }
            }
            // The table is sound, so it must not be mended or given up.
            _ if says("per key-value checksum") => {
                Self::Io { path, detail: "a cached row is corrupt in memory".to_owned() }
            }
            // Our options never change, so a complaint about a format also means corruption.
            ErrorKind::Corruption
            | ErrorKind::NotFound
            | ErrorKind::InvalidArgument
            | ErrorKind::NotSupported => Self::Damaged { path, detail },
            _ if says("No such file or directory") => Self::Damaged { path, detail },
            _ if says("Input/output error")
                && (says("While pread") || says("While reading"))
                && disk_answers(&path) =>
            {
                let before = detail.split(": Input/output error").next().unwrap_or_default();
                Self::Unreadable {
                    path: path.join(before.rsplit('/').next().unwrap_or(before)),
                    detail,
                }
            }
            _ if says("No space left") || says("quota exceeded") => Self::Full { path, detail },
            _ if says("lock hold by") || (says("While lock file") && says("unavailable")) => {
                Self::Busy { path }
            }
            _ => Self::Io { path, detail },
        }
    }
}

/// An object could not be read or stored. That says nothing of this machine's disk.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct ObjectFailure(pub String);

impl From<ObjectFailure> for io::Error {
    fn from(failure: ObjectFailure) -> Self {
        Self::other(failure)
    }
}

/// Whether the disk of the database in `directory` can still read, so that a failed read was of a bad sector.
///
/// The storage that all five nodes share gives `EIO` for a minute. If each took its tables for corrupt,
/// none would have a state to give, although all are intact. A node whose disk fails stops instead.
pub(crate) fn disk_answers(directory: &Path) -> bool {
    // One of these may be the file with the bad sector.
    ["CURRENT", "IDENTITY"].iter().any(|name| read_from_disk(&directory.join(name)).is_ok())
}

/// Reads all of a file, and not from the page cache.
pub(crate) fn read_from_disk(path: &Path) -> io::Result<()> {
    let (file, mut buffer) = (RealDisk.open(path, OpenMode::Read)?, vec![0; 256 << 10]);
    file.evict()?;
    let mut offset = 0;
    while let len @ 1.. = file.read_at(offset, &mut buffer)? {
        offset += len as u64;
    }
    Ok(())
}

/// Whether the disk or the file system did not give a file's bytes. They may be intact all the same.
pub(crate) fn is_unreadable(error: &io::Error) -> bool {
    // File systems report a failed checksum of their own as `EBADMSG` or `EUCLEAN`.
    const EUCLEAN: i32 = 117;
    let codes = [Errno::IO.raw_os_error(), Errno::BADMSG.raw_os_error(), EUCLEAN];
    error.raw_os_error().is_some_and(|code| codes.contains(&code))
}

/// Whether a read failed because of that file: it is missing, short or [unreadable](is_unreadable).
pub(crate) fn is_bad_data(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof)
        || is_unreadable(error)
}

/// Gives `None` if the file is missing, short or unreadable. Any other failure, such as a lack of
/// descriptors, says nothing about the file.
pub(crate) fn unless_bad<T>(outcome: io::Result<T>, path: &Path) -> Result<Option<T>, StoreError> {
    match outcome {
        Ok(value) => Ok(Some(value)),
        Err(error) if is_bad_data(&error) => Ok(None),
        Err(error) => Err(StoreError::io(path, &error)),
    }
}

/// Tries a read again if it fails. A rescue gives up what it cannot read, which one passing error must not cause.
pub(crate) fn twice<T, E>(mut read: impl FnMut() -> Result<T, E>) -> Result<T, E> {
    read().or_else(|_| read())
}

/// Turns an error of the system or of RocksDB into a [`StoreError`] that names a path.
pub(crate) trait At<T> {
    fn at(self, path: &Path) -> Result<T, StoreError>;
}

impl<T> At<T> for io::Result<T> {
    fn at(self, path: &Path) -> Result<T, StoreError> {
        self.map_err(|error| StoreError::io(path, &error))
    }
}

impl<T> At<T> for Result<T, rust_rocksdb::Error> {
    fn at(self, path: &Path) -> Result<T, StoreError> {
        self.map_err(|error| StoreError::rocks(path, &error))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failed_open_that_rocksdb_blames_on_its_options_is_no_damage() {
        for said in [
            "Direct I/O is not supported by the specified DB.",
            "Found options incompatible with filesystem: IO error: Too many open files",
            "Unable to persist Options file: While reading file sequentially: OPTIONS-9.dbtmp: Input/output error",
        ] {
            let detail = format!("Invalid argument: {said}");
            assert!(
                !StoreError::of_rocks("db".into(), &ErrorKind::InvalidArgument, detail).is_damage()
            );
        }
    }
}
