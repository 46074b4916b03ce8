//! Decides whether a node may serve watchers, and how far they may read its log.
//!
//! Watchers read the log's files on a thread of their own, by index. What they find at an index is
//! whatever the log has written there, which may be an entry that never committed.

use tidemark_log::{Index, Position};

use super::Replica;
use crate::config::ELECTION_TICKS;
use crate::{Mutant, Stall};

/// A log that has synced nothing for this long is hung, and not merely slow.
const HUNG_LOG_TICKS: u64 = 8 * ELECTION_TICKS;

/// A position that the log is known to hold as committed. So does it hold every entry before
/// that, unless the entry has been trimmed. Only a replica can make one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WatchLimit {
    position: Position,
    has_leader: bool,
}

impl WatchLimit {
    /// The last entry that watchers may be shown.
    pub fn position(self) -> Position {
        self.position
    }

    /// Whether the node leads, or has heard back from its leader lately. If not, the cluster may
    /// be committing writes of which this node hears nothing.
    pub fn has_leader(self) -> bool {
        self.has_leader
    }
}

/// Why a node serves no watchers. Their clients must be told, so that they can go elsewhere.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WatchRefusal {
    /// The node has no seat in the cluster, so no entry will reach it again.
    NotAMember,
    /// The node is starting, replaces another disk, is about to rejoin under a new id, or belongs
    /// to a recovery that a majority has yet to join.
    Joining,
    /// The node's state is being replaced by a checkpoint, which may take hours.
    CatchingUp,
    /// The node's disk is hung or full, so the cluster commits writes that it cannot show.
    Stalled,
}

impl Replica {
    /// How far watchers may read the log now, or why they may not. The host passes this on to its
    /// watchers after each poll.
    pub fn watch_limit(&self) -> Result<WatchLimit, WatchRefusal> {
        let membership = self.membership();
        if membership.cluster.is_some() && !self.has_seat_in(membership) {
            return Err(WatchRefusal::NotAMember);
        }
        // A recovery that is not established may be abandoned, and its revisions with it.
        if !self.may_answer() || !membership.is_established() {
            return Err(WatchRefusal::Joining);
        }
        if self.is_stuck_behind_commits() {
            return Err(WatchRefusal::Stalled);
        }
        // An event comes only after it is applied, so that a local read shows it too.
        let index = self.last_committed_in_log().min(self.state.applied);
        let position = self.storage().position(index).filter(|_| self.has_complete_state());
        let position = position.ok_or(WatchRefusal::CatchingUp)?;
        Ok(WatchLimit { position, has_leader: self.is_in_touch_with_leader() })
    }

    /// The last index up to which the log's files hold committed entries and no others. That is
    /// neither the commit index nor the applied index: both can run ahead of the files.
    ///
    /// A leader is cut off with an uncommitted claim at index 10. The others sell the slot, and
    /// reach index 50. The old leader installs their checkpoint, and so has applied index 50, but
    /// its log has yet to drop the claim. A watcher that read index 10 now would see a second sale.
    fn last_committed_in_log(&self) -> Index {
        let committed = self.committed().index;
        if !crate::lacks(Mutant::WatchUnwritten) {
            return committed;
        }
        // This falls back as soon as a truncation is submitted, and rises again only when the log
        // reports that it has written what follows the truncation.
        committed.min(self.durability.written())
    }

    /// Such a node still has a leader, so nothing else would tell its watchers to go elsewhere.
    fn is_stuck_behind_commits(&self) -> bool {
        let log_is_hung = self.saved.stuck_ticks >= HUNG_LOG_TICKS
            && self.durability.written() < self.highest_known_commit();
        log_is_hung
            || self.is_sitting_out()
            || matches!(self.stall(), Some(Stall::Applying | Stall::Exhausted))
    }

    /// The highest index that this node knows to be committed, here or on any member.
    ///
    /// Its own commit index is not enough. A heartbeat carries no more of the leader's commit index
    /// than the follower has acknowledged, so a follower whose log hangs may never see it rise.
    fn highest_known_commit(&self) -> Index {
        let members = self.membership().members.iter();
        let reports = members.filter_map(|member| self.peers.present(member, self.now));
        reports.map(|report| report.applied).fold(self.committed().index, Index::max)
    }

    /// Heartbeats are not enough: they still reach a follower whose own messages are all lost, and
    /// the leader soon stops sending entries to such a follower.
    fn is_in_touch_with_leader(&self) -> bool {
        self.is_leader()
            || self.leader().is_some_and(|leader| self.peers.present(leader, self.now).is_some())
    }
}
