//! A commit that is kept outside the members' disks. [`crate::safety::known_commit`] has the rules.

use tidemark_log::Index;

/// A cluster has committed the entry at this index, and may never lose it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KnownCommit {
    /// That cluster.
    pub cluster_id: u64,
    /// That index.
    pub index: Index,
    /// Who says so.
    pub source: CommitSource,
}

/// Where a commit is kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CommitSource {
    /// In the record that this node's machine keeps outside the data's volume.
    Machine,
    /// In the archive.
    Archive,
}

/// What a node has been told of such commits since it started or woke.
#[derive(Default)]
pub(crate) struct OutsideEvidence {
    pub commit: Option<KnownCommit>,
    /// Until when on the monotonic clock it waits for the archive's answer.
    pub look_ends_at: Option<u64>,
}
