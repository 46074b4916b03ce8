//! Wraps raft-rs. This is the only file that reads or writes the fields of `raft::Raft`, so it is
//! the one to review when raft-rs is upgraded.
//!
//! We drive `raft::Raft` rather than `RawNode`, whose `Ready` holds every message of a follower
//! until the entries are synced, and reads every committed entry back. We need neither.
//!
//! raft-rs trusts its peers and its disk more than we can. So [`Consensus::step`] removes from a
//! message what would make raft-rs panic, and [`Consensus::drain_messages`] withholds its
//! acknowledgements, which it makes before the entries have reached the disk.

use bytes::Bytes;
pub(crate) use raft::StateRole as RaftRole;
use raft::eraftpb::{ConfChangeSingle, ConfChangeType, ConfChangeV2, MessageType};
use raft::{INVALID_ID, ProgressState, Raft};
use tidemark_kv::link;
use tidemark_log::{Entry, Index, Position, Term, Terms};
use tidemark_mutant::mutant;

use crate::config::{ELECTION_TICKS, HEARTBEAT_TICKS};
use crate::ids::DiskId;
use crate::node::durability::Acknowledgeable;
use crate::node::log_view::LogView;
use crate::protocol::entry::{kind_of, raft_entry, take_log_entry};
use crate::protocol::message::{RaftMessage, position};
use crate::protocol::shared_entries::SharedEntries;
use crate::saved::hashes::Hashes;
use crate::saved::membership::{Member, Membership, Role};
use crate::saved::progress::CommitStatus;

/// The most that one append carries.
pub(crate) const APPEND_BYTES_MAX: u64 = 256 << 10;
/// The most appends that a follower may have yet to acknowledge. It bounds the memory that a
/// slow follower takes. The leader paces its appends, so a healthy follower stays below it.
const APPENDS_IN_FLIGHT_MAX: usize = 32;

/// What a leader knows about the replication to one member.
#[derive(Clone, Copy, Debug)]
pub(crate) struct FollowerProgress {
    /// The last index that the member has acknowledged.
    pub matched: Index,
    /// The first index that the next append to it will carry.
    pub next: Index,
    /// How many appends it has yet to acknowledge.
    pub in_flight: usize,
    /// Whether the leader is still looking for the point at which their logs agree.
    pub is_probing: bool,
    /// Whether the leader must hear from it before sending more.
    pub is_paused: bool,
}

impl FollowerProgress {
    fn of(progress: &raft::Progress) -> Self {
        Self {
            matched: Index(progress.matched),
            next: Index(progress.next_idx),
            in_flight: progress.ins.count(),
            is_probing: progress.state == ProgressState::Probe,
            is_paused: progress.is_paused(),
        }
    }
}

/// What raft-rs wants to send.
pub(crate) enum Outgoing {
    /// The leader of the current term should be told of this index once the log holds it safely.
    AckDue { leader: DiskId, index: Index },
    /// Any other message.
    Message(RaftMessage, SharedEntries),
}

/// The Raft state machine, with the part of the log that is in memory.
pub(crate) struct Consensus {
    raft: Raft<LogView>,
    /// What this process puts in the first entry of a term, so that no other makes the same one.
    nonce: u64,
    /// This node's proposals that have yet to be stored, each with its hash.
    proposed: Vec<(Position, u64)>,
    /// The shared entries of raft-rs's first unsent messages, one for each.
    shared: Vec<SharedEntries>,
    /// The last list among those. A leader's log only grows, so it holds until this node is elected again.
    latest_shared: SharedEntries,
}

impl Consensus {
    /// A follower that knows no members yet.
    pub fn new(disk: DiskId, term: Term, vote: Option<u64>, terms: Terms, nonce: u64) -> Self {
        let config = raft::Config {
            id: disk.0,
            election_tick: ELECTION_TICKS as usize,
            heartbeat_tick: HEARTBEAT_TICKS as usize,
            max_size_per_msg: APPEND_BYTES_MAX,
            max_inflight_msgs: APPENDS_IN_FLIGHT_MAX,
            check_quorum: true,
            pre_vote: true,
            // A follower hears of a commit with the next append or heartbeat. A message of its
            // own would double their number, so `Leadership` sends one only if a read may wait for it.
            skip_bcast_commit: true,
            ..Default::default()
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let mut raft = Raft::new(&config, LogView::new(terms), &logger)
            .expect("the configuration is fixed and valid");
        // raft-rs would commit whatever a majority has acknowledged, confirmed or not. With commit
        // groups enabled and none assigned, it waits for every voter, and it never hears of
        // [the leader's own log](Self::acknowledge_own_log). So only the leader's count commits.
        raft.enable_group_commit(true);
        raft.term = term.0;
        raft.vote = vote.unwrap_or(INVALID_ID);
        Self {
            raft,
            nonce,
            proposed: Vec::new(),
            shared: Vec::new(),
            latest_shared: SharedEntries::default(),
        }
    }

    // Terms, roles and elections.

    pub fn term(&self) -> Term {
        Term(self.raft.term)
    }

    pub fn vote(&self) -> Option<u64> {
        (self.raft.vote != INVALID_ID).then_some(self.raft.vote)
    }

    pub fn role(&self) -> RaftRole {
        self.raft.state
    }

    pub fn leader(&self) -> Option<DiskId> {
        (self.raft.leader_id != INVALID_ID).then_some(DiskId(self.raft.leader_id))
    }

    /// Stops believing that the leader is alive, which also frees this node to vote for another.
    pub fn forget_leader(&mut self) {
        self.raft.leader_id = INVALID_ID;
    }

    /// The ticks since this node last heard from a leader, granted a vote or campaigned.
    pub fn silent_ticks(&self) -> u64 {
        self.raft.election_elapsed as u64
    }

    pub fn set_silent_ticks(&mut self, ticks: u64) {
        self.raft.election_elapsed = ticks as usize;
    }

    /// Starts a pre-vote.
    pub fn campaign(&mut self) {
        self.step(RaftMessage { msg_type: MessageType::MsgHup, ..Default::default() });
    }

    /// Becomes a follower in `term`, with no known leader.
    pub fn become_follower(&mut self, term: Term) {
        assert!(term >= self.term(), "a term never falls");
        self.raft.become_follower(term.0, INVALID_ID);
    }

    /// Sends heartbeats when they are due, and steps down if a majority has stopped answering.
    pub fn tick_as_leader(&mut self) {
        assert_eq!(self.role(), RaftRole::Leader, "raft-rs would draw a timeout of its own");
        self.raft.tick();
    }

    pub fn send_heartbeats(&mut self) {
        self.raft.ping();
    }

    pub fn transfer_leadership(&mut self, successor: DiskId) {
        let msg_type = MessageType::MsgTransferLeader;
        self.step(RaftMessage { msg_type, from: successor.0, ..Default::default() });
    }

    /// Like [`Self::transfer_leadership`], but does not wait for the successor to catch up.
    pub fn transfer_leadership_now(&mut self, successor: DiskId) {
        self.transfer_leadership(successor);
        self.raft.send_timeout_now(successor.0);
    }

    pub fn is_transferring_leadership(&self) -> bool {
        self.raft.lead_transferee.is_some()
    }

    /// Tells raft-rs how the membership has changed. For a leader that is a single step.
    pub fn change_membership(&mut self, previous: &Membership, next: &Membership) {
        let newly = |role: Role| {
            next.members.iter().filter(move |member: &&Member| {
                member.role == role && previous.member(member.disk).is_none_or(|it| it.role != role)
            })
        };
        let removed = previous.members.iter().filter(|member| next.member(member.disk).is_none());
        // Voters come first, because raft-rs refuses any step that leaves none.
        let steps = (newly(Role::Voter).map(|member| (ConfChangeType::AddNode, member)))
            .chain(newly(Role::Learner).map(|member| (ConfChangeType::AddLearnerNode, member)))
            .chain(removed.map(|member| (ConfChangeType::RemoveNode, member)));
        for (change_type, member) in steps {
            let step =
                ConfChangeSingle { change_type, node_id: member.disk.0, ..Default::default() };
            let change = ConfChangeV2 { changes: vec![step].into(), ..Default::default() };
            self.raft.apply_conf_change(&change).expect("one step, and a voter remains");
        }
    }

    // Messages.

    /// Gives raft-rs a message, without any index whose term we cannot confirm.
    pub fn step(&mut self, mut message: RaftMessage) {
        match message.msg_type {
            // Only index zero has term zero, and raft-rs gives that term to any index that it lacks.
            MessageType::MsgAppend if message.log_term == 0 && message.index != 0 => return,
            MessageType::MsgAppend => self.skip_committed_entries(&mut message),
            // A node that lost its tail has less than the leader thinks, and raft-rs would panic.
            MessageType::MsgHeartbeat
                if !self.log().holds(position(message.commit_term, message.commit)) =>
            {
                message.commit = 0;
            }
            // Given a commit index in a vote, raft-rs reads every entry up to it at once.
            MessageType::MsgRequestPreVote
            | MessageType::MsgRequestVote
            | MessageType::MsgRequestPreVoteResponse
            | MessageType::MsgRequestVoteResponse
            | MessageType::MsgTimeoutNow => message.commit = 0,
            _ => {}
        }
        // Before it campaigns, raft-rs searches the entries that it takes for unapplied for changes
        // of membership. Ours are not in a form that it knows, so there is nothing to find.
        self.raft.raft_log.applied = self.raft.raft_log.committed;
        let was_leader = self.role() == RaftRole::Leader;
        let is_acknowledgement = message.msg_type == MessageType::MsgAppendResponse;
        let step = |this: &mut Self| {
            this.raft.step(message).expect("only a proposal can be refused, and none is stepped");
        };
        if was_leader && is_acknowledgement {
            return self.sharing_entries(step);
        }
        step(self);
        if !was_leader && self.role() == RaftRole::Leader {
            self.latest_shared = SharedEntries::default();
            self.link_first_entry();
        }
    }

    /// raft-rs has just made the term's first entry, which is empty, and has put it in appends. This
    /// gives it a link and a nonce.
    fn link_first_entry(&mut self) {
        let index = self.next_index() - 1;
        let payload = link::join(self.hash_at(index - 1), self.nonce.to_le_bytes().to_vec().into());
        let Raft { r, msgs, .. } = &mut self.raft;
        let sent = msgs.iter_mut().flat_map(|message| message.entries.iter_mut());
        let term = r.term;
        for entry in r.raft_log.unstable.entries.iter_mut().chain(sent) {
            if (entry.term, entry.index) == (term, index.0) {
                entry.data = payload.clone();
            }
        }
    }

    /// Like [`LogView::hash`] as far as that is in memory, and also for an entry that is not stored yet.
    fn hash_at(&self, index: Index) -> Option<u64> {
        mutant!(NoLinks => return None);
        match self.raft.raft_log.unstable_entries().iter().rfind(|it| it.index == index.0) {
            Some(entry) => Some(match self.proposed.last() {
                Some(&(at, hash)) if at == position(entry.term, entry.index) => hash,
                _ => link::hash_of_parts(kind_of(entry), &entry.data),
            }),
            None => self.log().hash(index).ok()?,
        }
    }

    /// raft-rs ignores all of an append that begins before the commit index, and the leader notices
    /// only at its next heartbeat. That happens because a follower also learns of commits by other ways.
    fn skip_committed_entries(&self, append: &mut RaftMessage) {
        let committed = self.committed();
        let Some(known) = committed.index.0.checked_sub(append.index + 1) else { return };
        if append.entries.get(known as usize).is_some_and(|entry| entry.term == committed.term.0) {
            append.entries = append.take_entries().into_iter().skip(known as usize + 1).collect();
            append.index = committed.index.0;
            append.log_term = committed.term.0;
        }
    }

    /// Passes on everything that raft-rs wants to send, in order.
    pub fn drain_messages(&mut self, mut send: impl FnMut(Outgoing)) {
        let mut messages = std::mem::take(&mut self.raft.msgs);
        let mut all_shared = std::mem::take(&mut self.shared).into_iter();
        for mut message in messages.drain(..) {
            let shared = all_shared.next().unwrap_or_default();
            match message.msg_type {
                MessageType::MsgAppendResponse if !message.reject && message.index > 0 => {
                    if message.term == self.raft.term {
                        let (leader, index) = (DiskId(message.to), Index(message.index));
                        send(Outgoing::AckDue { leader, index });
                    }
                    continue;
                }
                MessageType::MsgHeartbeat => {
                    let term = self.log().terms().term(Index(message.commit));
                    message.commit_term = term.unwrap_or_default().0;
                }
                _ => {}
            }
            send(Outgoing::Message(message, shared));
        }
        // The allocation is used again.
        self.raft.msgs = messages;
    }

    /// The message that acknowledges the log to the leader, unless that entry has left the log.
    pub fn acknowledgement(&self, leader: DiskId, held: Acknowledgeable) -> Option<RaftMessage> {
        let held = self.log().position(held.index())?;
        Some(RaftMessage {
            msg_type: MessageType::MsgAppendResponse,
            from: self.raft.id,
            to: leader.0,
            term: self.raft.term,
            index: held.index.0,
            log_term: held.term.0,
            ..Default::default()
        })
    }

    /// The message which tells the leader that this log lacks the entry after its last. It acknowledges nothing.
    pub fn rejection(&self, leader: DiskId) -> RaftMessage {
        let next = self.next_index();
        RaftMessage {
            msg_type: MessageType::MsgAppendResponse,
            from: self.raft.id,
            to: leader.0,
            term: self.raft.term,
            index: next.0,
            reject: true,
            reject_hint: (next - 1).0,
            ..Default::default()
        }
    }

    /// Notes how far this node's own log counts, without letting raft-rs count it towards a commit.
    pub fn acknowledge_own_log(&mut self, held: Acknowledgeable) {
        if let Some(held) = self.log().position(held.index()) {
            self.raft.raft_log.maybe_persist(held.index.0, held.term.0);
        }
    }

    // The commit index.

    pub fn commit_index(&self) -> Index {
        Index(self.raft.raft_log.committed)
    }

    pub fn committed(&self) -> Position {
        self.log().position(self.commit_index()).expect("the commit index is within the log")
    }

    /// Takes `position` as committed if the log holds it, and returns whether it does.
    pub fn commit_if_held(&mut self, position: Position) -> bool {
        let is_held = self.log().holds(position);
        if is_held {
            self.raft.raft_log.commit_to(position.index.0);
        }
        is_held
    }

    /// Commits an index that a quorum has acknowledged to this leader. As always in Raft, an entry
    /// commits by being counted only if it is of the leader's own term.
    pub fn commit_acknowledged(&mut self, index: Index) {
        assert_eq!(self.role(), RaftRole::Leader, "only a leader counts acknowledgements");
        let term = self.raft.term;
        if self.raft.raft_log.maybe_commit(index.0, term) && self.raft.should_bcast_commit() {
            self.raft.bcast_append();
        }
    }

    pub fn commit_status(&self, position: Position) -> CommitStatus {
        let committed = self.committed();
        if position.index > committed.index {
            // Terms never fall along a log, so no entry of an earlier term can follow.
            let is_too_late = committed.term > position.term;
            return if is_too_late { CommitStatus::Overwritten } else { CommitStatus::Unknown };
        }
        if committed.term == position.term {
            return CommitStatus::Committed;
        }
        match self.log().terms().term(position.index) {
            Some(term) if term == position.term => CommitStatus::Committed,
            Some(_) => CommitStatus::Overwritten,
            None => CommitStatus::Unknown,
        }
    }

    // The log.

    /// The log, without the entries that [`Self::take_new_entries`] has yet to return.
    pub fn log(&self) -> &LogView {
        self.raft.store()
    }

    pub fn next_index(&self) -> Index {
        Index(self.raft.raft_log.last_index() + 1)
    }

    /// The link of the entry at [`Self::next_index`].
    pub fn next_link(&self) -> Option<u64> {
        self.hash_at(self.next_index() - 1)
    }

    pub fn tick_log(&mut self) {
        self.raft.mut_store().tick();
    }

    pub fn hashes_mut(&mut self) -> &mut Hashes {
        &mut self.raft.mut_store().hashes
    }

    /// Notes the hash of an entry that was read back, unless it has been replaced meanwhile.
    ///
    /// A read of entry 10 hangs, a new leader replaces that entry, and the new one is asked for in its
    /// turn. If the first read answered for it, this log would seem to have forked from the leader's.
    pub fn handle_log_read(&mut self, from: Index, entries: &[Entry]) {
        if entries.first().is_some_and(|entry| !self.log().holds(entry.position())) {
            self.hashes_mut().abandon_read(from);
        } else {
            self.hashes_mut().finish_read(from, entries);
        }
    }

    pub fn append_as_leader(&mut self, kind: u8, body: Bytes) -> Position {
        assert_eq!(self.role(), RaftRole::Leader, "only a leader proposes");
        let position = Position { term: self.term(), index: self.next_index() };
        let payload = link::join(self.next_link(), body);
        self.proposed.push((position, link::hash_of_parts(kind, &payload)));
        // This is `RaftLog::append` at the end of the log, without its clone.
        let (entry, unstable) =
            (raft_entry(position, kind, payload), &mut self.raft.raft_log.unstable);
        unstable.entries_size += raft::util::entry_approximate_size(&entry);
        unstable.entries.push(entry);
        position
    }

    /// Appends entries that no leader has sent. They must continue the log. This node becomes a follower, in
    /// their term at least.
    pub fn extend(&mut self, entries: &[raft::eraftpb::Entry]) {
        assert_ne!(self.role(), RaftRole::Leader, "a leader appends only its own entries");
        assert_eq!(Index(entries[0].index), self.next_index(), "an extension replaces nothing");
        self.become_follower(self.term().max(Term(entries[entries.len() - 1].term)));
        self.raft.raft_log.append(entries);
    }

    /// Takes the entries that raft-rs has appended. Pass them to [`Self::store`] at once.
    pub fn take_new_entries(&mut self) -> Vec<Entry> {
        let log = &mut self.raft.raft_log;
        let entries: Vec<Entry> = log.unstable.entries.iter_mut().map(take_log_entry).collect();
        if let Some(last) = entries.last() {
            log.stable_entries(last.index.0, last.term.0);
        }
        entries
    }

    /// Adds entries to [`Self::log`]. If they replace others, returns the last one that is kept.
    pub fn store(&mut self, entries: &[Entry]) -> Option<Position> {
        let first = entries.first()?.index;
        let log = self.raft.mut_store();
        let kept = (first <= log.last().index).then(|| {
            log.truncate_suffix(first);
            log.last()
        });
        let mut proposed = self.proposed.drain(..).peekable();
        for entry in entries {
            let known = proposed.next_if(|(at, _)| *at == entry.position());
            log.append(entry.clone(), known.map_or_else(|| link::hash_of(entry), |(_, hash)| hash));
        }
        kept
    }

    /// Removes entries although no leader has replaced them.
    pub fn truncate_suffix(&mut self, from: Index) {
        assert!(from > self.commit_index(), "a committed entry is never removed");
        let log = &mut self.raft.raft_log;
        assert!(log.unstable_entries().is_empty(), "new entries must be stored first");
        log.store.truncate_suffix(from);
        log.unstable.offset = from.0;
        log.persisted = log.persisted.min(from.0 - 1);
    }

    /// Forgets the entries up to `base`, which the log has removed.
    pub fn truncate_prefix(&mut self, base: Index) {
        assert!(base <= self.commit_index(), "only committed entries leave the front of the log");
        self.raft.mut_store().truncate_prefix(base);
    }

    /// Empties the log, to go on after `base`, which is committed.
    pub fn reset_log(&mut self, base: Position) {
        assert_eq!(self.role(), RaftRole::Follower, "only a follower gives up its log");
        assert!(base.term <= self.term(), "a log holds no entry of a future term");
        let log = &mut self.raft.raft_log;
        assert!(log.unstable_entries().is_empty(), "new entries must be stored first");
        log.store = LogView::new(Terms::new(base));
        log.unstable.offset = base.index.0 + 1;
        log.persisted = log.persisted.min(log.committed);
        log.committed = base.index.0;
        log.applied = base.index.0;
    }

    /// Drops written entries from memory, oldest first, while more than `bytes_max` are held.
    pub fn evict(&mut self, written: Index, bytes_max: usize) {
        let uncommitted = self.next_index().0 - self.commit_index().0;
        self.hashes_mut().evict(uncommitted);
        self.raft.mut_store().evict(written, bytes_max);
    }

    // Replication to the followers.

    pub fn progress(&self, disk: DiskId) -> Option<FollowerProgress> {
        self.raft.prs().get(disk.0).map(FollowerProgress::of)
    }

    /// The last index that a member has acknowledged to this leader.
    pub fn matched(&self, disk: DiskId) -> Option<Index> {
        let progress = self.raft.prs().get(disk.0)?;
        Some(Index(if disk.0 == self.raft.id {
            self.raft.raft_log.persisted
        } else {
            progress.matched
        }))
    }

    /// The progress of every member but this one.
    pub fn followers(&self) -> impl Iterator<Item = (DiskId, FollowerProgress)> {
        let others = self.raft.prs().iter().filter(|(id, _)| **id != self.raft.id);
        others.map(|(id, progress)| (DiskId(*id), FollowerProgress::of(progress)))
    }

    pub fn send_append(&mut self, follower: DiskId) {
        self.raft.send_append(follower.0);
    }

    /// Sends appends until the follower has been sent the whole log, or may be sent no more.
    pub fn send_all_that_fits(&mut self, follower: DiskId) {
        let next = |this: &Self| this.progress(follower).map(|progress| progress.next);
        self.sharing_entries(|this| {
            while let Some(before) = next(this).filter(|next| *next < this.next_index()) {
                this.send_append(follower);
                if next(this) == Some(before) {
                    break;
                }
            }
        });
    }

    /// Runs `send`, whose appends then [share](SharedEntries) their entries.
    fn sharing_entries(&mut self, send: impl FnOnce(&mut Self)) {
        self.raft.mut_store().shows_ends_only = true;
        send(self);
        self.raft.mut_store().shows_ends_only = false;
        let Raft { r, msgs, .. } = &mut self.raft;
        for message in &mut msgs[self.shared.len()..] {
            let recent = |from, through| r.raft_log.store.recent(from, through);
            self.shared.push(self.latest_shared.split_from(message, recent));
        }
    }

    /// Sends one append with entries that were read back from the log, which the follower needs next.
    pub fn send_old_entries(&mut self, follower: DiskId, entries: Vec<Entry>) {
        self.raft.mut_store().offer_old_entries(entries);
        self.send_append(follower);
        self.raft.mut_store().offer_old_entries(Vec::new());
    }

    /// Takes the appends in flight to a follower for lost, and goes back to its last acknowledgement.
    pub fn probe(&mut self, follower: DiskId) {
        if let Some(progress) = self.raft.mut_prs().get_mut(follower.0) {
            progress.become_probe();
        }
    }

    /// Like [`Self::probe`], but sends nothing until the follower answers the next heartbeat.
    pub fn probe_after_heartbeat(&mut self, follower: DiskId) {
        if let Some(progress) = self.raft.mut_prs().get_mut(follower.0) {
            progress.become_probe();
            progress.pause();
        }
    }

    /// Forgets all that a follower has acknowledged, and probes it from the end of the log.
    pub fn rewind(&mut self, follower: DiskId) {
        let next_index = self.next_index();
        if let Some(progress) = self.raft.mut_prs().get_mut(follower.0) {
            progress.matched = 0;
            progress.become_probe();
            progress.next_idx = next_index.0;
            self.send_append(follower);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{at, context, disk, message_from};
    use tidemark_log::Mode;

    #[test]
    fn a_heartbeat_commits_only_an_entry_that_the_log_holds() {
        let mut raft = context(Mode::Strict, 3).raft;
        let heartbeat = |commit_term, commit| RaftMessage {
            commit_term,
            commit,
            ..message_from(1, MessageType::MsgHeartbeat, 2)
        };
        raft.step(heartbeat(1, 50));
        raft.step(heartbeat(2, 8));
        assert_eq!((raft.leader(), raft.commit_index()), (Some(disk(1)), Index(0)));
        raft.step(heartbeat(1, 8));
        assert_eq!(raft.commit_index(), Index(8));
    }

    #[test]
    fn an_entry_that_replaces_an_unstored_proposal_has_its_own_hash() {
        let mut raft = crate::testing::leader_context(Mode::Strict, 3).raft;
        let [kept, _] = ["kept", "lost"].map(|it| raft.append_as_leader(0, it.into()));
        raft.step(RaftMessage {
            log_term: kept.term.0,
            index: kept.index.0,
            entries: vec![raft_entry(at(3, kept.index.0 + 1), 0, "other".into())].into(),
            ..message_from(1, MessageType::MsgAppend, 3)
        });
        let entries = raft.take_new_entries();
        raft.store(&entries);
        assert_eq!(entries.last().unwrap().payload, "other");
        for entry in &entries {
            assert_eq!(raft.log().hash(entry.index), Ok(Some(link::hash_of(entry))));
        }
    }

    #[test]
    fn an_entry_is_overwritten_once_a_later_term_has_committed() {
        let mut raft = context(Mode::Strict, 3).raft;
        assert!(raft.commit_if_held(at(1, 5)));
        assert_eq!(raft.commit_status(at(1, 5)), CommitStatus::Committed);
        assert_eq!(raft.commit_status(at(1, 6)), CommitStatus::Unknown);
        raft.become_follower(Term(2));
        raft.reset_log(at(2, 20));
        assert_eq!(raft.commit_status(at(1, 6)), CommitStatus::Unknown);
        assert_eq!(raft.commit_status(at(1, 20)), CommitStatus::Overwritten);
        assert_eq!(raft.commit_status(at(1, 21)), CommitStatus::Overwritten);
    }
}
