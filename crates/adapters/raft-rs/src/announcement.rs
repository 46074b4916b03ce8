//! Carries the [claim](Claim) of a member that has accepted a loss to the old members, and their answers.
//!
//! It has removed them all, so Raft would never send them anything. Both are heartbeats that never reach raft-rs.
//! In a claim, `log_term` is the old cluster's last term, and `index` is 1 if the new cluster has taken a write.
//! In an answer that gives way, `log_term` is the claim's term.

use raft::eraftpb::{Message, MessageType};
use tidemark_log_member::Claim;

const CLAIM: &[u8] = b"tidemark: a new cluster";
const GIVING_WAY: &[u8] = b"tidemark: given way";

#[derive(Clone, Copy, Debug)]
pub(crate) enum Announcement {
    Claim(Claim),
    /// The sender will never serve beside the cluster of this claim.
    GivesWayTo(Claim),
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
        let (context, term, log_term, has_writes) = match self {
            Self::Claim(it) => (CLAIM, it.term, it.old_term, it.has_writes),
            // An earlier version takes this for a heartbeat of the old cluster.
            Self::GivesWayTo(it) => (GIVING_WAY, it.old_term, it.term, it.has_writes),
        };
        let (index, context) = (has_writes.into(), context.into());
        let mut message =
            Message { from, to, term, log_term, index, context, ..Message::default() };
        message.set_msg_type(MessageType::MsgHeartbeat);
        message
    }

    pub fn in_message(message: &Message) -> Option<Self> {
        let claim = |term, old_term| Claim { has_writes: message.index > 0, term, old_term };
        match &message.context[..] {
            _ if message.get_msg_type() != MessageType::MsgHeartbeat => None,
            CLAIM => Some(Self::Claim(claim(message.term, message.log_term))),
            GIVING_WAY => Some(Self::GivesWayTo(claim(message.log_term, message.term))),
            _ => None,
        }
    }
}
