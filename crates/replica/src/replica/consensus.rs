//! Raft messages in and out.
//!
//! - Nothing is sent while a term, vote or membership is on its way to the disk.
//! - An acknowledgement waits for its entries, and no other message waits with it, so a slow disk
//!   does not look like a dead node.
//! - No index from a peer is believed without its term.

use std::collections::BTreeMap;

use raft::eraftpb::{self, MessageType};
use tidemark_log::{Index, Mode, Position, Term};

use super::Replica;
use crate::message::{Body, Content};
use crate::{Action, DiskId, Message, Mutant, Name};

/// Raft resends what matters, so a hung disk need not make these pile up.
const HELD_MAX: usize = 1024;

#[derive(Default)]
pub(super) struct Outbox {
    /// Messages that wait for a save.
    held: Vec<(DiskId, Content)>,
    /// The leader that acknowledgements are owed to, and its term.
    creditor: (u64, u64),
    /// Indexes to acknowledge once the log has got that far.
    owed: Vec<Index>,
    /// The highest of them that the leader has been told is synced.
    told_synced: Index,
    /// The latest open heard of from each disk.
    opens: BTreeMap<DiskId, u64>,
}

impl Outbox {
    pub fn opens(&self, disk: DiskId) -> Option<u64> {
        self.opens.get(&disk).copied()
    }
}

impl Replica {
    /// Tells the replica that a connection to or from this name has broken. It is only a hint:
    /// a wrong one costs a pre-vote.
    pub fn handle_link_lost(&mut self, name: &Name) {
        if self.is_leader() {
            let seated = self.identity.membership.members.iter().filter(|it| it.name == *name);
            for member in seated {
                if let Some(progress) = self.raft.mut_prs().get_mut(member.disk.0)
                    && progress.state == raft::ProgressState::Replicate
                {
                    progress.become_probe();
                }
            }
        } else if self.leader().is_some_and(|leader| leader.name == *name) {
            self.lose_leader();
        }
    }

    pub(super) fn handle_addressed(&mut self, from: DiskId, opens: u64, content: Content) {
        if !self.takes_part() || !self.note_opens(from, opens) {
            return;
        }
        match content {
            Content::Raft(message, doubt) => self.handle_raft(message, doubt),
            Content::Confirm { term, round } if term >= self.term() => {
                self.send(from, Content::Confirmed { term, round });
            }
            Content::Confirmed { term, round } if term == self.term() => {
                self.handle_confirmed(from, round);
            }
            Content::Synced { term, last } if term == self.term() => self.handle_synced(from, last),
            Content::Confirm { .. } | Content::Confirmed { .. } | Content::Synced { .. } => {}
        }
    }

    /// Returns whether a member's message is from the latest open of its disk.
    pub(super) fn note_opens(&mut self, disk: DiskId, opens: u64) -> bool {
        if disk == self.identity.disk || self.membership().member(disk).is_none() {
            return false;
        }
        let known = self.outbox.opens.entry(disk).or_default();
        if opens > *known {
            *known = opens;
            self.rewind(disk);
            return true;
        }
        opens == *known
    }

    fn handle_raft(&mut self, mut message: eraftpb::Message, doubt: Option<Position>) {
        match message.msg_type {
            MessageType::MsgAppend => {
                let full = self.durability.unwritten_bytes() > self.config.backlog_bytes_max
                    || self.is_sitting_out();
                // Only index zero has term zero, and raft-rs gives that term to any it lacks.
                if (full && !message.entries.is_empty())
                    || (message.log_term == 0 && message.index != 0)
                {
                    return;
                }
            }
            // A node that lost its tail has less than the leader thinks, and raft-rs would panic.
            MessageType::MsgHeartbeat
                if !self.storage().holds(position(message.commit_term, message.commit)) =>
            {
                message.commit = 0;
            }
            MessageType::MsgAppendResponse
                if !message.reject && !self.believes_acknowledgement(&message) =>
            {
                return;
            }
            MessageType::MsgRequestPreVote
            | MessageType::MsgRequestVote
            | MessageType::MsgRequestPreVoteResponse
            | MessageType::MsgRequestVoteResponse
            | MessageType::MsgTimeoutNow => {
                // Given a commit index in a vote, raft-rs reads every entry up to it at once.
                message.commit = 0;
                return self.handle_vote_message(message, doubt);
            }
            _ => {}
        }
        let acknowledges = message.msg_type == MessageType::MsgAppendResponse;
        self.step(message);
        if acknowledges {
            self.commit_early();
        }
    }

    pub(super) fn step(&mut self, message: eraftpb::Message) {
        // There is nothing for raft-rs to look for in committed entries before it campaigns, which
        // may be before the first poll, or in the same round as a commit.
        self.raft.raft_log.applied = self.raft.raft_log.committed;
        self.raft.step(message).expect("only a proposal can be refused, and none is stepped");
    }

    /// Owes the leader an acknowledgement of `index`.
    pub(super) fn owe(&mut self, leader: u64, index: Index) {
        let creditor = (leader, self.raft.term);
        if self.outbox.creditor != creditor {
            self.outbox.creditor = creditor;
            self.outbox.told_synced = Index(0);
            self.outbox.owed.clear();
        }
        if self.outbox.owed.last() != Some(&index) {
            self.outbox.owed.push(index);
        }
    }

    pub(super) fn poll_outbox(&mut self) {
        let mut messages = std::mem::take(&mut self.raft.msgs);
        for mut message in messages.drain(..) {
            let mut doubt = None;
            match message.msg_type {
                MessageType::MsgAppendResponse if !message.reject && message.index > 0 => {
                    if message.term == self.raft.term {
                        self.owe(message.to, Index(message.index));
                    }
                    continue;
                }
                MessageType::MsgHeartbeat => {
                    let term = self.storage().terms.term(Index(message.commit));
                    message.commit_term = term.unwrap_or_default().0;
                }
                MessageType::MsgRequestPreVoteResponse | MessageType::MsgRequestVoteResponse => {
                    doubt = self.identity.doubt.furthest_lost();
                }
                _ => {}
            }
            self.hold(DiskId(message.to), Content::Raft(message, doubt));
        }
        self.raft.msgs = messages;
        self.acknowledge();
        self.tell_synced();

        if !self.durability.is_saving() || !crate::lacks(Mutant::SendBeforeVoteSynced) {
            let mut held = std::mem::take(&mut self.outbox.held);
            for (to, content) in held.drain(..) {
                self.send(to, content);
            }
            self.outbox.held = held;
        }
    }

    /// Pays what is owed, as far as the log allows, with one message.
    fn acknowledge(&mut self) {
        let (leader, term) = self.outbox.creditor;
        if term != self.raft.term {
            self.outbox.owed.clear();
        }
        let limit = self.durability.acknowledgeable();
        let payable = self.outbox.owed.extract_if(.., |index| *index <= limit).max();
        let Some(held) = payable.and_then(|index| self.storage().position(index)) else { return };
        let message = eraftpb::Message {
            msg_type: MessageType::MsgAppendResponse,
            from: self.identity.disk.0,
            to: leader,
            term,
            index: held.index.0,
            log_term: held.term.0,
            ..Default::default()
        };
        self.hold(DiskId(leader), Content::Raft(message, None));
    }

    /// Tells the leader of entries that are synced and not yet durable, so that it may commit early.
    /// If the message is lost, the acknowledgement that follows makes up for it.
    fn tell_synced(&mut self) {
        let (told, synced) = (self.outbox.told_synced, self.durability.synced());
        if self.config.tier != Mode::Strict || synced <= told {
            return;
        }
        let limit = synced.min(self.early_commit_limit());
        let news = self.outbox.owed.iter().filter(|index| told < **index && **index <= limit).max();
        let Some(last) = news.and_then(|index| self.storage().position(*index)) else { return };
        let (leader, term) = self.outbox.creditor;
        self.outbox.told_synced = last.index;
        self.hold(DiskId(leader), Content::Synced { term: Term(term), last });
    }

    fn hold(&mut self, to: DiskId, content: Content) {
        if self.outbox.held.len() < HELD_MAX {
            self.outbox.held.push((to, content));
        }
    }

    pub(super) fn send(&mut self, to: DiskId, content: Content) {
        let Some(member) = self.membership().member(to) else { return };
        let (from, opens) = (self.identity.disk, self.identity.opens);
        let message = Message(Body::Addressed { from, opens, to, content });
        self.actions.push(Action::Send(member.name.clone(), message));
    }
}

pub(super) fn position(term: u64, index: u64) -> Position {
    Position { term: Term(term), index: Index(index) }
}
