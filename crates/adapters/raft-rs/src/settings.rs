//! What a host tells a node about Raft and about its state machine.

use raft::eraftpb::{ConfState, SnapshotMetadata};

/// The settings of a [`Node`](crate::Node).
///
/// The defaults suit a state machine that lives in memory, and applies entries as soon as they are
/// polled. A pair of a `&raft::Config` and a `ConfState` converts to these defaults.
#[derive(Clone)]
#[must_use]
pub struct Settings {
    pub(crate) raft: raft::Config,
    pub(crate) founders: ConfState,
    pub(crate) persisted_state: Option<SnapshotMetadata>,
    pub(crate) applies_later: bool,
    pub(crate) is_disk_vouched_for: bool,
    pub(crate) fenced: Vec<u64>,
}

impl Settings {
    /// `founders` is the cluster's first configuration, also for a member that joins later.
    /// Pre-vote is always on, and `raft.max_committed_size_per_ready` is at most 16 MiB. In place of
    /// `raft.applied`, use [`resume_after`](Self::resume_after).
    pub fn new(raft: raft::Config, founders: ConfState) -> Self {
        Self {
            raft,
            founders,
            persisted_state: None,
            applies_later: false,
            is_disk_vouched_for: false,
            fenced: Vec::new(),
        }
    }

    // Off by default, because a state machine in memory starts empty. It saves replaying what the
    // state already has, a gain that was not measured. Turn it on if the state is on disk. See
    // journal/decisions/030-adapters-joining.md and
    // journal/bugs/raft-rs-hands-out-entries-that-never-committed.md.
    /// For a state machine on disk: the index and term of the last entry in it, and the membership
    /// at that entry. The host must store all three atomically with the state.
    ///
    /// **Sync the state before passing it here.** A killed process leaves writes that are not yet
    /// durable. If damage has left the log shorter than the state, the log starts again after the
    /// state, and a power loss that then set the state back would leave a gap that cannot be filled.
    ///
    /// The node then hands out only later entries. If its latest snapshot is further along, it
    /// hands that out first.
    pub fn resume_after(mut self, state: SnapshotMetadata) -> Self {
        self.persisted_state = Some(state);
        self
    }

    // Off by default, because the host must then report its progress. It keeps a slow state machine
    // from holding up Raft, a gain that was not measured. Turn it on if entries are applied on
    // another thread. See journal/decisions/030-adapters-joining.md.
    /// For a host that applies entries later, perhaps on another thread. It must apply them in
    /// order, and report its progress to [`Node::applied_to`](crate::Node::applied_to).
    pub fn apply_later(mut self) -> Self {
        self.applies_later = true;
        self
    }

    // Off by default, because a wrong word loses committed entries. It lets a bare majority serve after
    // a reboot. See journal/decisions/240-unconfirmed-members-under-raft-rs.md.
    /// For one start that an operator orders: this disk was not rolled back, restored or emptied, so
    /// the member [is confirmed](crate::Node::is_confirmed) as soon as it has sat out. A host whose
    /// cluster never has a second voter may say so at every start.
    pub fn vouch_for_disk(mut self) -> Self {
        self.is_disk_vouched_for = true;
        self
    }

    /// For a member that has [accepted a loss](crate::Start::AcceptLoss), and has yet to lead: the
    /// operator has made sure that these old members never start again, so it does not wait for them.
    pub fn fence(mut self, ids: impl IntoIterator<Item = u64>) -> Self {
        self.fenced.extend(ids);
        self
    }
}

impl From<(&raft::Config, ConfState)> for Settings {
    fn from((raft, founders): (&raft::Config, ConfState)) -> Self {
        Self::new(raft.clone(), founders)
    }
}
