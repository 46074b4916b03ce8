//! What a replica is told, as opposed to what it finds on its disk.

use std::collections::BTreeMap;

use tidemark_log::Tier;

use crate::Name;

/// Ticks in the shortest election timeout. The host picks the length of a tick.
pub const ELECTION_TICKS: u64 = 12;
pub(crate) const HEARTBEAT_TICKS: u64 = 2;
pub(crate) const REPORT_TICKS: u64 = 4;

/// The W of rule 5 for new clusters: over 100 ms of writes at the highest rate measured.
pub const WINDOW_DEFAULT: u64 = 32_768;

/// A replica's settings.
#[derive(Clone, Debug)]
pub struct Config {
    /// This node's name, which is one of those in `initial_cluster`.
    pub name: Name,
    /// The peer address of each name. It founds the cluster, and overrides the membership's.
    pub initial_cluster: BTreeMap<Name, String>,
    /// Where clients reach this node.
    pub client_address: String,
    /// The tier that the cluster must have.
    pub tier: Tier,
    /// Never help to found a cluster: this node joins one that exists.
    pub join: bool,
    /// How long an empty disk listens for a cluster that counts on it, before `init` may use it.
    pub listen_ticks: u64,
    /// The W of rule 5, if this node founds the cluster.
    pub window: u64,
    /// How much log is kept behind the flushed state.
    pub retain_bytes: u64,
    /// How much more than that a leader keeps for a follower that is alive and catching up.
    pub pin_bytes_max: u64,
    /// How much of the log's end is kept in memory.
    pub recent_bytes_max: usize,
    /// How much may wait for this node's disk, or for a majority, before new entries are refused.
    pub backlog_bytes_max: usize,
    /// A node this many entries behind is *far behind*.
    pub lag_entries_max: u64,
    /// The source of every random choice. It must differ from boot to boot.
    pub seed: u64,
    /// A rule to break, so that the simulator can show that it would notice. `None` in a server.
    pub without: Option<Rule>,
}

impl Config {
    pub(crate) fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }
}

/// The clauses of the rules of doubt, each of which can be broken alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// 1: a node whose log is possibly lost is in doubt.
    EnterDoubt,
    /// 1: a doubt outlives a restart.
    KeepDoubt,
    /// 2: the leader rewinds a follower that restarted.
    Rewind,
    /// 2: doubt ends only once the leader's log is held as far as the target.
    DoubtTarget,
    /// 2: and held durably.
    DoubtTargetDurable,
    /// 3: no vote for a log below the mark.
    VoteAboveMark,
    /// 3: nor for one's own.
    OwnVoteAboveMark,
    /// 3: without the runtime copy, the mark is the end of the term.
    UnknownMark,
    /// 4: a vote in doubt counts only if every voter grants.
    Unanimity,
    /// 4: silence never counts as a gone disk.
    SilenceIsNotGone,
    /// 4: nobody wins if a majority's marks exceed its log.
    MajorityOfMarks,
    /// 5: at most W entries are acknowledged past the flush.
    Window,
    /// 5: a term's first entry, and all from a membership until it is adopted, is flushed before
    /// it is acknowledged.
    FlushFirstEntry,
    /// 5: a leader elected in doubt appends W void entries.
    Voids,
    /// 6: state ahead of the log counts as a snapshot.
    StateIsSnapshot,
    /// 6: state that contradicts the leader's log is discarded.
    DiscardDiverged,
    /// 7: a cluster forms only when every initial member is new.
    AllNew,
    /// 7: and only when the operator asks.
    ExplicitInit,
    /// 7: and only after each has given an existing cluster time to call it.
    ListenBeforeInit,
    /// 8: files that are not the same files reveal a copy.
    CopySign,
    /// 8: a peer's memory reveals a copy.
    Witness,
    /// 8: a starting node hears from a majority first.
    Vetting,
    /// Term and vote are flushed before a message depends on them.
    FlushVote,
    /// Watchers read the log only as far as it has written committed entries.
    WatchWrittenOnly,
    /// A leader proposes no membership before it has committed an entry of its own term.
    CommitBeforeChange,
    /// A node that holds two memberships takes the earlier one as committed.
    AdoptPredecessor,
    /// A node whose state has stalled leaves leading and reading to the others.
    StalledStepsAside,
    /// 10: an early commit needs one voter more than a majority.
    EarlyQuorum,
    /// 10: nothing commits early from a membership on, until that is adopted.
    NoEarlyReshaping,
    /// 10: an intent outlives a restart.
    KeepIntent,
    /// 10: a candidate waits if an entry that it lacks may have committed early.
    AwaitEarlyCommit,
    /// 10: but not once no voter may hold that entry.
    TornIfNobodyHolds,
}

impl Rule {
    /// Every rule.
    pub const ALL: [Self; 32] = [
        Self::EnterDoubt,
        Self::KeepDoubt,
        Self::Rewind,
        Self::DoubtTarget,
        Self::DoubtTargetDurable,
        Self::VoteAboveMark,
        Self::OwnVoteAboveMark,
        Self::UnknownMark,
        Self::Unanimity,
        Self::SilenceIsNotGone,
        Self::MajorityOfMarks,
        Self::Window,
        Self::FlushFirstEntry,
        Self::Voids,
        Self::StateIsSnapshot,
        Self::DiscardDiverged,
        Self::AllNew,
        Self::ExplicitInit,
        Self::ListenBeforeInit,
        Self::CopySign,
        Self::Witness,
        Self::Vetting,
        Self::FlushVote,
        Self::WatchWrittenOnly,
        Self::CommitBeforeChange,
        Self::AdoptPredecessor,
        Self::StalledStepsAside,
        Self::EarlyQuorum,
        Self::NoEarlyReshaping,
        Self::KeepIntent,
        Self::AwaitEarlyCommit,
        Self::TornIfNobodyHolds,
    ];
}
