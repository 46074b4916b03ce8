//! A member that has accepted a loss announces its new cluster to the members of the old one.
//!
//! It has removed them all, so Raft would never send them anything. If A and B both accepted a loss,
//! each would lead alone and sell the same slot, although they can reach each other.
//!
//! An announcement is a heartbeat that never reaches raft-rs. Its `log_term` is the old cluster's last
//! term, and its `index` is 1 if the new cluster has taken a write.

use raft::eraftpb::{Message, MessageType};
use tidemark_log_member::generation;

const CONTEXT: &[u8] = b"tidemark: a new cluster";

/// A cluster's claim to succeed another. Of two claims, the greater wins, unless both have writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Announcement {
    pub has_writes: bool,
    pub term: u64,
    /// The last term that the member knew of the old cluster.
    pub old_term: u64,
}

/// What a member does about an announcement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Reaction {
    pub stops: bool,
    /// It sends its own announcement, which stops the other.
    pub answers: bool,
}

/// What a member remembers of the loss that it has accepted.
#[derive(Clone, Debug)]
pub(crate) struct Succession {
    pub old_term: u64,
    pub old_members: Vec<u64>,
    /// The index of the last empty entry with which it has begun to lead, or will, before any write.
    pub first_led: u64,
}

impl Announcement {
    pub fn to_message(self, from: u64, to: u64) -> Message {
        let Self { has_writes, term, old_term: log_term } = self;
        let (index, context) = (has_writes.into(), CONTEXT.into());
        let mut message =
            Message { from, to, term, log_term, index, context, ..Message::default() };
        message.set_msg_type(MessageType::MsgHeartbeat);
        message
    }

    pub fn in_message(message: &Message) -> Option<Self> {
        let is_one =
            message.get_msg_type() == MessageType::MsgHeartbeat && message.context == CONTEXT;
        is_one.then_some(Self {
            has_writes: message.index > 0,
            term: message.term,
            old_term: message.log_term,
        })
    }

    /// The reaction to `other` of a member whose own cluster has this claim. If both clusters have
    /// writes, both stop, since only an operator can choose between them.
    pub fn react_to(self, other: Self) -> Reaction {
        if !generation::is_later(self.term, other.old_term) {
            return Reaction { stops: self.term > 0, answers: false };
        }
        let is_tie = self.has_writes && other.has_writes;
        Reaction { stops: is_tie || self <= other, answers: is_tie || self >= other }
    }
}
