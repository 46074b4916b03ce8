//! What clerks send each other, and its bytes.
//!
//! A postcard header, followed by the replica's message, the request or the response if there is
//! one, each in its own encoding.

use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use serde::{Deserialize, Serialize};
use tidemark_ledger::{Refusal, Request, Response};
use tidemark_log::Position;
use tidemark_replica::{Change, DiskId, Membership, Message, WireError};

use super::{Answer, Done, Job};
use crate::failure::Failure;

/// An answer larger than this travels with the entries, so that it cannot delay a heartbeat.
const CONTROL_BYTES_MAX: usize = 128 << 10;

/// A message between nodes. An `id` is the sender's number for a call or a question, and `to` the
/// disk that it takes for the leader.
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "the fields are described above")]
pub enum Letter {
    /// From replica to replica.
    Replica(Message),
    /// A client's call, for the leader.
    Forward { id: u64, to: DiskId, job: Job },
    /// Its answer.
    Answer { id: u64, answer: Answer },
    /// It was not taken up, and may be sent again.
    NotLeader { id: u64 },
    /// Asks what linearizable reads must see.
    AskIndex { id: u64, to: DiskId },
    /// The answer, if this is a confirmed leader.
    ReadIndex { id: u64, position: Option<Position> },
}

#[derive(Serialize, Deserialize)]
enum Header {
    Replica,
    Request { id: u64, to: DiskId },
    Change { id: u64, to: DiskId, change: Change },
    MoveLeader { id: u64, to: DiskId, successor: DiskId },
    Response { id: u64 },
    Members { id: u64, members: Membership },
    Failed { id: u64, why: Why },
    NotLeader { id: u64 },
    AskIndex { id: u64, to: DiskId },
    ReadIndex { id: u64, position: Option<Position> },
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
}

impl Letter {
    /// Whether it may be large, or must stay in order with what is.
    pub fn is_bulk(&self) -> bool {
        match self {
            Self::Replica(message) => message.is_bulk(),
            Self::Forward { .. } | Self::AskIndex { .. } => true,
            Self::Answer { answer: Ok(Done::Kv(response)), .. } => {
                response.encoded_len() > CONTROL_BYTES_MAX
            }
            _ => false,
        }
    }

    /// About how much memory it holds.
    pub fn weight(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Replica(message) => message.payload_bytes(),
                Self::Forward { job: Job::Kv(request), .. } => request.encoded_len(),
                Self::Answer { answer: Ok(Done::Kv(response)), .. } => response.encoded_len(),
                _ => 0,
            }
    }

    /// Appends this letter's bytes to `out`.
    pub fn encode(&self, out: &mut BytesMut) {
        postcard::to_io(&self.header(), out.writer()).expect("writing to memory cannot fail");
        match self {
            Self::Replica(message) => message.encode(out),
            Self::Forward { job: Job::Kv(request), .. } => request.encode(out),
            Self::Answer { answer: Ok(Done::Kv(response)), .. } => response.encode(out),
            _ => {}
        }
    }

    fn header(&self) -> Header {
        match *self {
            Self::Replica(_) => Header::Replica,
            Self::Forward { id, to, ref job } => match job {
                Job::Kv(_) => Header::Request { id, to },
                Job::Change(change) => Header::Change { id, to, change: change.clone() },
                Job::MoveLeader(successor) => Header::MoveLeader { id, to, successor: *successor },
                Job::Init(_) => unreachable!("a request to init is never forwarded"),
            },
            Self::Answer { id, ref answer } => match answer {
                Ok(Done::Kv(_)) => Header::Response { id },
                Ok(Done::Members(members)) => Header::Members { id, members: members.clone() },
                Err(failure) => Header::Failed { id, why: Why::of(failure) },
            },
            Self::NotLeader { id } => Header::NotLeader { id },
            Self::AskIndex { id, to } => Header::AskIndex { id, to },
            Self::ReadIndex { id, position } => Header::ReadIndex { id, position },
        }
    }

    /// Reads one letter, which must fill `bytes`.
    pub fn decode(mut bytes: Bytes) -> Result<Self, WireError> {
        let (header, rest) =
            postcard::take_from_bytes(&bytes).map_err(|_| WireError("bad header"))?;
        bytes.advance(bytes.len() - rest.len());
        Ok(match header {
            Header::Replica => Self::Replica(Message::decode(bytes)?),
            Header::Request { id, to } => {
                let request = Request::decode(bytes).ok().filter(|it| it.validate().is_ok());
                let job = Job::Kv(Arc::new(request.ok_or(WireError("bad request"))?));
                Self::Forward { id, to, job }
            }
            Header::Change { id, to, change } => Self::Forward { id, to, job: Job::Change(change) },
            Header::MoveLeader { id, to, successor } => {
                Self::Forward { id, to, job: Job::MoveLeader(successor) }
            }
            Header::Response { id } => {
                let response = Response::decode(bytes).ok_or(WireError("bad response"))?;
                Self::Answer { id, answer: Ok(Done::Kv(response)) }
            }
            Header::Members { id, members } => {
                Self::Answer { id, answer: Ok(Done::Members(members)) }
            }
            Header::Failed { id, why } => Self::Answer { id, answer: Err(why.failure()?) },
            Header::NotLeader { id } => Self::NotLeader { id },
            Header::AskIndex { id, to } => Self::AskIndex { id, to },
            Header::ReadIndex { id, position } => Self::ReadIndex { id, position },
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
            other => Self::Rejected(other.to_string()),
        }
    }

    fn failure(self) -> Result<Failure, WireError> {
        Ok(match self {
            Self::Refused(byte) => Refusal::from_byte(byte).ok_or(WireError("bad refusal"))?.into(),
            Self::Overloaded => Failure::Overloaded,
            Self::Unavailable(why) => Failure::Unavailable(why),
            Self::OutcomeUnknown(why) => Failure::OutcomeUnknown(why),
            Self::Rejected(why) => Failure::Rejected(why),
            Self::NoSuchMember => Failure::NoSuchMember,
        })
    }
}
