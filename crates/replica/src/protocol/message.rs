//! The messages that replicas send to each other.

use std::fmt;

use raft::eraftpb::MessageType;
use tidemark_log::{Index, Position, Term};

use crate::protocol::shared_entries::SharedEntries;
use crate::protocol::starts::StartsMark;
use crate::protocol::status::PeerStatus;
use crate::saved::lost_time::Reading;
use crate::{DiskId, Doubt, Sample};

pub(crate) type RaftMessage = raft::eraftpb::Message;

/// The position that a term and an index in a Raft message stand for.
pub(crate) fn position(term: u64, index: u64) -> Position {
    Position { term: Term(term), index: Index(index) }
}

/// A message from one replica to another. Hosts carry it, and need not look inside.
///
/// It is boxed because it shares queues with forwarded writes and their answers, which are many more.
#[derive(Clone, Debug)]
pub struct Message(pub(crate) Box<Body>, pub(crate) SharedEntries);

#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "nearly every message is the large one")]
pub(crate) enum Body {
    /// For whoever is at the address.
    Status(Box<PeerStatus>),
    /// For one disk only: its successor at the same address made none of its promises.
    ///
    /// It names its cluster, because two runs of `init` can give the same disks a seat in two. A disk
    /// joins one of them, and must not acknowledge the other's entries.
    Addressed {
        cluster_id: u64,
        from: DiskId,
        opens: u64,
        to: DiskId,
        content: Content,
        clock: Reading,
        /// What shows whether the two logs have [forked](crate::safety::fork).
        sample: Sample,
        /// A program before peer protocol 11 neither sends nor is sent one.
        mark: Option<StartsMark>,
    },
}

#[derive(Clone, Debug)]
pub(crate) enum Content {
    /// It comes with the sender's doubt, which says what a vote or an acknowledgement is worth.
    Raft(RaftMessage, Doubt),
    /// The leader, or one of its followers, asks whether it still leads. A *spare* question goes to a voter
    /// whose answer is needed only if another's is late.
    Confirm { term: Term, round: u64, is_spare: bool },
    /// A voter answers that it has seen no later term, and how far it may have shared acknowledgements.
    Confirmed { term: Term, round: u64, doubt: Doubt, shared: Index, is_spare: bool },
    /// A candidate that has enough votes asks whether one of them still stands.
    Recount { term: Term, round: usize },
    /// The voter answers that it does.
    Recounted { term: Term, round: usize },
    /// A follower tells another that it has acknowledged this entry, in that entry's term.
    Shared { entry: Position, doubt: Doubt },
    /// A voter asks for an [extension](crate::agreement::extension) of its log, whose end the sample names.
    AskForExtension,
    /// The answer. It has the form of an append, but says nothing about who leads.
    Extension(RaftMessage),
}

impl Content {
    pub fn as_append(&self) -> Option<&RaftMessage> {
        let Self::Raft(message, _) = self else { return None };
        (message.msg_type == MessageType::MsgAppend).then_some(message)
    }

    /// Whether its addressee counts it towards a quorum, or is asked for a vote.
    pub fn builds_quorum(&self) -> bool {
        use MessageType::{MsgAppendResponse, MsgRequestVote};
        match self {
            Self::Raft(it, _) if matches!(it.msg_type, MsgAppendResponse | MsgRequestVote) => true,
            Self::Confirmed { .. } | Self::Shared { .. } => true,
            _ => self.is_vote(),
        }
    }

    /// Whether it answers a candidate.
    pub fn is_vote(&self) -> bool {
        use MessageType::{MsgRequestPreVoteResponse, MsgRequestVoteResponse};
        match self {
            Self::Raft(it, _) => {
                matches!(it.msg_type, MsgRequestPreVoteResponse | MsgRequestVoteResponse)
            }
            _ => matches!(self, Self::Recounted { .. }),
        }
    }
}

/// What a message commits its sender to, for a simulator that holds the sender to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pledge {
    /// Nothing: a node sends its status whether or not it takes part.
    Nothing,
    /// Only that it takes part: a pre-vote or a confirmation.
    Part,
    /// That it is in this term.
    Term(Term),
    /// That its vote in this term is for that disk, which may be its own.
    Vote(Term, DiskId),
    /// That it is in this term, and holds the log up to there as its durability mode demands.
    Entries(Term, Position),
}

/// What a message is, for a simulator that must exercise every kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each is a kind of content above, or one of Raft's messages")]
pub enum MessageKind {
    Status,
    Append,
    AppendResponse,
    Heartbeat,
    HeartbeatResponse,
    PreVote,
    PreVoteResponse,
    Vote,
    VoteResponse,
    TimeoutNow,
    Confirm,
    Confirmed,
    Recount,
    Recounted,
    Shared,
    AskForExtension,
    Extension,
}

impl Message {
    pub(crate) fn new(body: Body) -> Self {
        Self(Box::new(body), SharedEntries::default())
    }

    /// The body, with all of an append's entries in its Raft message.
    pub(crate) fn into_body(mut self) -> Body {
        if let Body::Addressed { content: Content::Raft(raft, _), .. } = &mut *self.0 {
            self.1.join_to(raft);
        }
        *self.0
    }

    /// What it is.
    pub fn kind(&self) -> MessageKind {
        let content = match &*self.0 {
            Body::Status(_) => return MessageKind::Status,
            Body::Addressed { content, .. } => content,
        };
        match content {
            Content::Raft(raft, _) => match raft.msg_type {
                MessageType::MsgAppend => MessageKind::Append,
                MessageType::MsgAppendResponse => MessageKind::AppendResponse,
                MessageType::MsgHeartbeat => MessageKind::Heartbeat,
                MessageType::MsgHeartbeatResponse => MessageKind::HeartbeatResponse,
                MessageType::MsgRequestPreVote => MessageKind::PreVote,
                MessageType::MsgRequestPreVoteResponse => MessageKind::PreVoteResponse,
                MessageType::MsgRequestVote => MessageKind::Vote,
                MessageType::MsgRequestVoteResponse => MessageKind::VoteResponse,
                MessageType::MsgTimeoutNow => MessageKind::TimeoutNow,
                other => unreachable!("{other:?} never crosses the wire"),
            },
            Content::Confirm { .. } => MessageKind::Confirm,
            Content::Confirmed { .. } => MessageKind::Confirmed,
            Content::Recount { .. } => MessageKind::Recount,
            Content::Recounted { .. } => MessageKind::Recounted,
            Content::Shared { .. } => MessageKind::Shared,
            Content::AskForExtension => MessageKind::AskForExtension,
            Content::Extension(_) => MessageKind::Extension,
        }
    }

    /// What it commits its sender to.
    pub fn pledge(&self) -> Pledge {
        let Body::Addressed { from, to, content, .. } = &*self.0 else { return Pledge::Nothing };
        let raft = match content {
            Content::Raft(raft, _) => raft,
            Content::Confirm { .. }
            | Content::Confirmed { .. }
            | Content::AskForExtension
            | Content::Extension(_) => {
                return Pledge::Part;
            }
            Content::Recount { term, .. } => return Pledge::Vote(*term, *from),
            Content::Recounted { term, .. } => return Pledge::Vote(*term, *to),
            Content::Shared { entry, .. } => return Pledge::Entries(entry.term, *entry),
        };
        let term = Term(raft.term);
        match raft.msg_type {
            MessageType::MsgRequestPreVote | MessageType::MsgRequestPreVoteResponse => Pledge::Part,
            MessageType::MsgRequestVote => Pledge::Vote(term, *from),
            MessageType::MsgRequestVoteResponse if !raft.reject => Pledge::Vote(term, *to),
            MessageType::MsgAppendResponse if !raft.reject => Pledge::Entries(
                term,
                Position { term: Term(raft.log_term), index: Index(raft.index) },
            ),
            _ => Pledge::Term(term),
        }
    }

    /// The peer address that the sender gives as its own, if this kind of message has one.
    pub fn claimed_address(&self) -> Option<&str> {
        let Body::Status(status) = &*self.0 else { return None };
        Some(&status.peer_address)
    }

    /// The disk that it says it comes from.
    pub(crate) fn claimed_disk(&self) -> DiskId {
        match &*self.0 {
            Body::Status(status) => status.stamp.disk,
            Body::Addressed { from, .. } => *from,
        }
    }

    /// The size of the entries that it carries.
    pub fn payload_bytes(&self) -> usize {
        let Body::Addressed { content: Content::Raft(raft, _) | Content::Extension(raft), .. } =
            &*self.0
        else {
            return 0;
        };
        raft.entries.iter().map(|it| it.data.len()).sum::<usize>() + self.1.payload_bytes()
    }

    /// The index of the last entry that it carries, if it has any.
    pub fn last_entry(&self) -> Option<Index> {
        let Body::Addressed { content: Content::Raft(raft, _), .. } = &*self.0 else { return None };
        let shared = self.1.entries().last().map(|entry| entry.index);
        shared.or_else(|| raft.entries.last().map(|entry| Index(entry.index)))
    }

    /// Whether it is a spare question about the term, or the answer to one.
    pub fn is_spare(&self) -> bool {
        let Body::Addressed { content, .. } = &*self.0 else { return false };
        matches!(
            content,
            Content::Confirm { is_spare: true, .. } | Content::Confirmed { is_spare: true, .. }
        )
    }

    /// Whether it belongs to the stream of entries, which must stay in order and may be long.
    /// Everything else is small, and must not wait behind that stream.
    pub fn is_bulk(&self) -> bool {
        let Body::Addressed { content, .. } = &*self.0 else { return false };
        content.as_append().is_some() || matches!(content, Content::Extension(_))
    }
}

/// One line, for a trace. A position is written `term/index`.
impl fmt::Display for Message {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (raft, doubt) = match &*self.0 {
            Body::Status(status) => {
                write!(f, "Status")?;
                return status.directive.as_ref().map_or(Ok(()), |it| write!(f, " with {it:?}"));
            }
            Body::Addressed { content: Content::Raft(raft, doubt), .. } => (raft, doubt),
            Body::Addressed { content, .. } => return write!(f, "{content:?}"),
        };
        write!(f, "{:?} in term {} at {}/{}", raft.msg_type, raft.term, raft.log_term, raft.index)?;
        if !raft.entries.is_empty() {
            write!(f, ", {} entries", raft.entries.len() + self.1.entries().len())?;
        }
        if raft.commit > 0 {
            write!(f, ", commit {}", raft.commit)?;
        }
        if raft.reject {
            write!(f, ", refused")?;
        }
        if !doubt.is_confirmed() {
            write!(f, ", unconfirmed")?;
        }
        let Some(mark) = doubt.ack_mark() else { return Ok(()) };
        write!(f, ", in doubt up to {}/{}", mark.term, mark.index)
    }
}
