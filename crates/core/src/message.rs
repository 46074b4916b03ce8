//! What cores send each other, and its bytes.
//!
//! A postcard header, followed by the replica's message, the request or the response if there is
//! one, each in its own encoding. A call or an answer that cannot be understood fails that call
//! alone: dropping the link for it would let any client depose the leader.

use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use serde::{Deserialize, Serialize};
use tidemark_kv::{EncodedResponse, Refusal, Request};
use tidemark_log::Position;
use tidemark_replica::{Change, DiskId, Membership, Message, WireError};

use super::{Allowance, Answer, Operation, Reply, Reservation};
use crate::failure::Failure;

/// A message between nodes. An `id` is the sender's number for a call or a question, and `to` the
/// disk that it takes for the leader.
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "the fields are described above")]
pub enum PeerMessage {
    /// From replica to replica.
    Replica(Message),
    /// A client's call, for the leader.
    Forward { id: u64, to: DiskId, operation: Operation, allowance: Allowance },
    /// Such a call, which arrived in a form that this node cannot read.
    Unreadable { id: u64 },
    /// Nobody waits for the call any more.
    Cancel { id: u64 },
    /// A part of a large reply. The last part is an `Answer`.
    Part { id: u64, bytes: Bytes },
    /// Asks for the next part.
    NextPart { id: u64 },
    /// A call's answer.
    Answer { id: u64, answer: Answer },
    /// It was not taken up, and may be sent again.
    NotLeader { id: u64 },
    /// Asks what linearizable reads must see.
    ReadIndexRequest { id: u64, to: DiskId },
    /// The answer, if this is a confirmed leader.
    ReadIndexResponse { id: u64, position: Option<Position> },
}

#[derive(Serialize, Deserialize)]
enum Header {
    Replica,
    Request { id: u64, to: DiskId, allowance: Allowance },
    Change { id: u64, to: DiskId, change: Change },
    MoveLeader { id: u64, to: DiskId, successor: DiskId },
    Response { id: u64, revision: i64 },
    Members { id: u64, members: Membership },
    Failed { id: u64, why: Why },
    NotLeader { id: u64 },
    ReadIndexRequest { id: u64, to: DiskId },
    ReadIndexResponse { id: u64, position: Option<Position> },
    Cancel { id: u64 },
    Part { id: u64 },
    NextPart { id: u64 },
}

/// The failures that a leader gives.
#[derive(Serialize, Deserialize)]
enum Why {
    Refused(u8),
    Overloaded,
    Unavailable(String),
    OutcomeUnknown(String),
    Rejected(String),
    NoSuchMember,
    ReplyTooLarge(u32),
}

impl PeerMessage {
    /// Whether it may be large, or must stay in order with what is.
    pub fn is_bulk(&self) -> bool {
        match self {
            Self::Replica(message) => message.is_bulk(),
            Self::Forward { .. } | Self::Cancel { .. } | Self::ReadIndexRequest { .. } => true,
            _ => false,
        }
    }

    /// About how much memory it holds.
    pub fn weight(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Replica(message) => message.payload_bytes(),
                Self::Forward { operation: Operation::Kv(request), .. } => request.encoded_len(),
                Self::Answer { answer: Ok(Reply::Kv(response)), .. } => response.encoded_len(),
                Self::Answer { answer: Ok(Reply::Encoded(reply, _)), .. } => reply.body_len(),
                Self::Part { bytes, .. } => bytes.len(),
                _ => 0,
            }
    }

    /// Appends this message's bytes to `out`.
    pub fn encode(&self, out: &mut BytesMut) {
        postcard::to_io(&self.header(), out.writer()).expect("writing to memory cannot fail");
        match self {
            Self::Replica(message) => message.encode(out),
            Self::Forward { operation: Operation::Kv(request), .. } => request.encode(out),
            Self::Answer { answer: Ok(Reply::Kv(response)), .. } => {
                out.extend_from_slice(&EncodedResponse::new(response).body[0]);
            }
            Self::Answer { answer: Ok(Reply::Encoded(reply, _)), .. } => {
                reply.body.iter().for_each(|piece| out.extend_from_slice(piece));
            }
            Self::Part { bytes, .. } => out.extend_from_slice(bytes),
            _ => {}
        }
    }

    fn header(&self) -> Header {
        match *self {
            Self::Replica(_) => Header::Replica,
            Self::Forward { id, to, ref operation, allowance } => match operation {
                Operation::Kv(_) => Header::Request { id, to, allowance },
                Operation::Change(change) => Header::Change { id, to, change: change.clone() },
                Operation::MoveLeader(successor) => {
                    Header::MoveLeader { id, to, successor: *successor }
                }
                Operation::Init(_) => unreachable!("a request to init is never forwarded"),
            },
            Self::Answer { id, ref answer } => match answer {
                Ok(Reply::Kv(response)) => Header::Response { id, revision: response.revision() },
                Ok(Reply::Encoded(reply, _)) => Header::Response { id, revision: reply.revision },
                Ok(Reply::Drafted(..)) => {
                    unreachable!("the core has a draft's reply encoded first")
                }
                Ok(Reply::Members(members)) => Header::Members { id, members: members.clone() },
                Err(failure) => Header::Failed { id, why: Why::of(failure) },
            },
            Self::Unreadable { id } => {
                Header::Request { id, to: DiskId(0), allowance: Allowance::default() }
            }
            Self::Cancel { id } => Header::Cancel { id },
            Self::Part { id, .. } => Header::Part { id },
            Self::NextPart { id } => Header::NextPart { id },
            Self::NotLeader { id } => Header::NotLeader { id },
            Self::ReadIndexRequest { id, to } => Header::ReadIndexRequest { id, to },
            Self::ReadIndexResponse { id, position } => Header::ReadIndexResponse { id, position },
        }
    }

    /// Reads one message, which must fill `bytes`.
    pub fn decode(mut bytes: Bytes) -> Result<Self, WireError> {
        let (header, rest) =
            postcard::take_from_bytes(&bytes).map_err(|_| WireError("bad header"))?;
        bytes.advance(bytes.len() - rest.len());
        Ok(match header {
            Header::Replica => Self::Replica(Message::decode(bytes)?),
            Header::Request { id, to, allowance } => match Request::decode(bytes) {
                Ok(request) if request.validate_parts().is_ok() => {
                    Self::Forward { id, to, operation: Operation::Kv(Arc::new(request)), allowance }
                }
                _ => Self::Unreadable { id },
            },
            Header::Change { id, to, change } => Self::Forward {
                id,
                to,
                operation: Operation::Change(change),
                allowance: Allowance::default(),
            },
            Header::MoveLeader { id, to, successor } => {
                let operation = Operation::MoveLeader(successor);
                Self::Forward { id, to, operation, allowance: Allowance::default() }
            }
            Header::Response { id, revision } => {
                let reply = EncodedResponse { revision, body: vec![bytes] };
                Self::Answer { id, answer: Ok(Reply::Encoded(reply, Reservation::default())) }
            }
            Header::Cancel { id } => Self::Cancel { id },
            // A copy, or the part would keep the link's whole receive buffer alive.
            Header::Part { id } => Self::Part { id, bytes: Bytes::copy_from_slice(&bytes) },
            Header::NextPart { id } => Self::NextPart { id },
            Header::Members { id, members } => {
                Self::Answer { id, answer: Ok(Reply::Members(members)) }
            }
            Header::Failed { id, why } => Self::Answer { id, answer: Err(why.failure()) },
            Header::NotLeader { id } => Self::NotLeader { id },
            Header::ReadIndexRequest { id, to } => Self::ReadIndexRequest { id, to },
            Header::ReadIndexResponse { id, position } => Self::ReadIndexResponse { id, position },
        })
    }
}

impl Why {
    fn of(failure: &Failure) -> Self {
        match failure {
            Failure::Refused(refusal) => Self::Refused(refusal.to_byte()),
            Failure::Overloaded => Self::Overloaded,
            Failure::Unavailable(why) => Self::Unavailable(why.clone()),
            Failure::OutcomeUnknown(why) => Self::OutcomeUnknown(why.clone()),
            Failure::Rejected(why) => Self::Rejected(why.clone()),
            Failure::NoSuchMember => Self::NoSuchMember,
            Failure::ReplyTooLarge(bytes) => Self::ReplyTooLarge(*bytes as u32),
            other => Self::Rejected(other.to_string()),
        }
    }

    fn failure(self) -> Failure {
        match self {
            Self::Refused(byte) => Refusal::from_byte(byte).map_or_else(
                || {
                    Failure::Rejected(format!(
                        "the leader refused it for reason {byte}, which this version does not know"
                    ))
                },
                Failure::Refused,
            ),
            Self::ReplyTooLarge(bytes) => Failure::ReplyTooLarge(bytes as usize),
            Self::Overloaded => Failure::Overloaded,
            Self::Unavailable(why) => Failure::Unavailable(why),
            Self::OutcomeUnknown(why) => Failure::OutcomeUnknown(why),
            Self::Rejected(why) => Failure::Rejected(why),
            Self::NoSuchMember => Failure::NoSuchMember,
        }
    }
}
