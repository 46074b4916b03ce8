//! The state's side of the log: what to apply, what to trim, and when to fetch a checkpoint.
//!
//! A node is *whole* when its log takes up where its state ends. One that is not still follows,
//! acknowledges and votes, since its log is sound, and meanwhile pulls a checkpoint from a peer.
//! That one path serves a lost state directory, rot in the log, and a follower that fell behind.

use tidemark_log::{Index, Op, Position};

use super::Replica;
use super::persist::Unsaved;
use crate::audit::Audit;
use crate::config::ELECTION_TICKS;
use crate::{Action, DiskId, Member, Membership, Mutant, Name, Rejoin, Space};

/// Failed fetches in a row after which another donor is tried.
const FAILURES_MAX: u32 = 3;
/// A silent donor is awaited for as long as it has been sending, within these bounds: a new one
/// would have to start over.
const DONOR_WAIT_TICKS_MIN: u64 = 6 * ELECTION_TICKS;
const DONOR_WAIT_TICKS_MAX: u64 = 1000 * ELECTION_TICKS;

pub(super) struct State {
    pub applied: Index,
    pub flushed: Index,
    /// Whether the state has yet got as far as the log reached when this process joined in.
    replayed: bool,
    /// The last index that the host has been told to apply.
    handed: Index,
    /// The index that the state must reach by other means than this node's log.
    needed: Index,
    /// The state has failed a checksum, and only a checkpoint will do.
    pub damaged: bool,
    /// The last index of the log that is known to be unreadable.
    pub rot: Index,
    /// Where the leader's log starts, while it calls this node behind without letting it skip, and
    /// since when. The next leader's may start sooner, and it may have no later state to give.
    pub behind: Option<(Index, u64)>,
    fetch: Fetch,
    pub audit: Audit,
}

#[derive(Default)]
struct Fetch {
    running: bool,
    /// When the current donor was first asked, and when it last failed.
    began: u64,
    failed: Option<u64>,
    failures: u32,
}

impl State {
    pub fn new(applied: Index) -> Self {
        Self {
            applied,
            flushed: applied,
            replayed: false,
            handed: applied,
            needed: Index(0),
            damaged: false,
            rot: Index(0),
            behind: None,
            fetch: Fetch::default(),
            audit: Audit::default(),
        }
    }
}

impl Replica {
    /// The state has been applied up to `index`, where its running hash is `hash`.
    pub fn handle_applied(&mut self, index: Index, hash: u64) {
        self.state.applied = self.state.applied.max(index);
        self.state.audit.note_current(index, hash);
    }

    /// The running hash at one of the regular indexes at which every replica records it.
    pub fn handle_hash(&mut self, index: Index, hash: u64) {
        self.state.audit.note_regular(index, hash);
    }

    /// The state is durable up to `index`.
    pub fn handle_snapshot_saved(&mut self, index: Index) {
        self.state.flushed = self.state.flushed.max(index);
    }

    /// Part of the log, ending at `through`, fails its checksums or is missing.
    pub fn handle_log_corruption(&mut self, through: Index) {
        let through = through.min(self.last().index);
        if through > self.state.rot.max(self.storage().terms.base().index) {
            tracing::error!("the log is damaged up to index {through}; replacing that part");
            self.state.rot = through;
        }
    }

    /// Applying cannot go on from this node's log: it needs a checkpoint that reaches `needed`.
    pub fn handle_apply_blocked(&mut self, needed: Index) {
        // No state can be had of an entry that never commits.
        self.state.needed = self.state.needed.max(needed.min(self.committed().index));
    }

    /// The state has failed a checksum. It stays where it is until a checkpoint replaces it.
    pub fn handle_state_damaged(&mut self) {
        self.state.damaged = true;
        self.state.needed = self.state.needed.max(self.state.applied);
    }

    /// A checkpoint at `index` has arrived. Returns whether to install it. If not, that fetch is over.
    ///
    /// The log may have restarted past it meanwhile. Its files are then worth more where they are,
    /// since a newer checkpoint from the same donor has most of them in common with it.
    pub fn handle_fetched(&mut self, index: Index) -> bool {
        let is_stale = index < self.needed();
        if is_stale {
            tracing::info!(
                index = index.0,
                "the checkpoint is too old by now; fetching what is newer"
            );
            self.handle_fetch_ended(true);
        }
        !is_stale
    }

    /// A checkpoint has been installed, with the last membership entry that it had applied.
    pub fn handle_installed(&mut self, position: Position, membership: Option<&[u8]>) {
        self.settle();
        tracing::info!(index = position.index.0, "installed a checkpoint");
        self.state.applied = self.state.applied.max(position.index);
        self.state.handed = self.state.handed.max(position.index);
        self.state.damaged = false;
        self.state.audit.forget_own();
        self.handle_snapshot_saved(position.index);
        self.take_up_state(position, membership);
        if self.raft.leader_id != raft::INVALID_ID && !self.is_leader() {
            self.owe(self.raft.leader_id, self.committed().index);
        }
    }

    /// The fetch that [`Action::FetchState`] asked for is over.
    pub fn handle_fetch_ended(&mut self, succeeded: bool) {
        let fetch = &mut self.state.fetch;
        fetch.running = false;
        fetch.failed = (!succeeded).then_some(self.now);
        fetch.failures = if succeeded { 0 } else { fetch.failures + 1 };
    }

    /// The leader has said that `position` is committed. Returns whether this log has it.
    pub fn handle_commit(&mut self, position: Position) -> bool {
        let held = self.storage().holds(position);
        if held {
            self.raft.raft_log.commit_to(position.index.0);
        }
        held || position.index < self.storage().terms.base().index
    }

    /// Whether the log takes up where the state ends.
    pub fn has_complete_state(&self) -> bool {
        self.state.applied >= self.needed() && !self.state.damaged
    }

    /// Whether the state has, since this process started, caught up with a leader. Until then it
    /// may be far older than what the last process showed, or empty.
    pub fn has_replayed(&self) -> bool {
        self.state.replayed
    }

    /// Whether clients are better served by the leader's state than by waiting for this one.
    pub fn is_far_behind(&self) -> bool {
        let reported = self.leader().and_then(|leader| self.peers.latest(leader));
        let known = reported.map_or(Index(0), |it| it.applied).max(self.committed().index);
        !self.has_complete_state()
            || self.stall().is_some()
            || self.is_sitting_out()
            || self.state.applied + self.config.lag_entries_max < known
    }

    /// Whether that voter answers, and could serve much sooner than this node.
    pub(super) fn is_far_ahead(&self, voter: &Member) -> bool {
        self.peers.present(voter, self.now).is_some_and(|report| {
            let ahead = report.applied > self.state.applied + self.config.lag_entries_max;
            report.whole && (ahead || !self.has_complete_state())
        })
    }

    pub(super) fn needed(&self) -> Index {
        // The leader usually allows a skip within a report or two, so give it time.
        let behind = self.state.behind.filter(|(_, since)| self.now >= since + ELECTION_TICKS);
        let floor = behind.map_or(Index(0), |(floor, _)| floor);
        self.state.needed.max(self.storage().terms.base().index).max(floor)
    }

    /// Rule 6: what the state has applied is committed, whatever the log says.
    pub(super) fn take_up_state(&mut self, applied: Position, membership: Option<&[u8]>) {
        // The memberships in the part of the log that is skipped must not be missed.
        if let Some(membership) = membership.and_then(|bytes| Membership::decode(bytes).ok())
            && self.membership().shares_history_with(&membership)
        {
            self.learn_membership(&membership);
        }
        if self.handle_commit(applied) || !crate::lacks(Mutant::IgnoreStateAhead) {
            return;
        }
        if applied.index > self.committed().index {
            self.restart_log(applied);
        } else {
            self.renew(Rejoin::Wipe, "the state contradicts what the log holds as committed");
        }
    }

    /// The leader's log starts after `floor`, and it has no sign that ours reaches that far.
    pub(super) fn handle_behind(&mut self, floor: Position, skip_to: Option<Position>) {
        if !self.handle_commit(floor) && floor.index > self.committed().index {
            let Some(skip_to) = skip_to else {
                // The log must stay until a checkpoint replaces it.
                let since = self.state.behind.map_or(self.now, |(_, since)| since);
                self.state.behind = Some((floor.index, since));
                return;
            };
            // Following the live log while the checkpoint comes means that a transfer finishes
            // however long it takes.
            tracing::info!(index = skip_to.index.0, "behind the leader's log; following from here");
            self.restart_log(skip_to);
        }
        self.state.behind = None;
        self.owe(self.raft.leader_id, self.committed().index);
    }

    pub(super) fn poll_state(&mut self) {
        // A founder that has never restarted has shown nothing that it could go back on.
        let founding = self.identity.opens == 1
            && self.membership().position == Position::default()
            && self.membership().is_voter(self.identity.disk);
        self.state.replayed |=
            founding || self.gossip.target.is_some_and(|(_, it)| self.state.applied >= it.index);
        let committed = self.committed().index;
        // Until the log has carried out a cut, a read could return an entry that was replaced.
        let through = self.durability.readable_limit().map_or(committed, |it| it.min(committed));
        if through > self.state.handed && self.identity.rejoin.is_none() {
            let entries = self.storage().recent(self.state.handed + 1, through).cloned().collect();
            self.state.handed = through;
            self.actions.push(Action::Apply { through, entries });
        }
    }

    pub(super) fn tick_state(&mut self) {
        if self.me().is_none() || self.identity.rejoin.is_some() {
            return;
        }
        let terms = &self.storage().terms;
        let term_at = |index: Index| terms.term(index).unwrap_or(terms.base().term);
        if let Some(index) = self.state.audit.outvoted_at(self.membership(), term_at) {
            let why = format!("this node's state differs from a majority's at index {index}");
            return self.renew(Rejoin::Wipe, &why);
        }
        self.trim();
        self.fetch_if_needed();
    }

    fn trim(&mut self) {
        let base = self.storage().terms.base().index;
        // Above the tidemark, a relaxed entry may be on this disk alone: it must outlive the state.
        let through = self.state.flushed.min(self.durable_commit()).min(self.tidemark());
        let rotten = self.state.rot > base;
        if rotten
            && self.state.applied > self.state.flushed.max(self.state.rot - 1)
            && self.now.is_multiple_of(4 * ELECTION_TICKS)
        {
            self.actions.push(Action::SnapshotState);
        }
        if through <= base || self.saved.stuck_ticks >= ELECTION_TICKS {
            return;
        }
        // The state has everything that rotten entries held, so dropping them is the repair.
        let retains = !rotten && self.space == Space::Ample;
        let retain_bytes = if retains { self.config.retain_bytes } else { 0 };
        match self.pinned().filter(|pinned| *pinned < through && !rotten) {
            None => drop(self.submit(Op::TruncatePrefix { through, retain_bytes })),
            Some(pinned) => {
                self.submit(Op::TruncatePrefix { through: pinned, retain_bytes });
                let retain_bytes = retain_bytes.saturating_add(self.config.pin_bytes_max);
                self.submit(Op::TruncatePrefix { through, retain_bytes });
            }
        }
    }

    fn fetch_if_needed(&mut self) {
        let fetch = &self.state.fetch;
        let resting = fetch.failed.is_some_and(|at| self.now < at + ELECTION_TICKS);
        // The next boot would wipe a checkpoint from a disk that has yet to record its cluster.
        if fetch.running || resting || self.durability.is_saving() {
            return;
        }
        let donor = if self.has_complete_state() { None } else { self.choose_donor() };
        let name = donor.as_ref().map(|(name, _)| name.clone());
        if (donor.is_some() || self.has_complete_state()) && name != self.identity.donor {
            self.identity.donor = name;
            self.note_unsaved(Unsaved::Prompt);
            self.state.fetch = Fetch { began: self.now, ..Fetch::default() };
        }
        if let Some((from, disk)) = donor {
            self.state.fetch.running = true;
            self.actions.push(Action::FetchState { from, disk, at_least: self.needed() });
        }
    }

    /// The chosen donor, unless it can no longer give.
    pub(super) fn donor(&self) -> Option<Name> {
        self.identity.donor.clone().filter(|name| self.donors().any(|it| it.name == *name))
    }

    /// Only a voter may give: what it has flushed is in every later leader's log.
    fn donors(&self) -> impl Iterator<Item = &Member> {
        let able = |voter: &&Member| {
            self.peers.present(voter, self.now).is_some_and(|report| {
                // One that waits for a checkpoint itself may still have the state that we need.
                let soon = if report.whole { self.config.lag_entries_max } else { 0 };
                report.applied + soon >= self.needed().max(Index(1)) && !report.health.stalled
            })
        };
        self.membership().voters().filter(able)
    }

    /// Nodes that fetch at the same time take different followers, since each has one budget.
    fn own_turn(&self, donors: &[&Member]) -> usize {
        let followers = donors.iter().filter(|it| it.disk.0 != self.raft.leader_id).count();
        let gives = |name: &Name| donors.iter().any(|donor| donor.name == *name);
        let ahead = |voter: &&Member| voter.name < self.config.name && !gives(&voter.name);
        self.membership().voters().filter(ahead).count() % followers.max(1)
    }

    fn choose_donor(&self) -> Option<(Name, DiskId)> {
        let mut donors: Vec<&Member> = self.donors().collect();
        donors.sort_by_key(|voter| (voter.disk.0 == self.raft.leader_id, &voter.name));

        let fetch = &self.state.fetch;
        let current = self.identity.donor.as_ref();
        let chosen = match donors.iter().position(|voter| Some(&voter.name) == current) {
            Some(at) if fetch.failures < FAILURES_MAX => at,
            Some(at) => (at + 1) % donors.len(),
            None => {
                let failed = fetch.failed.unwrap_or(fetch.began);
                let wait = (failed - fetch.began).clamp(DONOR_WAIT_TICKS_MIN, DONOR_WAIT_TICKS_MAX);
                if current.is_some() && self.now < failed + wait {
                    return None;
                }
                self.own_turn(&donors)
            }
        };
        donors.get(chosen).map(|voter| (voter.name.clone(), voter.disk))
    }
}
