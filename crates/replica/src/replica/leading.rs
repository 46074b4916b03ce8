//! What only a leader does: proposals, old entries for followers, and giving way.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use raft::eraftpb::{self, MessageType};
use raft::{ProgressState, StateRole};
use tidemark_log::{Entry, Index, Mode, Position};

use super::Replica;
use super::confirm::Rounds;
use super::consensus::position;
use super::persist::Unsaved;
use crate::config::{ELECTION_TICKS, REPORT_TICKS};
use crate::report::Orders;
use crate::storage::raft_entry;
use crate::{Action, DiskId, Kind, Loss, Member, Mutant, early_commit};

/// Appends of old entries that one follower may have yet to acknowledge. They are large.
const OLD_APPENDS_IN_FLIGHT_MAX: usize = 4;

/// It dies with the term.
pub(super) struct Leading {
    term: u64,
    /// The last of the entries that open the term.
    pub opening: Index,
    /// The end of the log at the last poll. No message has carried anything later.
    pub announced: Index,
    pub rounds: Rounds,
    followers: BTreeMap<DiskId, Follower>,
    /// The sizes of proposals that are not yet committed.
    uncommitted: VecDeque<(Index, usize)>,
    uncommitted_bytes: usize,
    /// The last rotten entry that a follower needs before it can commit, and since when.
    unreadable: Option<(Index, u64)>,
}

#[derive(Default)]
struct Follower {
    /// Where its doubt ends, if it has one (rule 2).
    target: Option<Position>,
    diverged: bool,
    /// The first index of the read of old entries that is under way for it.
    reading: Option<Index>,
    /// What it had acknowledged when it was last checked for a stall.
    matched: u64,
    /// How far it has said that it has synced, since it last started.
    synced: Index,
    /// How often it has been asked to take over, and has not.
    offers: u32,
}

impl Leading {
    pub fn note_synced(&mut self, disk: DiskId, index: Index) {
        let follower = self.followers.entry(disk).or_default();
        follower.synced = follower.synced.max(index);
    }

    pub fn synced(&self, disk: DiskId) -> Index {
        self.followers.get(&disk).map_or(Index(0), |follower| follower.synced)
    }
}

impl Replica {
    /// Whether this node leads, and has applied everything from before its term. Only then does
    /// its state, with what it has proposed since, show every write that can ever commit.
    pub fn may_evaluate(&self) -> bool {
        self.leading.as_ref().is_some_and(|leading| self.state.applied >= leading.opening)
            && self.has_complete_state()
    }

    /// Whether a proposal is welcome now.
    pub fn has_room(&self) -> bool {
        let Some(leading) = &self.leading else { return false };
        self.raft.lead_transferee.is_none()
            && !self.is_sitting_out()
            && self.membership().voters_min == 0
            && leading.uncommitted_bytes.max(self.durability.unwritten_bytes())
                < self.config.backlog_bytes_max
    }

    /// Whether this node is passing leadership on.
    pub fn is_handing_over(&self) -> bool {
        self.is_leader() && self.raft.lead_transferee.is_some()
    }

    /// The index that the next proposal will have.
    pub fn next_index(&self) -> Index {
        Index(self.raft.raft_log.last_index() + 1)
    }

    /// Appends the effects of a write. Only for a leader that [has room](Self::has_room).
    pub fn propose(&mut self, effects: Bytes) -> Position {
        self.append_as_leader(Kind::Effects, effects)
    }

    /// Passes leadership to `successor`, or to the fittest voter. Returns whether there is one.
    pub fn hand_over(&mut self, successor: Option<DiskId>) -> bool {
        let chosen = |voter: &Member| successor.is_none_or(|id| id == voter.public_id());
        let handing_over = self.is_leader() && self.hand_over_to(|_, voter| chosen(voter));
        self.settle();
        handing_over
    }

    /// Takes the entries that [`Action::ReadLog`] asked for; none, if they could not be read.
    pub fn handle_log_read(&mut self, from: Index, entries: Vec<Entry>) {
        self.settle();
        let Some(leading) = &mut self.leading else { return };
        let waiting: Vec<DiskId> = (leading.followers.iter_mut())
            .filter_map(|(disk, it)| it.reading.take_if(|first| *first == from).map(|_| *disk))
            .collect();
        if entries.is_empty()
            && !waiting.is_empty()
            && (self.raft.raft_log.committed + 1..=self.state.rot.0).contains(&from.0)
            && leading.unreadable.is_none_or(|(first, _)| from > first)
        {
            leading.unreadable = Some((from, self.now));
        }
        // The read may be from an earlier term of ours. If its last entry stands, they all do.
        if !entries.last().is_some_and(|last| self.storage().holds(last.position())) {
            // Try again after the next heartbeat, not at once.
            for disk in waiting {
                if let Some(progress) = self.raft.mut_prs().get_mut(disk.0) {
                    progress.become_probe();
                    progress.pause();
                }
            }
            return;
        }
        self.raft.mut_store().lent = entries;
        for disk in waiting {
            if self.raft.prs().get(disk.0).is_some_and(|progress| progress.next_idx == from.0) {
                self.raft.send_append(disk.0);
            }
        }
        self.raft.mut_store().lent = Vec::new();
    }

    pub(super) fn append_as_leader(&mut self, kind: Kind, payload: Bytes) -> Position {
        let position = Position { term: self.term(), index: self.next_index() };
        let leading = self.leading.as_mut().expect("only a leader proposes");
        leading.uncommitted.push_back((position.index, payload.len()));
        leading.uncommitted_bytes += payload.len();
        self.raft.raft_log.append(&[raft_entry(position, kind as u8, payload)]);
        position
    }

    /// Takes up or lays down the leader's duties, if raft-rs has changed roles.
    pub(super) fn follow_role(&mut self) {
        let leads = self.raft.state == StateRole::Leader;
        self.leading.take_if(|leading| !leads || leading.term != self.raft.term);
        if !leads || self.leading.is_some() {
            return;
        }
        // raft-rs has just appended the term's first entry.
        let first = self.next_index() - 1;
        let in_doubt = self.voting.won_in_doubt;
        let voids = if in_doubt && crate::lacks(Mutant::NoVoidEntries) { self.window() } else { 0 };
        self.leading = Some(Leading {
            term: self.raft.term,
            opening: first + voids,
            announced: first,
            rounds: Rounds::default(),
            followers: BTreeMap::new(),
            uncommitted: VecDeque::new(),
            uncommitted_bytes: 0,
            unreadable: None,
        });
        tracing::info!(term = self.raft.term, "elected leader");
        // Rule 5. Every lost write was within W of some voter's flush, and our log is the
        // longest, so these fill every index that one can have had.
        for _ in 0..voids {
            self.append_as_leader(Kind::Void, Bytes::new());
        }
        if in_doubt {
            self.note_loss(Some(Loss { term: self.term(), from: first, through: first + voids }));
        }
        self.gossip.target =
            Some((self.term(), Position { term: self.term(), index: first + voids }));
    }

    pub(super) fn note_loss(&mut self, loss: Option<Loss>) {
        if let Some(loss) = loss.filter(|loss| Some(*loss) > self.identity.loss) {
            tracing::error!("{loss}");
            self.identity.loss = Some(loss);
            self.note_unsaved(Unsaved::Prompt);
        }
    }

    /// Rule 2: a follower that has restarted may hold less than it acknowledged.
    pub(super) fn rewind(&mut self, disk: DiskId) {
        let Some(leading) = &mut self.leading else { return };
        leading.followers.remove(&disk);
        let next_index = self.next_index().0;
        if let Some(progress) = self.raft.mut_prs().get_mut(disk.0)
            && crate::lacks(Mutant::NoRewind)
        {
            progress.matched = 0;
            progress.become_probe();
            progress.next_idx = next_index;
            self.raft.send_append(disk.0);
        }
    }

    /// A follower acknowledges what it holds as committed without comparing terms, so we do.
    pub(super) fn believes_acknowledgement(&mut self, message: &eraftpb::Message) -> bool {
        let claimed = position(message.log_term, message.index);
        let agrees = message.term != self.raft.term
            || claimed.index < self.storage().terms.base().index
            || self.storage().holds(claimed);
        if !agrees && let Some(leading) = &mut self.leading {
            leading.followers.entry(DiskId(message.from)).or_default().diverged = true;
        }
        agrees
    }

    /// What this leader has to tell a member.
    pub(super) fn orders_for(&mut self, disk: DiskId) -> Option<Orders> {
        let opens = self.outbox.opens(disk)?;
        let next_index = Index(self.raft.prs().get(disk.0)?.next_idx);
        let (last, floor) = (self.last(), self.sendable_floor());
        let behind = (next_index <= floor.index).then_some(floor);
        let skip_to = behind.and_then(|floor| self.safe_to_skip().filter(|to| *to >= floor));
        let follower = self.leading.as_mut()?.followers.entry(disk).or_default();
        let target = *follower.target.get_or_insert(last);
        Some(Orders { opens, target, behind, skip_to, diverged: follower.diverged })
    }

    /// The position up to which a majority has both state and log. A follower that restarts its
    /// log there gives up nothing that the cluster could come to need.
    fn safe_to_skip(&self) -> Option<Position> {
        let held = self.membership().majority_reached(|voter| {
            if voter.disk == self.identity.disk {
                return self.has_complete_state().then(|| self.durable_commit());
            }
            let report = self.peers.present(voter, self.now)?;
            (report.whole && report.doubt.is_none()).then_some(report.standing.settled)
        })?;
        self.storage().position(held.min(self.committed().index))
    }

    /// The position after which this log can be read.
    pub(super) fn sendable_floor(&self) -> Position {
        let base = self.storage().terms.base();
        let rot = self.state.rot.min(self.committed().index);
        self.storage().position(rot).unwrap_or(base)
    }

    pub(super) fn tick_leading(&mut self) {
        self.raft.tick();
        self.follow_role();
        if self.leading.is_none() {
            tracing::warn!("no longer leading: a majority has stopped answering");
            return;
        }
        self.tick_confirm();
        if self.now.is_multiple_of(ELECTION_TICKS) {
            self.probe_stalled();
        }
        if self.cut_rot_that_cannot_commit() {
            return;
        }
        if self.raft.lead_transferee.is_some() {
            return;
        }
        self.give_way_if_unfit();
        if self.now.is_multiple_of(REPORT_TICKS) {
            self.tend_seats();
        }
    }

    /// raft-rs recovers from lost appends by sending the next, which draws a refusal. It cannot if
    /// the next is old, and we read none while so many seem to be in flight.
    fn probe_stalled(&mut self) {
        let first_recent = self.storage().first_recent();
        let Some(leading) = &mut self.leading else { return };
        for (id, progress) in self.raft.mut_prs().iter_mut() {
            let follower = leading.followers.entry(DiskId(*id)).or_default();
            let before = std::mem::replace(&mut follower.matched, progress.matched);
            if before == progress.matched
                && progress.next_idx < first_recent.0
                && progress.ins.count() >= OLD_APPENDS_IN_FLIGHT_MAX
            {
                progress.become_probe();
            }
        }
    }

    /// An entry that cannot be read can be sent to nobody, and until it commits no state covers it.
    /// Then this node has a damaged tail like any other: it cuts it off and is in doubt (rule 1).
    fn cut_rot_that_cannot_commit(&mut self) -> bool {
        let (committed, last) = (self.committed().index, self.last());
        let Some(leading) = &mut self.leading else { return false };
        leading.unreadable.take_if(|(from, _)| *from <= committed);
        let overdue = |(_, since): &(Index, u64)| self.now >= since + 2 * ELECTION_TICKS;
        let Some((from, _)) = leading.unreadable.filter(overdue) else { return false };
        tracing::error!("in doubt: entry {from} is damaged, and too few other members have it");
        self.step_down();
        self.gossip.target = None;
        self.state.rot = self.state.rot.min(from - 1);
        self.identity.doubt.ack_mark = self.identity.doubt.ack_mark.max(Some(last));
        self.note_unsaved(Unsaved::Binding);
        self.cut_log(from);
        true
    }

    fn give_way_if_unfit(&mut self) {
        let durable = self.durability.durable();
        if self.saved.stuck_ticks >= 2 * ELECTION_TICKS {
            // If every disk is as slow, an election would only make it worse.
            let flushes = |this: &Self, voter: &Member| {
                this.peers.latest(voter).is_some_and(|report| report.standing.settled > durable)
            };
            if self.hand_over_to(flushes) {
                tracing::warn!("giving way: this node's disk has stopped flushing");
            }
        } else if self.hand_over_to(Self::is_healthier) {
            let why =
                if self.stall().is_some() { "state has stalled" } else { "disk is nearly full" };
            tracing::warn!("giving way: this node's {why}");
        } else if !self.may_evaluate() && self.hand_over_to(Self::is_far_ahead) {
            tracing::info!("giving way to a node whose state is further along");
        }
    }

    /// Those who are fit take turns, since one may have hung after its last report of progress.
    fn hand_over_to(&mut self, fit: impl Fn(&Self, &Member) -> bool) -> bool {
        let committed = self.raft.raft_log.committed;
        let fitness = |voter: &Member| {
            let report = self.peers.present(voter, self.now)?;
            let matched = self.raft.prs().get(voter.disk.0)?.matched;
            let ready = report.whole
                && self.can_take_over(report.health)
                && report.doubt.is_none()
                && matched + self.config.lag_entries_max >= committed;
            let applying = report.applied.0 + self.config.lag_entries_max >= committed;
            let offers =
                self.leading.as_ref()?.followers.get(&voter.disk).map_or(0, |it| it.offers);
            (ready && fit(self, voter)).then_some((Reverse(offers), applying, matched, voter.disk))
        };
        let Some((.., successor)) = self.membership().voters().filter_map(fitness).max() else {
            return false;
        };
        let leading = self.leading.as_mut().expect("only a leader finds a successor");
        leading.followers.entry(successor).or_default().offers += 1;
        self.step(eraftpb::Message {
            msg_type: MessageType::MsgTransferLeader,
            from: successor.0,
            ..Default::default()
        });
        true
    }

    pub(super) fn poll_leading(&mut self) {
        let (last, committed) = (self.last().index, self.committed().index);
        let Some(leading) = &mut self.leading else { return };
        while let Some((_, bytes)) = leading.uncommitted.pop_front_if(|it| it.0 <= committed) {
            leading.uncommitted_bytes -= bytes;
        }
        let news = std::mem::replace(&mut leading.announced, last) < last;
        if news {
            self.send_to_quorum_first();
        }
        self.poll_confirm(news);
        self.read_old_entries();
    }

    /// The followers that are furthest along get every entry at once, as many as a commit needs. The
    /// rest get theirs when they have acknowledged the last, and so in fewer and larger batches.
    fn send_to_quorum_first(&mut self) {
        let others = self.raft.prs().iter().filter(|(id, _)| **id != self.raft.id);
        let mut others: Vec<_> =
            others.map(|(id, it)| (self.synced_on(DiskId(*id)), *id, it.ins.count())).collect();
        others.sort_unstable();
        let voters = self.membership().voters().count();
        let needed = match early_commit::quorum(voters) {
            quorum if self.config.tier == Mode::Strict && quorum <= voters => quorum - 1,
            _ => voters / 2,
        };
        for (place, (_, id, in_flight)) in others.into_iter().rev().enumerate() {
            if place < needed || in_flight == 0 {
                self.raft.send_append(id);
            }
        }
    }

    fn read_old_entries(&mut self) {
        let first_recent = self.storage().first_recent();
        let unreadable = self.sendable_floor().index;
        let Some(leading) = &mut self.leading else { return };
        for (id, progress) in self.raft.prs().iter() {
            let (disk, from) = (DiskId(*id), Index(progress.next_idx));
            let wanted = from > unreadable
                && from < first_recent
                && disk != self.identity.disk
                && !progress.is_paused()
                && (progress.state == ProgressState::Probe
                    || progress.ins.count() < OLD_APPENDS_IN_FLIGHT_MAX);
            if !wanted {
                continue;
            }
            let follower = leading.followers.entry(disk).or_default();
            if follower.reading.is_none() {
                follower.reading = Some(from);
                self.actions.push(Action::ReadLog { from, through: first_recent - 1 });
            }
        }
    }

    /// The lowest index that a follower which answers still needs, if this node leads.
    pub(super) fn pinned(&self) -> Option<Index> {
        self.leading.as_ref()?;
        let members = self.membership().members.iter();
        let present = members.filter(|member| self.peers.present(member, self.now).is_some());
        present.filter_map(|it| Some(Index(self.raft.prs().get(it.disk.0)?.matched))).min()
    }
}
