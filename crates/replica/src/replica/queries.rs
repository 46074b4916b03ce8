//! Tells the host how this node stands. Nothing here changes it.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_log::{Index, Position, Term};

use super::Replica;
use crate::agreement::election::Forecast;
use crate::config::HEARTBEAT_TICKS;
use crate::node::consensus::RaftRole;
use crate::safety::{fork, trust};
use crate::saved::hashes::Sample;
use crate::serving::waiting::IF_FAR;
use crate::{
    Identity, Member, Name, Progress, Role, Space, Stall, Waiting, WatchLimit, WatchRefusal,
    diagnosis,
};

impl Replica {
    /// This disk's identity, with the membership and any doubt.
    pub fn identity(&self) -> &Identity {
        &self.cx.identity
    }

    /// The current term, which may not be durable yet.
    pub fn term(&self) -> Term {
        self.cx.raft.term()
    }

    /// The leader of the current term, if it is known and believed alive.
    pub fn leader(&self) -> Option<&Member> {
        self.cx.leader()
    }

    /// Whether this node is the leader.
    pub fn is_leader(&self) -> bool {
        self.leadership.is_some()
    }

    /// Whether this node leads, or has heard back from its leader lately.
    pub fn has_leader(&self) -> bool {
        self.is_leader() || crate::serving::watch_limit::is_in_touch_with_leader(&self.cx)
    }

    /// Whether this node has no leader, or has missed two of its heartbeats.
    pub fn misses_leader(&self) -> bool {
        !self.is_leader()
            && (self.leader().is_none() || self.cx.raft.silent_ticks() > 2 * HEARTBEAT_TICKS)
    }

    /// Whether this node is asking for votes, past the pre-vote.
    pub fn is_candidate(&self) -> bool {
        self.cx.raft.role() == RaftRole::Candidate
    }

    /// Whether this node is passing leadership on.
    pub fn is_handing_over(&self) -> bool {
        self.is_leader() && self.cx.raft.is_transferring_leadership()
    }

    /// The last index that the state has applied.
    pub fn applied(&self) -> Index {
        self.state.applied()
    }

    /// The last entry known to be committed.
    pub fn committed(&self) -> Position {
        self.cx.raft.committed()
    }

    /// The hash of the entry at `index`, if that is in memory. A leader has those of its recent commits.
    pub fn hash_at(&self, index: Index) -> Option<u64> {
        self.cx.log().position(index)?;
        self.cx.log().hash(index).ok()?
    }

    /// Whether this node knows that very entry to be committed, and still has its hash in memory.
    pub fn has_committed(&self, entry: Sample) -> bool {
        entry.position.index <= self.cx.raft.commit_index() && fork::is_same(&self.cx, entry)
    }

    /// The highest index that is committed and durable here. A snapshot may include it.
    pub fn durable_commit(&self) -> Index {
        self.cx.durable_commit()
    }

    /// This node's positions.
    pub fn progress(&self) -> Progress {
        let cx = &self.cx;
        Progress {
            durable_term: cx.durability.ballot().0,
            trimmed: cx.log().base().index,
            last: cx.last().index,
            last_term: cx.last().term,
            written: cx.durability.written(),
            durable: cx.durability.durable(),
            committed: cx.raft.commit_index(),
            applied: self.state.applied(),
            snapshot: self.state.snapshot(),
            tidemark: cx.tidemark(),
        }
    }

    /// How many entries a member was behind this node's commit index when it was last heard from.
    pub fn lag(&self, member: &Member) -> Option<u64> {
        let held = match self.cx.raft.matched(member.disk) {
            Some(matched) if self.is_leader() => matched,
            _ if member.disk == self.cx.disk() => self.cx.last().index,
            _ => self.cx.peers.latest(member)?.last.index,
        };
        Some(self.cx.raft.commit_index().0.saturating_sub(held.0))
    }

    /// Whether the log takes up where the state ends.
    pub fn has_complete_state(&self) -> bool {
        self.state.is_complete(&self.cx)
    }

    /// Whether the state has caught up with a leader since this process started. Until then it may
    /// be far older than what the last process showed, or empty.
    pub fn has_replayed(&self) -> bool {
        self.state.has_replayed()
    }

    /// Whether clients are better served by the leader's state than by waiting for this one.
    pub fn is_far_behind(&self) -> bool {
        !self.has_complete_state()
            || self.stall().is_some()
            || self.is_sitting_out()
            || self.state.lags(&self.cx)
            || self.lag.is_behind()
    }

    /// How many voters answer, and have a complete state. It only advises.
    pub fn voters_with_a_state(&self) -> usize {
        let has_state = |voter: &&Member| match self.cx.status_of(voter) {
            _ if voter.disk == self.cx.disk() => self.has_complete_state(),
            status => status.is_some_and(|status| status.has_complete_state),
        };
        self.cx.membership().voters().filter(has_state).count()
    }

    /// Whether no write can succeed until some node has caught up: a voter that the quorum needs, this
    /// node as a new leader, or the members of a cluster that was made from a seed.
    pub fn do_writes_await_catch_up(&self) -> bool {
        self.holdup.is_on()
            || (self.is_leader() && !self.may_evaluate())
            || self.cx.membership().voters_min > 0
    }

    /// Whether this node may answer from its own state. It may not before a majority has verified that
    /// its disk is no old copy, nor while that disk replaces another and has yet to be promoted.
    pub fn may_answer(&self) -> bool {
        self.is_seated() && self.cx.me().is_some_and(|me| me.role == Role::Voter || !me.promote)
    }

    /// Whether this node may pass its clients' calls to the leader, even if it may not answer them. It
    /// may once a committed membership names its disk. A cluster that is not established serves nothing.
    pub fn may_forward(&self) -> bool {
        self.is_seated() && self.cx.membership().is_established()
    }

    /// Whether this is a new disk that can do nothing for a client, while other nodes may be serving.
    pub fn should_deter_clients(&self) -> bool {
        !self.may_forward()
            && self.waiting().is_some_and(|it| diagnosis::is_left_out(&self.cx, &it))
    }

    /// What stands between this node and serving from its own state, if anything.
    pub fn waiting(&self) -> Option<Waiting> {
        let Self { cx, state, fitness, headway, exchange, .. } = self;
        if let Some(index) = self.leadership.as_ref().and_then(|it| it.held_up_at(cx)) {
            let absent = cx.membership().voters().filter(|it| !cx.is_up(it));
            let absent = absent.map(|it| it.name.clone()).collect();
            return Some(match Forecast::without_entries(cx, index).why_no_leader(cx) {
                waiting @ Waiting::Unconfirmed { .. } => waiting,
                _ => Waiting::UnreadableEntry { index, absent },
            });
        }
        if self.awaits_record && cx.leader().is_some() && !self.is_leader() && !cx.has_withdrawn() {
            let silent: Vec<Name> =
                crate::safety::history_exchange::silent_members(cx).cloned().collect();
            if !silent.is_empty() {
                return Some(Waiting::Uncompared { silent });
            }
        }
        diagnosis::waiting(
            cx,
            (state, &self.fetch),
            (fitness, headway),
            exchange,
            self.may_answer(),
        )
        .map(|waiting| match waiting {
            Waiting::Election => self.election.why_outranked(cx).unwrap_or(waiting),
            _ => waiting,
        })
        .or_else(|| self.lag.is_behind().then_some(Waiting::CatchingUp))
    }

    /// The same in words, with what an operator should do by now.
    pub fn explain_waiting(&self) -> Option<String> {
        let waiting = self.waiting()?;
        let why = self.headway.explain(&waiting)
            + &self.advice_on_vouching(&waiting)
            + diagnosis::advice_on_old_copy(&self.cx, &waiting)
            + &self.outsiders.advice(&self.cx).unwrap_or_default();
        if waiting == Waiting::CatchingUp && self.distance.is_far() {
            return Some(format!("{why}. Also check {IF_FAR}"));
        }
        Some(match self.complaint {
            Some(complaint) if !self.identity().doubt.is_confirmed() => {
                format!("{why}. {complaint}")
            }
            _ => why,
        })
    }

    /// What the host must now keep outside the disk, and give to the next start as [`crate::Config::record`]. `None`
    /// leaves the last record as it is. Nothing waits for it to be written.
    pub fn machine_record(&self) -> Option<crate::MachineRecord> {
        crate::safety::sole_voter::to_record(&self.cx)
    }

    /// How far watchers may read the log now, or why they may not. The host passes this on to its
    /// watchers after each poll.
    pub fn watch_limit(&self) -> Result<WatchLimit, WatchRefusal> {
        WatchLimit::new(&self.cx, &self.state, &self.fitness, self.may_answer(), self.is_leader())
    }

    /// The lineage that this node tells those who dial it, which stops the members of earlier clusters.
    pub fn announced_lineage(&self) -> Option<crate::Lineage> {
        crate::cluster::promotion::announced_lineage(&self.cx, self.leader().is_some())
    }

    /// The work on this node's disk that has stopped making progress, if any.
    pub fn stall(&self) -> Option<Stall> {
        self.fitness.stall()
    }

    /// The size of an append that has waited too long for room on the disk, if one has.
    pub fn overdue_append_bytes(&self) -> Option<u64> {
        self.fitness.log_room.overdue_bytes()
    }

    /// How much room a member's disk has, if that member is this node or answers now.
    pub fn space_of(&self, member: &Member) -> Option<Space> {
        self.fitness.space_of(&self.cx, member)
    }

    /// The latest cluster version that this node's program has.
    pub fn newest_version(&self) -> crate::ClusterVersion {
        self.cx.config.newest_version
    }

    /// The same for a member, if that is this node or answers now.
    pub fn newest_version_of(&self, member: &Member) -> Option<crate::ClusterVersion> {
        crate::safety::version::newest_of(&self.cx, member)
    }

    /// Whether puts must be refused, because no majority has room for them.
    pub fn refuses_puts(&self) -> bool {
        self.fitness.refuses_puts(&self.cx)
    }

    /// Whether this node takes no new entries, because its disk is nearly full and the others do
    /// not need it, or what it has missed cannot fit.
    pub fn is_sitting_out(&self) -> bool {
        self.fitness.is_sitting_out(&self.cx)
    }

    /// Whether this name has a seat in the newest membership that this node knows to be committed.
    pub fn is_member(&self, name: &str) -> bool {
        self.cx.membership().has_name(name)
    }

    /// The address of every name that this node sends to.
    pub fn addresses(&self) -> BTreeMap<Name, String> {
        self.exchange.addresses(&self.cx)
    }

    /// The peer address of each member, and of each name on the command line. Unlike
    /// [`Replica::addresses`], it includes this node, and none that rests on a peer's own word.
    pub fn listed_addresses(&self) -> BTreeMap<Name, String> {
        self.exchange.listed_addresses(&self.cx)
    }

    /// Every name that this disk has known, including those of members that were removed, or came before a seed.
    pub fn known_names(&self) -> BTreeSet<Name> {
        trust::known_names(&self.cx).iter().map(Name::plain).collect()
    }
}
