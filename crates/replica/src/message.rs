//! What goes between replicas.

use raft::eraftpb::{self, MessageType};
use tidemark_log::{Position, Term};

use crate::DiskId;
use crate::report::Report;

/// A message from one replica to another. Hosts carry it, and need not look inside.
#[derive(Clone, Debug)]
pub struct Message(pub(crate) Body);

#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "nearly every message is the large one")]
pub(crate) enum Body {
    /// For whoever is at the address.
    Report(Box<Report>),
    /// For one disk only: its successor at the same address made none of its promises.
    Addressed { from: DiskId, opens: u64, to: DiskId, content: Content },
}

#[derive(Clone, Debug)]
pub(crate) enum Content {
    /// With the sender's mark, if this is a vote granted in doubt.
    Raft(eraftpb::Message, Option<Position>),
    /// The leader asks whether it still leads.
    Confirm {
        term: Term,
        round: u64,
    },
    Confirmed {
        term: Term,
        round: u64,
    },
}

impl Message {
    /// Whether it belongs to the stream of entries, which must stay in order and may be long.
    /// Everything else is small, and must not wait behind that stream.
    pub fn is_bulk(&self) -> bool {
        let Body::Addressed { content: Content::Raft(raft, _), .. } = &self.0 else { return false };
        raft.msg_type == MessageType::MsgAppend
    }
}
