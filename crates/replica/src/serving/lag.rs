//! Judges whether this node is level with its leader, and whether commits wait for a voter that is not.
//!
//! Both only advise. They decide readiness, who serves a read, and whether background I/O is throttled.

use tidemark_log::Index;

use crate::config::{ELECTION_TICKS, STATUS_TICKS};
use crate::node::context::Context;
use crate::safety::quorum::{self, Voice};
use crate::saved::membership::Member;
use crate::serving::catch_up::StateTracker;
use crate::serving::fitness::leaders_commit_and_last;
use crate::serving::headway::STUCK_TICKS;

/// A node becomes level with a lap that is no longer than this: 150 ms by default.
const LEVEL_LAP_TICKS_MAX: u64 = ELECTION_TICKS / 2;
/// After so long without a commit, every voter that is up has since said where its log ends.
const HELD_UP_TICKS: u64 = STATUS_TICKS + 2;

/// Measures this node's lag in time, because an entry may have 200 bytes or a megabyte.
///
/// A *lap* lasts until the state has applied what the leader had committed when the lap began. A node
/// is *level* once it has run a short lap. It stays so through a slow moment, until it is far behind.
#[derive(Default)]
pub(crate) struct Lag {
    /// The index at which the present lap ends, and the tick at which it began.
    lap: Option<(Index, u64)>,
    is_level: bool,
    /// Whether the state was far behind at the last tick.
    has_lagged: bool,
}

impl Lag {
    pub fn tick(&mut self, cx: &Context, state: &StateTracker) {
        self.lap = self.lap.or_else(|| Some((leaders_commit(cx)?, cx.now)));
        // After a stall, the whole backlog commits at once. A tick may come before that has been applied.
        let has_lagged = std::mem::replace(&mut self.has_lagged, state.lags(cx));
        self.is_level &= !(has_lagged && self.has_lagged);
        let Some((goal, began)) = self.lap else { return };
        let (has_ended, ticks) = (state.applied() >= goal, cx.now - began);
        if has_ended {
            self.lap = None;
        }
        if ticks >= STUCK_TICKS {
            self.is_level = false;
        } else if has_ended && ticks <= LEVEL_LAP_TICKS_MAX {
            self.is_level |= !self.has_lagged;
        }
    }

    /// A rolling restart waits for each node to be ready, so a node that is behind must not be.
    ///
    /// A and B have restarted, and are 200,000 entries behind. If they were ready, the operator would stop
    /// C, and nothing would commit until one of them had caught up.
    pub fn is_behind(&self) -> bool {
        !self.is_level
    }
}

/// The leader's commit index, once it has told this process.
///
/// A new leader may not know of every commit before its own first, so this node must have seen that too.
fn leaders_commit(cx: &Context) -> Option<Index> {
    let (leader, own) = (cx.leader()?, cx.raft.committed());
    let leaders = if leader.disk == cx.disk() {
        own.index
    } else {
        cx.peers.latest(leader)?.directive.as_ref()?.committed
    };
    (own.term == cx.raft.term()).then_some(leaders.max(own.index))
}

/// Notices that no entry can commit until a voter has caught up. Every node does, because any of them
/// may be sending that voter the state.
#[derive(Default)]
pub(crate) struct Holdup {
    /// The end of the leader's log when commits were last seen to wait, until that has committed. A voter
    /// that is catching up commits the waiting entries a few at a time, and that does not end the wait.
    through: Option<Index>,
}

impl Holdup {
    /// `uncommitted_ticks` is how long the leader has had entries to commit, and has committed none.
    pub fn tick(&mut self, cx: &Context, uncommitted_ticks: u64) {
        self.through = leaders_commit_and_last(cx).and_then(|(committed, last)| {
            if uncommitted_ticks >= HELD_UP_TICKS && !has_reached_quorum(cx, committed + 1) {
                return Some(last);
            }
            self.through.filter(|through| committed < last.min(*through))
        });
    }

    pub fn is_on(&self) -> bool {
        self.through.is_some()
    }
}

/// Whether a quorum has received that entry. If so it only waits for their disks, which more background
/// I/O would slow further.
fn has_reached_quorum(cx: &Context, entry: Index) -> bool {
    let voice = |voter: &Member| match cx.status_of(voter) {
        _ if voter.disk == cx.disk() && cx.last().index < entry => Voice::Absent,
        Some(status) if status.last.index < entry => Voice::Absent,
        Some(status) => Voice::of(status.is_confirmed),
        None => quorum::expected_voice(cx, voter),
    };
    let mut deciders = cx.pending_joint().into_iter().chain([cx.membership()]);
    deciders.all(|membership| quorum::is_quorum(membership.voters().map(voice)))
}

#[cfg(test)]
mod tests {
    use tidemark_log::Mode;

    use super::*;
    use crate::testing::{leader_context, store_new_entries};

    #[test]
    fn a_long_lap_makes_no_node_level_and_the_short_one_after_it_does() {
        let mut cx = leader_context(Mode::Strict, 3);
        cx.config.lag_entries_max = 1000;
        store_new_entries(&mut cx);
        let (mut lag, mut state) = (Lag::default(), StateTracker::new(Index(0)));
        lag.tick(&cx, &state);
        assert!(lag.is_behind(), "it does not know the commit index yet");
        cx.raft.commit_acknowledged(Index(11));
        lag.tick(&cx, &state);
        cx.now += LEVEL_LAP_TICKS_MAX + 1;
        state.note_applied(Index(11));
        lag.tick(&cx, &state);
        assert!(lag.is_behind());
        lag.tick(&cx, &state);
        assert!(!lag.is_behind());
    }
}
