//! The errors that stop a member from starting or continuing.

use std::path::PathBuf;

use tidemark_log::{Copied, Index, Position};

use crate::Contradiction;

/// The result of most calls.
pub type Result<T> = std::result::Result<T, Error>;

/// An error of an adapter. After one from a running member, stop it and open it again.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
#[expect(missing_docs, reason = "each message explains its fields")]
pub enum Error {
    /// A member that has run before has no log. Under its old id it could vote twice in one term.
    #[error(
        "{dir} holds no log, so this member's votes are forgotten: remove it from the cluster, and \
         add a new member with a new id"
    )]
    Empty { dir: PathBuf },
    /// The directory looks like an old copy, which is as dangerous as an empty one.
    #[error(
        "{dir} may have forgotten votes ({sign}): set the log aside and rejoin with a new id or, {}",
        match sign {
            Copied::OtherFiles => "if it was moved on purpose while stopped, start it once as moved",
            _ => "if the latest copy of the directory still exists, start on that",
        }
    )]
    Copied { dir: PathBuf, sign: Copied },
    /// The log is another member's, and knows nothing of this one's votes and acknowledgements.
    #[error("{dir} holds the log of member {owner}, and this is member {id}: check the directory")]
    OtherMember { dir: PathBuf, owner: String, id: String },
    /// A new member's directory holds a log.
    #[error("{dir} holds a log already: restart that member, or choose an empty directory")]
    Exists { dir: PathBuf },
    /// A new member's id has run in this directory since the machine booted.
    #[error(
        "this member has run before, and its votes are forgotten: add it under a new id or, if the \
         whole cluster is new, remove {sign}"
    )]
    HasRun { sign: PathBuf },
    /// The log is intact, and holds something that this adapter did not write.
    #[error("cannot decode {what}: was this log written by another adapter, or with other types?")]
    Undecodable { what: String },
    /// The host's state machine is older than the start of the log, and no snapshot fills the gap.
    #[error(
        "the state machine ends at entry {applied}, but the log starts after entry {base}: restore \
         the state machine, or rejoin with a new id"
    )]
    StateBehindLog { applied: Index, base: Index },
    /// The log and the state machine disagree about an entry, and the log's later ones may be committed.
    #[error(
        "the state machine ends at {applied}, but the log has another term there and goes on to \
         {last}: if the log was salvaged, salvage the old one again with `--base {}:{}`, and \
         otherwise rejoin with a new id",
        applied.term.0,
        applied.index.0
    )]
    StateContradictsLog { applied: Position, last: Position },
    /// A member has accepted a loss, and so begun a new cluster. This member belongs to the old one.
    /// Every later start fails likewise, unless it accepts a loss.
    #[error(
        "this member's cluster has been replaced by one that accepted a loss: keep its log and \
         state, which may have entries that the new cluster lacks, and rejoin empty with a new id"
    )]
    Replaced,
    /// A leader lacks an entry that this member knows to be committed. The member has changed nothing.
    #[error(
        "{0}: other members have lost entries, so keep this one's log and state, and rejoin empty \
         with a new id"
    )]
    Diverged(Contradiction),
    /// Such a directory cannot tell a restart of the process from a disk that has gone back in time.
    #[error("the runtime directory {dir} is not on tmpfs or ramfs: use one under /run or /dev/shm")]
    RuntimeDirOnDisk { dir: PathBuf },
    /// A new cluster needs a term far beyond the old one's.
    #[error("there is no term for a new cluster: accepting a loss needs terms of 64 bits")]
    TermsExhausted,
    /// The log's own.
    #[error(transparent)]
    Log(#[from] tidemark_log::Error),
}
