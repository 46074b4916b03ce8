//! Decides whether a node may serve watchers, and how far they may read its log.
//!
//! Watchers read the log's files on a thread of their own, by index. What they find at an index is
//! whatever the log has written there, which may be an entry that never committed.

use tidemark_log::{Index, Position};
use tidemark_mutant::mutant;

use crate::config::ELECTION_TICKS;
use crate::node::context::Context;
use crate::protocol::health::Stall;
use crate::serving::catch_up::StateTracker;
use crate::serving::fitness::Fitness;

/// A log that has synced nothing for this long is hung, and not merely slow.
const HUNG_LOG_TICKS: u64 = 8 * ELECTION_TICKS;

/// A position that the log is known to hold as committed. So does it hold every entry before
/// that, unless the entry has been trimmed. Only a replica or a standby makes one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WatchLimit {
    position: Position,
    has_leader: bool,
    has_handed_over: bool,
}

impl WatchLimit {
    /// That of a standby, whose log holds only committed entries.
    pub fn of_standby(position: Position, has_leader: bool) -> Self {
        Self { position, has_leader, has_handed_over: false }
    }

    /// The last entry that watchers may be shown.
    pub fn position(self) -> Position {
        self.position
    }

    /// Whether the node leads, or has heard back from its leader lately. If not, the cluster may
    /// be committing writes of which this node hears nothing.
    pub fn has_leader(self) -> bool {
        self.has_leader
    }

    /// Whether the cluster has committed its last entry. Its standbys and its archive still read the log, but watchers must move.
    pub fn has_handed_over(self) -> bool {
        self.has_handed_over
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

impl WatchLimit {
    pub(crate) fn new(
        cx: &Context,
        state: &StateTracker,
        fitness: &Fitness,
        may_answer: bool,
        is_leader: bool,
    ) -> Result<Self, WatchRefusal> {
        if cx.has_cluster() && !cx.has_seat_in(cx.membership()) {
            return Err(WatchRefusal::NotAMember);
        }
        // A cluster that is not established may be abandoned, and its revisions with it.
        if !may_answer || !cx.membership().is_established() {
            return Err(WatchRefusal::Joining);
        }
        if is_stuck_behind_commits(cx, fitness) {
            return Err(WatchRefusal::Stalled);
        }
        // An event comes only once a local read shows it too.
        let index = last_committed_in_files(cx).min(state.shown());
        let position = cx.log().position(index).filter(|_| state.is_complete(cx));
        let position = position.ok_or(WatchRefusal::CatchingUp)?;
        let has_handed_over = cx.membership().successor().is_some();
        let has_leader = (is_leader || is_in_touch_with_leader(cx)) && !has_handed_over;
        Ok(Self { position, has_leader, has_handed_over })
    }
}

/// The last index up to which the log's files hold committed entries and no others. That is neither
/// the commit index nor the applied index, because both can run ahead of the files.
///
/// A leader is cut off with an uncommitted claim at index 10. The others sell the slot, and reach
/// index 50. The old leader installs their checkpoint, and so has applied index 50, but its log has
/// yet to drop the claim. A watcher that read index 10 now would see a second sale.
fn last_committed_in_files(cx: &Context) -> Index {
    mutant!(WatchUnwritten => return cx.raft.commit_index());
    // The written index falls back as soon as a truncation is submitted, and rises again only when
    // the log reports that it has written what follows the truncation.
    cx.raft.commit_index().min(cx.durability.written())
}

/// Such a node still has a leader, so nothing else would tell its watchers to go elsewhere.
fn is_stuck_behind_commits(cx: &Context, fitness: &Fitness) -> bool {
    let log_is_hung = cx.durability.stuck_ticks() >= HUNG_LOG_TICKS
        && cx.durability.written() < highest_known_commit(cx);
    log_is_hung
        || fitness.is_sitting_out(cx)
        || matches!(fitness.stall(), Some(Stall::Applying | Stall::Exhausted))
}

/// The highest index that this node knows to be committed, here or on any member.
///
/// Its own commit index is not enough. A heartbeat carries no more of the leader's commit index
/// than the follower has acknowledged, so a follower whose log hangs may never see it rise.
fn highest_known_commit(cx: &Context) -> Index {
    let statuses = cx.membership().members.iter().filter_map(|member| cx.status_of(member));
    statuses.map(|status| status.applied).fold(cx.raft.commit_index(), Index::max)
}

/// Heartbeats are not enough: they still reach a follower whose own messages are all lost, and the
/// leader soon stops sending entries to such a follower.
pub(crate) fn is_in_touch_with_leader(cx: &Context) -> bool {
    cx.leader().is_some_and(|leader| cx.status_of(leader).is_some())
}

#[cfg(test)]
mod tests {
    use tidemark_log::{Mode, Term};

    use super::*;
    use crate::testing::{at, context};

    #[test]
    fn watchers_wait_until_the_log_has_dropped_what_a_checkpoint_replaced() {
        let mut cx = context(Mode::Strict, 3);
        cx.raft.become_follower(Term(2));
        let reset = cx.durability.reset(at(2, 50), Index(0), &mut cx.actions);
        cx.raft.reset_log(at(2, 50));
        let state = StateTracker::new(Index(50));
        let limit = |cx: &Context| {
            WatchLimit::new(cx, &state, &Fitness::default(), true, false).map(WatchLimit::position)
        };
        assert_eq!(limit(&cx), Err(WatchRefusal::CatchingUp));
        cx.durability.handle_written(reset);
        assert_eq!(limit(&cx), Ok(at(2, 50)));
    }
}
