//! Holds each outgoing Raft message until the disk has caught up with what the message says.
//!
//! - Nothing is sent while a term, vote or membership is on its way to the disk.
//! - An acknowledgement also waits for its entries. No other message waits with it, so that a slow
//!   disk does not look like a dead node.

use tidemark_log::{Index, Position, Term};
use tidemark_mutant::mutant;

use crate::ids::DiskId;
use crate::node::consensus::Outgoing;
use crate::node::context::Context;
use crate::protocol::message::{Content, position};
use crate::protocol::shared_entries::SharedEntries;
use crate::saved::doubt::Doubt;

/// Raft resends what matters, so a hung disk need not make messages pile up.
const HELD_MAX: usize = 1024;

#[derive(Default)]
pub(crate) struct Outbox {
    /// Messages that wait for a save.
    held: Vec<(DiskId, Content, SharedEntries)>,
    /// The leader that `pending_acks` are for, and its term.
    ack_to: Option<(DiskId, Term)>,
    /// Indexes to acknowledge once the log has got that far.
    pending_acks: Vec<Index>,
    /// The last acknowledgement among `held`.
    held_ack: Option<Ack>,
}

/// An entry that this node has acknowledged in that entry's term, and its doubt at that moment.
pub(crate) type Ack = (Position, Doubt);

impl Outbox {
    /// Acknowledges `index` to the leader of `term`, as soon as the log allows.
    pub fn queue_ack(&mut self, leader: DiskId, term: Term, index: Index) {
        if self.ack_to != Some((leader, term)) {
            self.ack_to = Some((leader, term));
            self.pending_acks.clear();
        }
        if self.pending_acks.last() != Some(&index) {
            self.pending_acks.push(index);
        }
    }

    /// Makes the leader, if there is one, send again whatever this node has not acknowledged.
    pub fn queue_rejection(&mut self, cx: &Context) {
        if let Some(leader) = cx.raft.leader() {
            let content = Content::Raft(cx.raft.rejection(leader), cx.identity.doubt);
            self.hold(leader, content, SharedEntries::default());
        }
    }

    /// Takes what raft-rs wants to send, and sends all that may go now. Returns the last
    /// acknowledgement among that.
    pub fn poll(&mut self, cx: &mut Context) -> Option<Ack> {
        let (term, doubt) = (cx.raft.term(), cx.identity.doubt);
        cx.raft.drain_messages(|outgoing| match outgoing {
            Outgoing::AckDue { leader, index } => self.queue_ack(leader, term, index),
            Outgoing::Message(message, shared) => {
                self.hold(DiskId(message.to), Content::Raft(message, doubt), shared);
            }
        });
        // An acknowledgement of an earlier term may be about entries that have been replaced.
        match self.ack_to {
            Some((leader, ack_term)) if ack_term == term => {
                self.acknowledge(cx, leader);
            }
            _ => self.pending_acks.clear(),
        }
        if !may_send(cx) {
            return None;
        }
        for (to, content, shared) in self.held.drain(..) {
            cx.send_with(to, content, shared);
        }
        self.held_ack.take()
    }

    /// Acknowledges as much as the log allows, with one message.
    fn acknowledge(&mut self, cx: &Context, leader: DiskId) {
        let limit = cx.durability.acknowledgeable();
        let highest = self.pending_acks.extract_if(.., |index| *index <= limit.index()).max();
        let held = highest.and_then(|index| limit.narrow_to(index));
        if let Some(message) = held.and_then(|held| cx.raft.acknowledgement(leader, held)) {
            let entry = position(message.log_term, message.index);
            self.held_ack = (entry.term == cx.raft.term()).then_some((entry, cx.identity.doubt));
            self.hold(leader, Content::Raft(message, cx.identity.doubt), SharedEntries::default());
        }
    }

    fn hold(&mut self, to: DiskId, content: Content, shared: SharedEntries) {
        if self.held.len() < HELD_MAX {
            self.held.push((to, content, shared));
        }
    }
}

/// No Raft message leaves before the term, vote and membership that it rests on are durable.
///
/// C votes for A and loses power before the vote is on its disk. It restarts and votes for B in the
/// same term, so that both could be elected.
fn may_send(cx: &Context) -> bool {
    mutant!(SendBeforeVoteSynced => return true);
    !cx.durability.is_saving()
}

#[cfg(test)]
mod tests {
    use raft::eraftpb::MessageType;
    use tidemark_log::{Mode, Notice, Ticket};

    use super::*;
    use crate::Action;
    use crate::agreement::log_writer::{LogWriter, NewEntries};
    use crate::protocol::entry::raft_entry;
    use crate::protocol::message::{Pledge, RaftMessage};
    use crate::testing::{at, context, disk, message_from};

    /// Steps one message, and returns what is sent then and after each notice.
    fn sent(message: RaftMessage, notices: &[Notice]) -> Vec<Vec<Pledge>> {
        let mut cx = context(Mode::Strict, 3);
        let (mut writer, mut outbox) = (LogWriter::new(&cx), Outbox::default());
        cx.raft.step(message);
        let entries = NewEntries::take(&mut cx);
        writer.write(&mut cx, entries);
        let poll = |notice: Option<&Notice>| {
            if let Some(notice) = notice {
                writer.handle_notice(&mut cx, notice);
            }
            outbox.poll(&mut cx);
            let pledge = |it| if let Action::Send(_, it) = it { Some(it.pledge()) } else { None };
            cx.actions.drain(..).filter_map(pledge).collect()
        };
        [None].into_iter().chain(notices.iter().map(Some)).map(poll).collect()
    }

    const STAGES: [Notice; 3] = [
        Notice::Written { ticket: Ticket(1) },
        Notice::Synced { ticket: Ticket(1) },
        Notice::Durable { ticket: Ticket(1) },
    ];

    #[test]
    fn an_entry_is_acknowledged_only_when_it_is_durable() {
        let append = RaftMessage {
            log_term: 1,
            index: 10,
            entries: vec![raft_entry(at(1, 11), crate::Kind::Effects as u8, "".into())].into(),
            ..message_from(1, MessageType::MsgAppend, 1)
        };
        let held = Pledge::Entries(Term(1), at(1, 11));
        assert_eq!(sent(append, &STAGES), [vec![], vec![], vec![], vec![held]]);
    }

    #[test]
    fn a_vote_is_sent_only_when_it_is_durable() {
        let request = RaftMessage {
            log_term: 1,
            index: 10,
            ..message_from(1, MessageType::MsgRequestVote, 2)
        };
        let vote = Pledge::Vote(Term(2), disk(1));
        assert_eq!(sent(request, &STAGES), [vec![], vec![], vec![], vec![vote]]);
    }
}
