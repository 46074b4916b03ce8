//! What nodes send each other. The `codec` module defines its bytes.

use std::time::Duration;

use bytes::Bytes;
use tidemark_log::Term;
use tidemark_replica::{DiskId, Electorate, Message, MessageKind, ReadBounds, Sample};

use crate::call::{Allowance, Answer, Operation, Reply};
use crate::ping_message::PingMessage;
use crate::replies::Replies;
use crate::reply_memory::PART_BYTES_MAX;

/// About the most memory that a message holds besides its payload, with what it has boxed.
const OVERHEAD_BYTES: usize = 312;
/// The patience of a message between a follower and its leader that a read waits for. At the peak, others
/// pass there about this often.
const READ_PATIENCE: Duration = Duration::from_micros(100);
/// The patience of a message that seldom holds up a call.
const SPARE_PATIENCE: Duration = Duration::from_micros(250);

/// A message from one node to another.
///
/// An `id` is the follower's number for a forwarded call or a ReadIndex request, and is repeated in
/// every message about it. `to` is the disk that the follower takes for the leader.
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "the fields are described above")]
pub enum PeerMessage {
    /// A Raft message or a status exchange, from replica to replica.
    Replica(Message),
    /// A measurement of the network, from which a leader learns that it is slow.
    Ping(PingMessage),
    /// A follower passes a client's call, or a batch of plain writes, to the leader of `term`.
    Forward { id: u64, to: DiskId, term: Term, operation: Operation, allowance: Allowance },
    /// A forwarded call has arrived in a form that this node cannot decode.
    Unreadable { id: u64 },
    /// The follower no longer waits for the call.
    Cancel { id: u64 },
    /// The follower still waits for a costly call.
    StillWaiting { id: u64 },
    /// The answer to that, if the leader still works on the call.
    StillWorking { id: u64 },
    /// The leader sends a part of a large reply. The last part is an `Answer`.
    Part { id: u64, bytes: Bytes },
    /// The follower asks for the next part.
    NextPart { id: u64 },
    /// The leader answers a forwarded call. `hash` is that of the entry at the reply's revision.
    Answer { id: u64, answer: Answer, hash: Option<u64> },
    /// The leader answers writes of one batch, whose revisions have committed. `hash` is that of the entry at the last.
    Written { replies: Replies, hash: Option<u64> },
    /// The leader refuses writes of one batch, each by its id and [the byte of its reason](tidemark_kv::Refusal::to_byte). None
    /// of them has seen an entry after `committed`. This needs cluster version 12.
    Refused { refusals: Vec<(u64, u8)>, committed: Sample },
    /// The leader answers writes that changed nothing. That is true only once this entry has committed. Before cluster
    /// version 12, a message has one reply.
    EarlyAnswers { replies: Replies, once: Sample },
    /// The call certainly has not been written, and the follower may route it again.
    NotLeader { id: u64 },
    /// A follower asks the leader not to propose its writes with the ids `first..=through`.
    Fence { to: DiskId, first: u64, through: u64 },
    /// The leader answers a fence: none of those writes has an entry after `cutoff`, which is committed.
    Fenced { through: u64, cutoff: Sample },
    /// A follower asks what its linearizable reads must see. It asks the voters of `electorate` at
    /// the same time whether the leader still leads.
    ReadIndexRequest { id: u64, to: DiskId, electorate: Electorate },
    /// What those reads must see, or `None` if the sender does not lead that electorate.
    ReadIndexResponse { id: u64, read_index: Option<ReadBounds> },
}

impl PeerMessage {
    /// Whether it travels on the bulk connection, because it may be large or must stay in order with
    /// messages that may be. The others must not wait behind those.
    pub fn is_bulk(&self) -> bool {
        match self {
            Self::Replica(message) => message.is_bulk(),
            Self::Ping(message) => message.is_bulk(),
            Self::Forward { .. } | Self::Cancel { .. } | Self::EarlyAnswers { .. } => true,
            Self::Part { bytes, .. } => bytes.len() > PART_BYTES_MAX,
            Self::Answer { answer: Ok(Reply::Encoded(reply, _)), .. } => {
                reply.body_len() > PART_BYTES_MAX
            }
            _ => false,
        }
    }

    /// How long a busy host may keep it, so that it shares a write with another. Such a message may take
    /// either connection.
    pub fn patience(&self) -> Option<Duration> {
        match self {
            Self::ReadIndexRequest { .. } | Self::ReadIndexResponse { .. } => Some(READ_PATIENCE),
            Self::Replica(message) if message.is_spare() => Some(SPARE_PATIENCE),
            // A follower that counts commits has mostly answered these writes already.
            Self::Written { .. } => Some(SPARE_PATIENCE),
            _ => None,
        }
    }

    /// Whether it is a question to a voter for the sake of a read, or the answer to one.
    pub fn is_read_check(&self) -> bool {
        matches!(self, Self::Replica(it) if matches!(it.kind(), MessageKind::Confirm | MessageKind::Confirmed))
    }

    /// Whether it gives the outcome of any forwarded call.
    pub fn is_answer(&self) -> bool {
        matches!(
            self,
            Self::Answer { .. }
                | Self::Written { .. }
                | Self::Refused { .. }
                | Self::EarlyAnswers { .. }
        )
    }

    /// About how much memory it holds.
    pub fn weight(&self) -> usize {
        OVERHEAD_BYTES
            + match self {
                Self::Replica(message) => message.payload_bytes(),
                Self::Ping(message) => message.padding(),
                Self::Forward { operation, .. } => operation.request_bytes(),
                Self::Answer { answer: Ok(Reply::Encoded(reply, _)), .. } => reply.body_len(),
                Self::Written { replies, .. } | Self::EarlyAnswers { replies, .. } => {
                    replies.as_bytes().len()
                }
                Self::Refused { refusals, .. } => size_of_val(&refusals[..]),
                Self::Part { bytes, .. } => bytes.len(),
                _ => 0,
            }
    }
}
