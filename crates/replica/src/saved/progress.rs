//! The positions that describe how far along a node is.

use serde::{Deserialize, Serialize};
use tidemark_log::{Index, Term};

/// Where a node stands. Each index is the last one for which its description holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    /// The latest term that is durable on this disk.
    pub durable_term: Term,
    /// The entry has been removed from the front of the log.
    pub trimmed: Index,
    /// The entry has been submitted to the log.
    pub last: Index,
    /// The term of that entry.
    pub last_term: Term,
    /// The entry is in the log's files, and survives a crash of the process.
    pub written: Index,
    /// The entry survives a power loss, and the node would notice if it were damaged.
    pub durable: Index,
    /// The entry is known to be committed.
    pub committed: Index,
    /// The state has applied the entry.
    pub applied: Index,
    /// The state's last snapshot includes the entry.
    pub snapshot: Index,
    /// The entry is committed and durable on a majority of the voters.
    pub tidemark: Index,
}

/// What became of an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CommitStatus {
    /// It is committed.
    Committed,
    /// It can never commit.
    Overwritten,
    /// It is not decided yet, or this node's log no longer reaches back far enough to tell.
    Unknown,
}

/// How far along a disk is, in quantities that are durable and never fall. Members remember this
/// of each other, so that a disk which has been rolled back can be recognised.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DurableProgress {
    /// The random id of the process that said so.
    #[serde(rename = "boot")]
    pub process: u64,
    /// The ticks for which that process had run.
    #[serde(default)]
    pub tick: u64,
    /// How often the disk has been opened.
    pub opens: u64,
    /// The durable term, and whether the disk has a durable vote in it.
    pub ballot: (Term, bool),
    /// The highest index that is both committed and durable on the disk.
    #[serde(rename = "settled")]
    pub durable_commit: Index,
}

impl DurableProgress {
    /// Whether the disk is at least as far along here as in `other`, in every respect.
    pub fn covers(&self, other: &Self) -> bool {
        self.opens >= other.opens
            && self.ballot >= other.ballot
            && self.durable_commit >= other.durable_commit
    }
}
