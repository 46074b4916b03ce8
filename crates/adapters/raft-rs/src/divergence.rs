//! Compares what a leader sends with what this member has committed.
//!
//! A snapshot's [`History`] travels in the `entries` of its message, which raft-rs ignores.

use raft::Raft;
use raft::eraftpb::{Entry, Message, MessageType};
use tidemark_log_member::{Contradiction, History};

use crate::Store;

/// Adds the history of the snapshot in this message, if it has one.
pub(crate) fn put_history(store: &Store, message: &mut Message) {
    if message.get_msg_type() == MessageType::MsgSnapshot {
        let history = store.record.history.through(message.get_snapshot().get_metadata().index);
        let as_entry = |&(term, index)| Entry { term, index, ..Entry::default() };
        message.entries = history.ends().iter().map(as_entry).collect();
    }
}

/// The history that came with a snapshot. An earlier version sends none.
pub(crate) fn history_in(message: &Message) -> History<u64> {
    History::from_ends(message.entries.iter().map(|it| (it.term, it.index)))
}

/// What shows that this message is from a present leader that lacks an entry which this member has committed.
pub(crate) fn find(raft: &Raft<Store>, message: &Message) -> Option<Contradiction> {
    match message.get_msg_type() {
        _ if message.term < raft.term => None,
        MessageType::MsgAppend => {
            let entries = message.entries.iter().map(|it| (it.term, it.index));
            find_among(raft, entries.chain([(message.log_term, message.index)]))
        }
        MessageType::MsgSnapshot => {
            let evidence = history_in(message).evidence_for(committed(raft));
            let end = message.get_snapshot().get_metadata();
            find_among(raft, evidence.chain([(end.term, end.index)]))
        }
        _ => None,
    }
}

/// raft-rs forgets its commit index at a restart, and the history does not.
fn committed(raft: &Raft<Store>) -> u64 {
    let remembered = raft.store().record.history.ends().last();
    raft.raft_log.committed.max(remembered.map_or(0, |end| end.1))
}

/// To raft-rs, the term 0 stands for an unknown one.
fn find_among(
    raft: &Raft<Store>,
    leaders: impl Iterator<Item = (u64, u64)>,
) -> Option<Contradiction> {
    let ours = |index| {
        let remembered = raft.store().record.history.entry(index).map(|it| it.0);
        remembered.or_else(|| raft.raft_log.term(index).ok()).filter(|term| *term > 0)
    };
    let committed = committed(raft);
    Contradiction::find(&(ours(committed)?, committed), ours, leaders.filter(|it| it.0 > 0))
}
