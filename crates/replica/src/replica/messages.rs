//! Routes what arrives from peers: their messages, and the news of connections.

use std::collections::BTreeMap;

use std::cmp::Ordering;

use raft::eraftpb::MessageType;
use tidemark_log::{Index, Mode, Term};
use tidemark_mutant::mutant;

use super::Replica;
use crate::agreement::term_check::{Answer, Round, may_confirm};
use crate::agreement::{election, extension};
use crate::cluster::status_exchange::{Invitation, RefusedCaller};
use crate::node::durability::ENTRY_OVERHEAD_BYTES;
use crate::protocol::message::{Body, Content, RaftMessage, position};
use crate::protocol::status::PeerStatus;
use crate::safety::fork::{self, Verdict};
use crate::safety::{fence, supersession, trust, version};
use crate::saved::doubt::Doubt;
use crate::saved::hashes::Sample;
use crate::{DiskId, Halt, Lineage, Message, Name, Rejoin, SeededNode};

impl Replica {
    /// Takes a message from the node that calls itself `from`.
    pub fn handle_message(&mut self, from: &Name, message: Message) {
        if trust::is_impersonation(&self.cx, from, message.claimed_disk()) {
            return;
        }
        self.links.note_heard(from);
        match message.into_body() {
            Body::Status(status) => self.handle_status(from, status),
            Body::Addressed { cluster_id, from, opens, to, content, clock, sample, mark } => {
                let is_for_us = (Some(cluster_id), to)
                    == (self.cx.membership().cluster_id(), self.cx.disk())
                    && !self.distrusts_clock((from, opens), clock, None);
                if is_for_us && let Some(millis) = self.compare_clocks((from, opens), clock, None) {
                    self.handle_lost_time(millis);
                }
                if is_for_us
                    && self.takes_part()
                    && self.note_opens(from, opens)
                    && self.cx.is_in_touch_with(from)
                    && supersession::counts(&self.cx, (from, opens), mark, &content)
                {
                    self.cx.peers.note_heard(from, self.cx.clock);
                    self.handle_addressed(from, content, sample);
                }
            }
        }
        self.reconcile();
    }

    /// Tells the replica that an attempt to connect to this name, at that address, has ended. If a node
    /// of a cluster that was made from a seed answered, it is `found`, whether or not it let us in.
    pub fn handle_dialled(&mut self, name: &Name, address: &str, found: Option<SeededNode>) {
        self.fence.note_dialled(name, address, found);
        self.halt_if_replaced();
        self.verify();
        self.reconcile();
    }

    /// Tells the replica that nothing listens at this address, as a dial has shown that began after the last standstill.
    pub fn handle_closed(&mut self, address: &str) {
        self.fence.note_closed(&self.cx, address);
    }

    /// Tells the replica that the host has refused a caller that may belong to a live cluster, or was refused.
    pub fn handle_refused(&mut self, caller: &Name, refused: RefusedCaller) {
        self.exchange.note_refused(&self.cx, caller, refused);
    }

    /// Takes what a caller has said of its cluster, whether or not the host has let it in.
    pub fn handle_invitation(&mut self, caller: &Name, invitation: Invitation) {
        self.exchange.note_invitation(&self.cx, caller, invitation);
    }

    /// Takes the word of the archive, or of a caller, that a promotion has made this cluster. It may go on with the log of another.
    pub fn handle_promoted(&mut self, cluster_id: u64, lineage: Lineage, continues: Option<u64>) {
        if fence::is_succeeded_by(self.cx.membership(), cluster_id, lineage)
            && !self.cx.has_withdrawn()
        {
            self.note_seed(lineage.seed_last);
            let is_lossless = continues == self.cx.membership().cluster_id();
            self.halt(Halt::Succeeded { cluster_id, is_lossless });
        }
    }

    pub(super) fn halt_if_replaced(&mut self) {
        if let Some((halt, successor)) = self.fence.successor(&self.cx) {
            self.note_seed(successor.seed_last);
            self.halt(halt);
        }
    }

    pub(super) fn resume_if_halt_was_mistaken(&mut self, status: &PeerStatus) {
        let is_members_word = self.cx.membership().member(status.stamp.disk).is_some();
        if is_members_word
            && fence::is_lifted_by(&self.cx, &status.membership)
            && self.may_adopt(&status.membership)
        {
            self.cx.identity.halt = None;
            self.cx.identity.seed_heard = None;
            self.adopt(status.membership.clone());
            let why =
                "the recovered cluster that this node found is at no member's address any more";
            self.rejoin(Rejoin::WithState, why);
        }
    }

    /// Tells the replica that a connection to this name is up, so that it need not wait a tick.
    pub fn handle_link_up(&mut self, name: &Name) {
        self.links.note_connected(name);
        self.send_status(name, None);
    }

    /// Tells the replica that a connection to this name has ended, so that messages may have been lost.
    pub fn handle_link_lost(&mut self, name: &Name) {
        if self.is_leader() {
            let raft = &mut self.cx.raft;
            for member in self.cx.identity.membership.members.iter().filter(|it| it.name == *name) {
                if raft.progress(member.disk).is_some_and(|progress| !progress.is_probing) {
                    raft.probe(member.disk);
                }
            }
        }
    }

    /// Tells the replica that a connection from this name has ended, so that messages may have been lost.
    pub fn handle_hung_up(&mut self, name: &Name) {
        self.handle_link_lost(name);
        if self.leader().is_some_and(|leader| leader.name == *name) {
            self.links.note_hung_up(name);
            self.campaign_if_leader_is_dead();
        }
    }

    /// Tells the replica that this name could not be dialled, and why.
    pub fn handle_unreachable(&mut self, name: &Name, cause: &str) {
        let dialled = self.addresses();
        self.links.note_unreachable(name, cause);
        self.links.retain(|name| dialled.contains_key(name));
        self.campaign_if_leader_is_dead();
    }

    /// Why each of the names that the host dials could not be reached at the last attempt.
    pub fn unreachable(&self) -> BTreeMap<Name, String> {
        let mut failures = self.links.failures().clone();
        failures.retain(|name, _| self.addresses().contains_key(name));
        failures
    }

    fn campaign_if_leader_is_dead(&mut self) {
        if let Some(name) = self.leader().map(|it| &it.name).filter(|it| self.links.is_dead(it)) {
            let failure = &self.links.failures()[name];
            let cause = format!("the leader {name} has hung up, and cannot be dialled: {failure}");
            self.election.handle_leader_lost(&mut self.cx, &mut self.rng, cause);
            if self.takes_part() {
                self.campaign_if_due();
                self.reconcile();
            }
        }
    }

    /// Returns whether a message is from another member, and from the latest open of its disk. What
    /// an earlier process acknowledged may have been lost since.
    pub(super) fn note_opens(&mut self, disk: DiskId, opens: u64) -> bool {
        if disk == self.cx.disk() || self.cx.membership().member(disk).is_none() {
            return false;
        }
        let ordering = self.cx.peers.note_opens(disk, opens, self.cx.now);
        if ordering == Ordering::Greater
            && let Some(leadership) = &mut self.leadership
        {
            leadership.rewind(&mut self.cx, disk);
        }
        ordering != Ordering::Less
    }

    fn handle_addressed(&mut self, from: DiskId, content: Content, sample: Sample) {
        match fork::judge_message(&mut self.cx, &content, sample) {
            Verdict::Passed => {}
            Verdict::Pending => return,
            Verdict::Forked(position) => return self.handle_fork(from, position),
        }
        if self.awaits_sure_follower(from, &content) {
            return;
        }
        match content {
            Content::Raft(message, doubt) => self.handle_raft(message, doubt, sample),
            Content::Confirm { term, round, is_spare } if may_confirm(&self.cx, term) => {
                let (doubt, shared) =
                    (self.cx.identity.doubt, self.count.most_shared(&self.cx, term));
                self.cx.send(from, Content::Confirmed { term, round, doubt, shared, is_spare });
            }
            Content::Confirmed { term, round, doubt, shared, .. } if term == self.term() => {
                let answer =
                    Answer { round: Round(round), is_confirmed: doubt.is_confirmed(), shared };
                if let Some(leadership) = &mut self.leadership {
                    leadership.read_index_mut().handle_answer(from, answer);
                } else {
                    self.term_checks.handle_answer(from, term, answer);
                }
            }
            Content::Recount { term, round } => {
                election::answer_recount(&mut self.cx, from, term, round);
            }
            Content::Recounted { term, round } => {
                self.election.handle_recounted(&mut self.cx, from, term, round);
            }
            Content::Shared { doubt, .. } => {
                self.count.handle_shared(&self.cx, from, sample, doubt);
            }
            Content::AskForExtension => {
                self.extension.handle_request(&mut self.cx, from, sample.position);
            }
            Content::Extension(entries) => extension::append(&mut self.cx, &entries),
            Content::Confirm { .. } | Content::Confirmed { .. } => {}
        }
    }

    /// A relaxed node that has rebooted in doubt goes on with the leader from before its loss only beside a follower that has lost nothing.
    ///
    /// A sells a slot as entry 10, and a power cut takes that from B and C. A is restored with its memory just as they
    /// boot, and no clock is left that could expose it. If they followed A, it would give index 10 to another sale. Now
    /// A needs an election in doubt, which voids that index and reports it.
    fn awaits_sure_follower(&self, from: DiskId, content: &Content) -> bool {
        mutant!(FollowAlone => return false);
        let cx = &self.cx;
        let leaders_term = match content {
            Content::Raft(it, _)
                if matches!(it.msg_type, MessageType::MsgAppend | MessageType::MsgHeartbeat) =>
            {
                Term(it.term)
            }
            Content::Confirm { term, .. } => *term,
            _ => return false,
        };
        let mut followers = cx.membership().voters().filter(|it| it.disk != from);
        cx.is_voter()
            && cx.identity.doubt.ack_mark().is_some()
            && !cx.identity.doubt.is_confirmed()
            && Some(leaders_term) <= self.relaxed_start_term
            && !followers.any(|it| cx.status_of(it).is_some_and(|it| it.ack_mark.is_none()))
    }

    fn handle_raft(&mut self, message: RaftMessage, doubt: Doubt, sample: Sample) {
        if let Some(leadership) = self.leadership.as_mut().filter(|it| it.term().0 == message.term)
        {
            leadership.note_confirmed(DiskId(message.from), doubt.is_confirmed());
        }
        match message.msg_type {
            MessageType::MsgAppend if !self.has_answered(DiskId(message.from)) => {}
            MessageType::MsgAppend => self.handle_append(message, sample),
            MessageType::MsgAppendResponse => self.handle_append_response(message),
            MessageType::MsgRequestPreVote | MessageType::MsgRequestVote => {
                self.election.handle_request(&mut self.cx, message);
            }
            MessageType::MsgRequestPreVoteResponse | MessageType::MsgRequestVoteResponse => {
                self.election.handle_response(&mut self.cx, message, doubt);
            }
            MessageType::MsgTimeoutNow => self.election.handle_transfer(&mut self.cx, message),
            _ => self.cx.raft.step(message),
        }
        self.commit_as_leader();
    }

    /// A process takes no entries from a leader that has yet to see its clock.
    ///
    /// A is restored, and gives index 10 to a second write. D has only just started, so it has not
    /// noticed A's silence, and would store that entry.
    fn has_answered(&self, leader: DiskId) -> bool {
        mutant!(AppendBeforeAnswer => return true);
        self.cx.membership().member(leader).is_some_and(|it| self.cx.peers.latest(it).is_some())
    }

    fn takes_entries(&mut self, append: &RaftMessage) -> bool {
        let bytes =
            || append.entries.iter().map(|it| (it.data.len() + ENTRY_OVERHEAD_BYTES) as u64).sum();
        self.cx.durability.unwritten_bytes() <= self.cx.config.backlog_bytes_max
            && self.fitness.takes_append(&self.cx, bytes)
    }

    fn handle_append(&mut self, append: RaftMessage, previous: Sample) {
        // The comparison counts on a full disk too, which may need a checkpoint before it can make room.
        if self.may_step(&append, previous)
            && (append.entries.is_empty() || self.takes_entries(&append))
            && self.accepts_versions_in(&append)
        {
            self.cx.raft.step(append);
        }
    }

    /// A deposed leader's raise stops nobody. raft-rs stores nothing of an earlier term.
    fn accepts_versions_in(&mut self, append: &RaftMessage) -> bool {
        mutant!(StoreLaterVersion => return true);
        Term(append.term) < self.term()
            || version::memberships_in(append).all(|it| self.accepts_version_of(&it))
    }

    /// An append that continues the committed entries compares them with the leader's, by a hash that covers
    /// them all. If either side lacks that hash, it must wait until the leader's directive has passed.
    ///
    /// E has taken a checkpoint with the only copies of some sales, so its log is empty. A majority that was
    /// rolled back leads that term again. If E stored their next entries, it would overwrite those sales.
    fn may_step(&mut self, append: &RaftMessage, previous: Sample) -> bool {
        let (leader, term) = (DiskId(append.from), Term(append.term));
        if self.compared_with == Some((leader, term)) || term < self.term() {
            return true;
        }
        let shared = fork::last_shared(&self.cx, append, previous);
        if !self.cx.log().holds(shared.position) || shared.position.index < self.committed().index {
            // raft-rs will only tell the leader where to go on.
            return true;
        }
        let is_compared = fork::is_same(&self.cx, shared) || self.has_directive_in(term);
        if is_compared {
            self.compared_with = Some((leader, term));
        }
        mutant!(AppendWithoutComparing => return true);
        is_compared || !self.is_witness()
    }

    /// Whether this node may have the only copies of committed entries, and must not give them up.
    pub(super) fn is_witness(&self) -> bool {
        self.cx.mode() == Mode::Strict && self.committed().index > Index(0)
    }

    /// Whether a directive of that term's leader has contradicted nothing here.
    pub(super) fn has_directive_in(&self, term: Term) -> bool {
        self.target.is_some_and(|it| it.position_in(term).is_some())
    }

    fn handle_append_response(&mut self, response: RaftMessage) {
        if self.contradicts_log(&response) {
            if let Some(leadership) = &mut self.leadership {
                let entry = position(response.log_term, response.index);
                leadership.note_foreign_entry(DiskId(response.from), entry, self.cx.now);
            }
            return;
        }
        self.cx.raft.step(response);
    }

    /// A follower acknowledges what it holds as committed without comparing terms, so we compare.
    ///
    /// A relaxed cluster has lost entry 10 and voided its index, but C still holds the old entry as
    /// committed. If its acknowledgement counted, it would stand for an entry that C does not have.
    fn contradicts_log(&self, response: &RaftMessage) -> bool {
        let claimed = position(response.log_term, response.index);
        !response.reject
            && Term(response.term) == self.term()
            && claimed.index >= self.cx.log().base().index
            && !self.cx.log().holds(claimed)
    }
}
