//! What can go wrong, where, and what to do about it.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use crate::{Index, Position, Term};

/// The result of most calls.
pub type Result<T> = std::result::Result<T, Error>;

/// An error of the log. An operation that is refused changes nothing.
#[derive(Clone, Debug, thiserror::Error)]
#[non_exhaustive]
#[expect(missing_docs, reason = "each message explains its fields")]
pub enum Error {
    /// A setting is out of range.
    #[error("bad log settings: {0}")]
    Config(&'static str),
    /// Another process has the log open.
    #[error("{dir} is in use by another process: stop that one, or choose another directory")]
    Locked { dir: PathBuf },
    /// The directory holds files, and none is a log's.
    #[error("{dir} holds {name} and is not a Tidemark log: choose an empty directory")]
    Foreign { dir: PathBuf, name: String },
    /// A later version wrote this log.
    #[error("{path} has format {version}, which is newer than this program: upgrade it")]
    Newer { path: PathBuf, version: u32 },
    /// Neither copy of the term and vote is readable. See
    /// [`Log::set_aside`](crate::Log::set_aside).
    #[error(
        "both copies of the term and vote in {dir} are missing or damaged: set the log aside and \
         rejoin as a new member"
    )]
    MetaLost { dir: PathBuf },

    /// An appended entry does not follow the one before it.
    #[error(
        "entry {index} cannot follow entry {last}: append in order, and truncate before replacing"
    )]
    Gap { index: Index, last: Index },
    /// An appended entry has a lower term than the one before it.
    #[error("{entry} cannot follow {last}: terms never fall")]
    TermFell { entry: Position, last: Position },
    /// A meta record has a lower term than the one before it.
    #[error(
        "term {new_term} cannot replace term {term}: a node must not forget a term, so start from the saved record"
    )]
    TermForgotten { term: Term, new_term: Term },
    /// A meta record changes or withdraws the vote of the one before it, in the same term.
    #[error(
        "the vote for {vote} in term {term} cannot change: a node must not forget a vote, so start from the saved record"
    )]
    VoteForgotten { term: Term, vote: u64 },
    /// A payload does not fit a segment.
    #[error("entry {index} has {bytes} bytes and the limit is {bytes_max}: use larger segments")]
    TooLarge { index: Index, bytes: usize, bytes_max: usize },
    /// The host's part of the meta record is too large.
    #[error("the host's record has {bytes} bytes and the limit is {bytes_max}")]
    MetaTooLarge { bytes: usize, bytes_max: usize },
    /// A reset to an index above [`Index::BASE_MAX`].
    #[error("{base} is too high to be the base of a log")]
    BaseTooHigh { base: Position },
    /// One of the groups that share a log is in no state for this call.
    #[error("group {id} {problem}")]
    Group { id: u64, problem: &'static str },
    /// The queue is full.
    #[error("{queued_bytes} bytes are waiting for the disk: append again when it has caught up")]
    Busy { queued_bytes: u64 },

    /// A read or cut below the first entry.
    #[error("entry {index} has been removed: the log starts after {base}")]
    PrefixTruncated { index: Index, base: Position },
    /// A read or cut beyond the last entry.
    #[error("entry {index} is not in the log, which ends at {last}")]
    NotThere { index: Index, last: Index },
    /// These entries fail their checksums, or their segment is missing or cannot be read. The rest of the log is unharmed.
    #[error(
        "entries {from} to {through} are unreadable ({path}, offset {offset}: {cause}): get past \
         them with a snapshot, and truncate the prefix beyond their segment"
    )]
    Damaged { from: Index, through: Index, path: PathBuf, offset: u64, cause: String },

    /// The disk is full. An open log stops once an entry has waited for
    /// [`Config::full_disk_wait`](crate::Config::full_disk_wait). It can be opened and truncated
    /// again.
    #[error("the disk is full at {path}: make room, then restart")]
    Full { path: PathBuf },
    /// The file system failed. An open log stops, unless it was only reading.
    #[error("cannot {action} {path}: {cause}; check that path and its disk, then restart")]
    Io { action: &'static str, path: PathBuf, cause: Arc<io::Error> },
    /// The process, its machine or its disk stood still for longer than [the host allows](crate::Handle::hold_lease).
    #[error(
        "this process or its disk was paused for {paused:.0?}, and its lease is {lease:.0?}: a copy may have run \
         meanwhile, so restart it"
    )]
    LeaseLapsed { paused: Duration, lease: Duration },
    /// One of the log's threads, or the host's callback on it, panicked. The log stops.
    #[error("the log's {thread} thread panicked: restart, and report this")]
    Panicked { thread: &'static str },
    /// The [`Log`](crate::Log) behind a handle has been closed or dropped.
    #[error("the log has been closed")]
    Closed,
    /// A callback on one of the log's threads tried to wait for that log.
    #[error("a callback of the log cannot wait for the log: hand the work to another thread")]
    WouldDeadlock,
    /// The log failed earlier, and takes nothing more.
    #[error("the log has stopped: {0}")]
    Stopped(Box<Error>),
}

impl Error {
    /// Whether the cause is a full disk, or a lack of file descriptors. These pass, and say nothing
    /// about the health of the log, so a read that failed in this way can be repeated later.
    pub fn is_shortage(&self) -> bool {
        match self {
            Self::Full { .. } => true,
            Self::Io { cause, .. } => matches!(cause.raw_os_error(), Some(ENFILE | EMFILE)),
            _ => false,
        }
    }

    /// Whether a read failed because the system did not give the bytes, and not because they are wrong
    /// or gone. A later read may then succeed.
    pub fn is_read_error(&self) -> bool {
        match self {
            Self::Damaged { cause, .. } => {
                cause.contains("(os error ")
                    && *cause != io::Error::from_raw_os_error(ENOENT).to_string()
            }
            _ => matches!(self, Self::Io { .. }),
        }
    }
}

/// The system, or the process, has too many open files. The numbers are the same on every Unix.
const ENFILE: i32 = 23;
const EMFILE: i32 = 24;
/// There is no such file.
const ENOENT: i32 = 2;

/// Turns a shortage into `None`, for work that can be left undone or done later.
pub(crate) fn unless_shortage<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(error) if error.is_shortage() => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// Adds to an I/O error what was being done, and to which file.
pub(crate) trait Context<T> {
    fn context(self, action: &'static str, path: &Path) -> Result<T>;
}

impl<T> Context<T> for io::Result<T> {
    fn context(self, action: &'static str, path: &Path) -> Result<T> {
        self.map_err(|cause| match cause.kind() {
            // A failed fsync may have dropped pages, so it must not pass for a shortage.
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded if action != "sync" => {
                Error::Full { path: path.to_owned() }
            }
            _ => Error::Io { action, path: path.to_owned(), cause: Arc::new(cause) },
        })
    }
}
