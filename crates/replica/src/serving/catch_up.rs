//! Relates the state to the log: what to apply, what to drop from the log, and when the log alone
//! can no longer bring the state up to date.
//!
//! A node has a *complete state* when its log takes up where its state ends. A node without one
//! still follows, acknowledges and votes, since its log is sound, and meanwhile
//! [fetches a checkpoint](crate::serving::fetch) from a peer. That one path serves a lost state directory, a
//! corrupt log, and a follower that has fallen behind the start of the leader's log.

use tidemark_log::{Index, Position};
use tidemark_mutant::mutant;

use crate::config::ELECTION_TICKS;
use crate::ids::DiskId;
use crate::node::action::Action;
use crate::node::consensus::RaftRole;
use crate::node::context::Context;
use crate::protocol::health::Space;
use crate::safety::quorum::{Voice, is_quorum};
use crate::saved::doubt::CatchUpTarget;
use crate::saved::membership::Member;
use crate::serving::fitness::Fitness;

/// How far along the state is, as the host has reported it.
pub(crate) struct StateTracker {
    applied: Index,
    /// The last index that reads show. The host may keep entries in memory before it applies them.
    shown: Index,
    /// The last index in the state's last snapshot.
    snapshot: Index,
    /// The last index that the host has been told to apply.
    requested: Index,
    has_replayed: bool,
    /// The index that the state must reach by other means than this node's log.
    needed: Index,
    /// Whether the state has failed a checksum, so that only a checkpoint will do.
    is_damaged: bool,
    corrupt_through: Index,
    /// Where the leader's log starts, while it calls this node behind without letting it skip, and
    /// since which tick. The next leader's log may start sooner, so this is kept apart from `needed`.
    behind: Option<(Index, u64)>,
    /// How much more log than is configured the disk can afford to retain.
    extra_log_bytes: u64,
    /// Whether the whole log would cost far more to send than the state.
    log_outweighs_state: bool,
    /// The last entry of the reads that hang, while this node is the only voter.
    hung_through: Index,
}

impl StateTracker {
    pub fn new(applied: Index) -> Self {
        Self {
            applied,
            shown: applied,
            snapshot: applied,
            requested: applied,
            has_replayed: false,
            needed: Index(0),
            is_damaged: false,
            corrupt_through: Index(0),
            behind: None,
            extra_log_bytes: 0,
            log_outweighs_state: false,
            hung_through: Index(0),
        }
    }

    pub fn applied(&self) -> Index {
        self.applied
    }

    pub fn shown(&self) -> Index {
        self.shown.max(self.applied)
    }

    pub fn note_shown(&mut self, index: Index) {
        self.shown = index;
    }

    /// How far the state reaches for a peer that may want a copy.
    pub fn offered(&self) -> Index {
        if self.is_damaged { Index(0) } else { self.applied }
    }

    pub fn snapshot(&self) -> Index {
        self.snapshot
    }

    /// Whether the state has caught up with a leader since this process started.
    pub fn has_replayed(&self) -> bool {
        self.has_replayed
    }

    /// The last index of the log that is known to be unreadable.
    pub fn corrupt_through(&self) -> Index {
        self.corrupt_through
    }

    /// The position after which the log can be read.
    pub fn readable_floor(&self, cx: &Context) -> Position {
        let corrupt = self.corrupt_through.min(cx.raft.commit_index());
        cx.log().position(corrupt).unwrap_or(cx.log().base())
    }

    /// The position after which this node sends its log to that member.
    ///
    /// If a checkpoint is far cheaper, a member with an empty log is treated as if the log had been trimmed
    /// to the snapshot. Any other is sent what it missed, so that it keeps a complete state meanwhile. Entries
    /// whose read [hangs](Self::set_hung_through) count as trimmed too. A member that is too full for the entries,
    /// and [wants the state](crate::protocol::health::Health::wants_state), skips as many as is safe.
    pub fn floor_for(&self, cx: &Context, disk: DiskId) -> Position {
        let status = || cx.peers.latest(cx.membership().member(disk)?);
        let prefers_checkpoint = self.log_outweighs_state
            && cx.raft.role() == RaftRole::Leader
            && cx.raft.matched(disk) == Some(Index(0))
            && status().is_some_and(|it| it.last.index == Index(0));
        let skipped = || cx.log().position(safe_to_skip(cx, self)?.index.min(self.snapshot));
        let hung = cx.log().position(self.hung_through.min(cx.raft.commit_index()));
        let hung = hung.filter(|_| cx.raft.role() == RaftRole::Leader);
        let wants_state =
            cx.raft.role() == RaftRole::Leader && status().is_some_and(|it| it.health.wants_state);
        let unwanted = wants_state.then(|| safe_to_skip(cx, self)).flatten();
        let unsent = prefers_checkpoint.then(skipped).flatten().max(hung).max(unwanted);
        self.readable_floor(cx).max(unsent.unwrap_or_default())
    }

    /// The index that the state must have reached for the log to take it further.
    pub fn needed(&self, cx: &Context) -> Index {
        // The leader usually allows a skip within a status or two, so give it time.
        let behind = self.behind.filter(|(_, since)| cx.now >= since + ELECTION_TICKS);
        let floor = behind.map_or(Index(0), |(floor, _)| floor);
        self.needed.max(cx.log().base().index).max(floor)
    }

    /// The lowest checkpoint that is of any use. One that gets the state past a gap in this node's own log
    /// is, even if it does not reach the leader's.
    ///
    /// A and B cannot read entry 60, and neither can send C entry 150. C cannot read entry 30. If C refused
    /// A's state at 59, no node would ever apply entry 60.
    pub fn useful(&self, cx: &Context) -> Index {
        let past_gap = self.needed.max(cx.log().base().index);
        if self.applied < past_gap || self.is_damaged { past_gap } else { self.needed(cx) }
    }

    pub fn is_complete(&self, cx: &Context) -> bool {
        self.applied >= self.needed(cx) && !self.is_damaged
    }

    /// Whether that voter answers, and could serve much sooner than this node.
    pub fn is_far_behind(&self, cx: &Context, voter: &Member) -> bool {
        cx.status_of(voter).is_some_and(|status| {
            let is_ahead = status.applied > self.applied + cx.config.lag_entries_max;
            status.has_complete_state && (is_ahead || !self.is_complete(cx))
        })
    }

    /// Whether the state is far behind the commit index or the leader's state.
    pub fn lags(&self, cx: &Context) -> bool {
        let leader = cx.leader().and_then(|leader| cx.peers.latest(leader));
        let known = leader.map_or(Index(0), |it| it.applied).max(cx.raft.commit_index());
        self.applied + cx.config.lag_entries_max < known
    }

    pub fn note_applied(&mut self, index: Index) {
        self.applied = self.applied.max(index);
    }

    pub fn note_snapshot(&mut self, index: Index) {
        self.snapshot = self.snapshot.max(index);
    }

    /// A checkpoint at `index` has replaced the state.
    pub fn note_installed(&mut self, index: Index) {
        self.note_applied(index);
        self.note_snapshot(index);
        self.requested = self.requested.max(index);
        self.is_damaged = false;
    }

    pub fn note_damaged(&mut self) {
        self.is_damaged = true;
        self.needed = self.needed.max(self.applied);
    }

    pub fn note_apply_blocked(&mut self, cx: &Context, needed: Index) {
        // No peer has a state that includes an entry which never commits.
        self.needed = self.needed.max(needed.min(cx.raft.commit_index()));
    }

    pub fn note_log_corruption(&mut self, cx: &Context, through: Index) {
        let through = through.min(cx.last().index);
        if through > self.corrupt_through.max(cx.log().base().index) {
            tracing::error!("the log is damaged up to index {through}; replacing that part");
            self.corrupt_through = through;
        }
    }

    /// The corrupt entries from `from` on are about to be removed from the log, or read again.
    pub fn forget_corruption_from(&mut self, from: Index) {
        self.corrupt_through = self.corrupt_through.min(from - 1);
    }

    /// Says where the leader's log starts if this node's log does not reach it, and otherwise `None`.
    pub fn set_behind(&mut self, cx: &Context, floor: Option<Index>) {
        let since = self.behind.map_or(cx.now, |(_, since)| since);
        self.behind = floor.map(|floor| (floor, since));
    }

    pub fn set_extra_log_bytes(&mut self, bytes: u64) {
        self.extra_log_bytes = bytes;
    }

    pub fn set_log_outweighs_state(&mut self, outweighs: bool) {
        self.log_outweighs_state = outweighs;
    }

    /// A sole voter has nobody to hand over to, so it has its learners fetch its state in place of those entries.
    pub fn set_hung_through(&mut self, index: Index) {
        self.hung_through = index;
    }

    /// The last entry that the host has been told to apply.
    pub fn requested(&self) -> Index {
        self.requested
    }

    /// Tells the host to apply whatever has been committed, up to `limit`.
    pub fn poll(&mut self, cx: &mut Context, target: Option<CatchUpTarget>, limit: Option<Index>) {
        // An initial member that has never restarted has shown nothing that it could go back on.
        let is_first_start = cx.identity.opens == 1
            && cx.membership().position == Position::default()
            && cx.is_voter();
        let reached = target.filter(|it| self.applied >= it.index());
        self.has_replayed = self.has_replayed
            || is_first_start
            || reached.is_some_and(|it| has_followed_true_leader(cx, it));

        // Until the log has carried out a truncation, a read could return an entry that was replaced.
        let limits = [cx.durability.readable_limit(), limit].into_iter().flatten();
        let through = limits.fold(cx.raft.commit_index(), Index::min);
        if through > self.requested && !cx.has_withdrawn() {
            let entries = cx.log().recent(self.requested + 1, through).cloned().collect();
            self.requested = through;
            cx.actions.push(Action::Apply { through, entries });
        }
    }

    /// Drops what is no longer needed from the front of the log. A leader keeps more for followers.
    pub fn truncate_log(&self, cx: &mut Context, fitness: &Fitness, is_leader: bool) {
        let base = cx.log().base().index;
        // The state has everything that corrupt entries held, so dropping them is the repair.
        let is_corrupt = self.corrupt_through > base;
        if is_corrupt
            && self.applied > self.snapshot.max(self.corrupt_through - 1)
            && cx.now.is_multiple_of(4 * ELECTION_TICKS)
        {
            cx.actions.push(Action::SnapshotState);
        }
        let through = self.droppable(cx);
        if through <= base || cx.durability.stuck_ticks() >= ELECTION_TICKS {
            return;
        }
        let retains = !is_corrupt && fitness.space() == Space::Ample;
        let affordable_bytes = cx.config.retain_bytes.saturating_add(self.extra_log_bytes);
        let mut retain_bytes = if retains { affordable_bytes } else { 0 };
        if is_leader
            && !is_corrupt
            && let Some(pinned) = lowest_matched(cx).filter(|pinned| *pinned < through)
        {
            cx.durability.truncate_prefix(pinned, retain_bytes, &mut cx.actions);
            retain_bytes = retain_bytes.saturating_add(pin_bytes(cx, fitness, pinned));
        }
        cx.durability.truncate_prefix(through, retain_bytes, &mut cx.actions);
    }

    /// While a fetch runs for hours, drops the entries that its checkpoint will cover. The log would
    /// otherwise need room for every write of those hours.
    ///
    /// This is a [skip](safe_to_skip) that keeps the later entries, and has the same limit. It is only for
    /// a log that starts beyond the state, since that can never be applied to it.
    pub fn follow_fetch(&self, cx: &mut Context, expected: Index) {
        let base = cx.log().base().index;
        if expected <= base || base <= self.applied || cx.durability.stuck_ticks() >= ELECTION_TICKS
        {
            return;
        }
        mutant!(FollowFetchTooFar => return cx.durability.truncate_prefix(
            expected.min(cx.durable_commit()),
            0,
            &mut cx.actions
        ));
        let Some(safe) = safe_to_skip(cx, self) else { return };
        let through = expected.min(safe.index).min(cx.durable_commit());
        if through > base {
            cx.durability.truncate_prefix(through, 0, &mut cx.actions);
        }
    }

    /// An entry leaves the log only once it is in a snapshot, and at or below the tidemark.
    ///
    /// Above the tidemark, a relaxed entry may be on this disk alone. If only the state had it, one
    /// damaged state directory would lose it, and no follower could be sent it meanwhile.
    fn droppable(&self, cx: &Context) -> Index {
        self.snapshot.min(cx.durable_commit()).min(cx.tidemark())
    }
}

/// A node that has started again may have caught up only with a deposed leader. So it must be confirmed, and
/// a quorum must have said since this start that it has seen no later term than that leader's.
///
/// C shows a sale of D's term, and boots on a snapshot from A's. Or it passes that sale on while its log
/// hangs, and is killed before it has saved D's term. A has been cut off since, and lacks the sale.
fn has_followed_true_leader(cx: &Context, target: CatchUpTarget) -> bool {
    mutant!(ReplayUnconfirmed => return true);
    mutant!(ReplayInAnyTerm => return cx.identity.doubt.is_confirmed());
    let voice = |voter: &Member| match cx.peers.latest(voter) {
        // This node saves a term before it votes in it.
        _ if voter.disk == cx.disk() => Voice::Confirmed,
        Some(status) if status.term <= target.term() => Voice::of(status.is_confirmed),
        _ => Voice::Absent,
    };
    cx.identity.doubt.is_confirmed() && is_quorum(cx.membership().voters().map(voice))
}

/// The position up to which a majority has both state and log. A follower that restarts its log
/// there gives up nothing that the cluster could come to need.
pub(crate) fn safe_to_skip(cx: &Context, state: &StateTracker) -> Option<Position> {
    mutant!(SkipWheneverFull => {
        if cx.membership().voters().filter_map(|it| cx.status_of(it)).any(|it| it.health.wants_state) {
            return cx.log().position(cx.raft.commit_index());
        }
    });
    let held = cx.membership().majority_reached(|voter| {
        if voter.disk == cx.disk() {
            return state.is_complete(cx).then(|| cx.durable_commit());
        }
        let status = cx.status_of(voter)?;
        status.is_intact().then_some(status.progress.durable_commit)
    })?;
    cx.log().position(held.min(cx.raft.commit_index()))
}

/// How much more log a leader keeps for its slowest follower. A leader that is short of space keeps
/// only enough for one that is a moment behind.
///
/// C's disk is full, so it answers but takes no entries. If A kept the log for C until its own disk
/// was full too, no majority would have room, and no delete would give any back.
/// A keeps none once its own writes wait for that room, or if it is full and its log no longer reaches C's.
fn pin_bytes(cx: &Context, fitness: &Fitness, matched: Index) -> u64 {
    let affordable_bytes = match fitness.space() {
        Space::Ample => u64::MAX,
        Space::Critical if fitness.log_room.is_pressed() || matched < cx.log().base().index => 0,
        _ => cx.config.recent_bytes_max as u64,
    };
    cx.config.pin_bytes_max.min(affordable_bytes)
}

/// The lowest index that a follower which answers has acknowledged to this leader.
fn lowest_matched(cx: &Context) -> Option<Index> {
    let present = cx.membership().members.iter().filter(|member| cx.status_of(member).is_some());
    present.filter_map(|member| cx.raft.matched(member.disk)).min()
}

#[cfg(test)]
mod tests {
    use tidemark_log::Mode;

    use super::*;
    use crate::testing::{at, context, hear};

    #[test]
    fn the_log_is_kept_above_the_tidemark_and_above_the_snapshot() {
        let mut cx = context(Mode::Relaxed, 3);
        cx.raft.commit_if_held(at(1, 10));
        let state = StateTracker::new(Index(8));
        assert_eq!(state.droppable(&cx), Index(0));
        hear(&mut cx, 1, |status| status.progress.durable_commit = Index(6));
        assert_eq!(state.droppable(&cx), Index(6));
        hear(&mut cx, 2, |status| status.progress.durable_commit = Index(10));
        assert_eq!(state.droppable(&cx), Index(8));
    }

    #[test]
    fn a_restarted_node_has_replayed_only_once_a_majority_knows_no_later_term() {
        let (mut cx, mut state) = (context(Mode::Strict, 5), StateTracker::new(Index(8)));
        cx.identity.opens = 2;
        let term = cx.raft.term();
        let replayed = [(1, term), (2, at(9, 0).term), (3, term)].map(|(node, theirs)| {
            hear(&mut cx, node, |status| status.term = theirs);
            state.poll(&mut cx, Some(CatchUpTarget::new(term, at(1, 8))), None);
            state.has_replayed()
        });
        assert_eq!(replayed, [false, false, true]);
    }

    #[test]
    fn a_damaged_state_is_incomplete_and_offered_to_nobody_until_it_is_replaced() {
        let cx = context(Mode::Strict, 3);
        let mut state = StateTracker::new(Index(8));
        state.note_damaged();
        assert_eq!((state.is_complete(&cx), state.offered()), (false, Index(0)));
        state.note_installed(Index(9));
        assert_eq!((state.is_complete(&cx), state.offered()), (true, Index(9)));
    }

    #[test]
    fn a_node_that_is_behind_the_leaders_log_waits_a_timeout_before_it_needs_a_checkpoint() {
        let mut cx = context(Mode::Strict, 3);
        let mut state = StateTracker::new(Index(8));
        state.set_behind(&cx, Some(Index(50)));
        assert!(state.is_complete(&cx));
        cx.now += ELECTION_TICKS;
        state.set_behind(&cx, Some(Index(60)));
        assert_eq!(state.needed(&cx), Index(60));
        state.set_behind(&cx, None);
        assert!(state.is_complete(&cx));
    }
}
